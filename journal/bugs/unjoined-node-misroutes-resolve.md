# Resolve answered never on the wrong shard

A model found it, by an independent test of the clients. A new node had another `shards` in its configuration and reached no peer, so it kept running. A command that connected through it
computed the wrong shard for an account, and the cluster answered never there for a paid deposit.

A shard checked that a record's key belongs to it only for an append. It now checks that for a Resolve and a lookup too. A transport also kept the shard count of its first node, by which it would have
opened, fenced or audited only some shards. It now stops, and names both counts, when newer metadata has another one.

`RequestValidatorTest` and `ShardCountTest` fail without the fixes. On processes: `tools/reproductions/run unjoined-node-misroutes-resolve`.
