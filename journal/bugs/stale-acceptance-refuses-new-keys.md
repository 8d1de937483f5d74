# New keys got a permanent `HISTORY_LOST` just after `acceptedKeyLossMillis` was set

A model suspected this from reading the code. In a directed simulation, a leader that missed the new metadata stored a new transfer's key as lost, after the setting had been acknowledged.

**Cause.** `KeyLossFilter` read the node's copy of the metadata.

**Fix.** Before it refuses a key, `KeyRequests` reads the setting linearizably and repeats the lookup.

**Cost.** Each such refusal takes a read of the metadata shard, and is `UNAVAILABLE` while that shard is.

**Test.** `OrphanScenarioTest.keyThatFollowsTheAcceptanceCommitsWhileTheLeaderHasStaleMetadata`.
