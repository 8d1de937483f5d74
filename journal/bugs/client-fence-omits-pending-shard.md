# `client fence` named only one pending shard

A model found this, by an independent test of the clients. With two shards down, the error named one, and the old process then committed on both.

`fenceClient` passed on the failure of one shard. A retriable failure now lists all of them as `pendingShards`, with the same code.

`FenceClientTest` and `tools/reproductions/run client-fence-omits-pending-shard` show it.
