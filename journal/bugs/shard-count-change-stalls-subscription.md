# Subscriptions spun after a change of the shard count

A model found this, by an independent test of the clients. `tail` connected through an unjoined node with another `shards`, and then printed neither a record nor an error.

The transport stopped for good with the retriable `UNAVAILABLE`, so the subscription repeated its call at once. The code is now `INVALID_REQUEST`, as for servers of two clusters.

`ShardCountTest` and `tools/reproductions/run shard-count-change-stalls-subscription` show it.
