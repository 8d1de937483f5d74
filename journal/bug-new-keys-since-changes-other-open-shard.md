# Open: a `--new-keys-since` in the future also affects shards that were opened earlier

A model found this in an independent test of related fixes. `ShardState.openShard` applies it to an open shard.

Expected failure: `new-keys-since-changes-other-open-shard`.
