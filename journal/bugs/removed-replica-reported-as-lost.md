# A removed replica was reported as lost history

A model found this in an independent test of the files that are set aside, which caused it. No release had it.
A replica had moved away, and one flipped bit in the WAL then produced a `lost-history` file of its entries.

The replay kept the entries before the damage, although a later record deleted the replica. Such a record, or a reset, now removes them too: it is written only after its entries are redundant or set aside.
This changes no format.

A node with no replica left still preserved the damaged WAL file, because it looked like one whose only replicas were in the unreadable records.
The [marker's record](new-replica-preserves-wal.md) now tells them apart.

Tests: `PreservedFilesTest.damagedWalRevivesNoEntryOfRemovedReplica` and `damagedWalFileIsNotKeptByNodeWithoutReplicas`. Script: `removed-replica-reappears-as-lost-history`.
