# Full disks stopped trims and reads

Models found four faults by independent tests of disks and of cases that a review of the code suggested.

The WAL ran out of files, because a checkpoint copied all entries that no segment could take, and then postponed the next one. An earlier start would not help once they fill half of the pool. While the pool cannot grow, `IncrementalCheckpointer` frees one file at a time, so replay records each entry's file. The first version merged moved entries with older ones after a restart and lost those, which `CrashRecoveryTest` caught. Such a node writes its unsynced entries again in each cycle of the pool.

A leader without all records could not fetch them, and kept its role. It now campaigns last and transfers its role, as one without all keys did.

A trim of a few large records freed nothing, because the trimmed share counted records. It now counts bytes too, from the block table. EDQUOT ended the node, and now counts as a full disk.

Tests: `WalCirculationTest`, `IncompleteReplicaScenarioTest`, `UnevenRecordSizesTest`, `LocalDiskErrorsTest`, and `tools/reproductions/run` with `wal-deadlocks-without-free-space`, `full-disks-elect-leader-without-history`, `trim-of-large-records-frees-no-space` and `exceeded-quota-ends-node`.
