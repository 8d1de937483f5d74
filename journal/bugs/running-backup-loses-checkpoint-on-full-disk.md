# A running backup lost its checkpoint on a full disk

In an independent test, a model lowered the free space below 25% of the reserve during `backup create`. After 16 s a trim deleted records that were not copied yet, and the backup failed.

The expiry of temporary checkpoints caused this. A renewal saves the same offset, which a full disk refused, while it admitted the deletion of the expired checkpoint.
A renewal of an existing temporary checkpoint is now admitted at any level. That costs a full disk one small entry per shard and backup every 4 s.

Tests: `BackupScenarioTest.slowBackupRenewsItsCheckpointOnFullDisks` and the script `running-backup-loses-checkpoint-on-full-disk`. Both fail without the fix.
