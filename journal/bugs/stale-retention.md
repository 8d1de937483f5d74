# A shard enforced a retention that had been removed

A model found it, by an independent test of the operators' tools. Two nodes were down while `retentionBytes` or `idempotencyKeyRetentionMillis` was set to 0.
They then served their shard without the metadata shard, trimmed records that were appended later, and expired later keys.

`ShardMaintenance` and `KeyExpiry` used the node's copy of the metadata. They now compute what is due from that copy, read the metadata linearizably, and
propose the command only if the setting is unchanged. Stopping the key clock needs the same read, because its restart would count downtime. A closed shard
does neither: its recovery needs the records, and its replays need their keys.

The cost is one read per node and second while a trim is due, and one per step of a key clock; the shards of one tick share it. Without a reachable metadata shard,
retention pauses and the disks fill. `fencelog trim` still works then.

`StaleRetentionScenarioTest` and `ClosedShardRetentionScenarioTest` fail without the fix. On processes: `tools/reproductions/run stale-retention-trims-records stale-retention-expires-keys closed-shard-expires-keys-before-replay recovery-trims-past-lost-checkpoint`.
