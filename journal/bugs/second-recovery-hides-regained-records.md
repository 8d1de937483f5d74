# `backup read` omitted records that a second recovery regained

A model found this, by an independent test of the operator's tools. After a recovery from an early copy, a backup, and a recovery from a later copy that had
trimmed its archived records, `backup read` printed 11 of 20 records, and `create` and `verify` reported the others as trimmed.

A manifest stored only what its history shares with the previous backup, and readers took the minimum along the chain. It now also names an earlier backup with
which it shares more (`RegainedRecords`, 20 bytes for such a shard, after all other fields). A manifest that was written without them is read as before.

`ArchiveAcrossGenerationsTest.readsTrimmedRecordsThatSecondRecoveryRegains` and `tools/reproductions/run second-recovery-hides-regained-archived-records` show it.

Another model found that this fix skipped a shard that had no record in the discarded generation, because the search of earlier backups ended at an empty one.
`readsRegainedRecordsAfterAGenerationWithoutRecords` and the script `empty-generation-hides-regained-archived-records` show that.
