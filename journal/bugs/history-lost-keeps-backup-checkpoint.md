# A backup that failed with `HISTORY_LOST` left the kept checkpoint

A model found this, by an independent test of the manual. A run without `--keep-checkpoint` deletes the kept checkpoint, also if it fails. `BackupJob` threw
`HISTORY_LOST` before it had stored its list of shards, so it deleted nothing. It now stores the list first.

Test: `ArchiveAcrossGenerationsTest.runThatFailsWithHistoryLostDeletesKeptCheckpoint`.
