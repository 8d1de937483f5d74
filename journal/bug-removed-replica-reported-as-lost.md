# A removed replica was reported as lost history

A model found this in an independent test of the files that are set aside, which caused it. No release had it.
A replica had moved away, and one flipped bit in the WAL then produced a `lost-history` file of its entries.

The replay kept the entries before the damage, although a later record deleted the replica. Such a record, or a reset, now removes them too: it is written only after its entries are redundant or set aside.
This changes no format.

Test: `PreservedFilesTest.damagedWalRevivesNoEntryOfRemovedReplica`. Script: `removed-replica-reappears-as-lost-history`.
