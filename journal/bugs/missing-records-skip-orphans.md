# Missing records made a running shard count as unreachable

A model suspected this in an independent test of the operator's tools, and the simulator reproduced it. The destination of an orphaned credit lacked its record. The source's search
listed that shard as unreachable, and status advised `--skip-orphans`, which gives up all orphans there, also those whose records exist or can still be fetched.

`PairRecovery` counted a failed read of records like a failed call to the shard. The shard now stays in `pendingShards`, which cannot be skipped. The cost is that
the operator must first repair or abandon the destination's records, as its status says. Only the abandoned orphans are then unidentified.

Test: `OrphanScenarioTest.missingRecordsOfTheDestinationCannotBeSkippedUntilTheyAreAbandoned`.
