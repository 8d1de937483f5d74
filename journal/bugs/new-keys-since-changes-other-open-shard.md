# `--new-keys-since` also affected shards that were opened after another recovery

A model found this in an independent test of related fixes. A time in the future made such a shard refuse new payments. The review found the opposite too: an early time made it accept its own lost keys as new.

**Cause.** `keys reconcile` sent the time to every shard.

**Fix.** `ShardOpening` sends it only to the shards in the generation of a closed shard, and names the others.

**Cost.** If all shards are open, after different recoveries, a change of the time needs `--shard`.

**Tests.** `ShardOpeningTest` and `new-keys-since-changes-other-open-shard`.
