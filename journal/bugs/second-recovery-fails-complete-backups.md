# A second recovery failed complete backups

A model found this, by an independent test of backups across recoveries. After two recoveries from one copy, `backup create` and `verify` reported ten archived
records as missed. No release did that.

`BackupJob` asked the shard only about the last backup's generation, and a shard answers 0 for one that it has discarded. The job now asks about the preceding
generations too, and stores the end of the records that both histories share with one of them. The manifest's layout is unchanged.

That offset is a lower bound. Trimmed records are still reported as missed, and need `backup read --backup N`, if an earlier release wrote the first backup of the discarded generation.
Records that the second recovery brings back from a newer copy [are recorded separately](second-recovery-hides-regained-records.md).

`ArchiveAcrossGenerationsTest.readsRecordsThatPrecedeDiscardedGenerations` and `tools/reproductions/run second-recovery-fails-complete-backups` show it.
