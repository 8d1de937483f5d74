# A killed backup blocked trims

The manual admitted this, and a model reproduced it. A `backup create` without `--keep-checkpoint` got SIGKILL, and its checkpoint
at offset 0 then kept a trim from deleting any of the shard's 10,000 records.

Only the command deleted its checkpoint, and no node could tell it from a kept one. Such a backup now uses a name of its own, with `tmp-`, and saves it every 4 s.
A leader deletes it after 15 s without a save, on the condition that none has followed. The leader counts that time itself, so no format changes.
A copy skips trimmed records, so the backup fails before its manifest if a trim has passed its checkpoint.

Cost: one log entry per shard every 4 s, which the audit log omits. A backup that is paused or cut off for over 11 s can fail, and must be run again.

Tests: `BackupScenarioTest.killedBackupBlocksTrimsOnlyWithKeptCheckpoint`, `slowBackupRenewsItsCheckpoint` and `backupFailsIfATrimPassedItsExpiredCheckpoint`.
Script: `killed-backup-blocks-trims`.
