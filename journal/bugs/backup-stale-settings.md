# A backup stored outdated settings

A model found this, by an independent test of the operator's tools. A backup through a cut-off node stored a `retentionBytes` that had been set back to 0 since,
and the restored cluster trimmed its records.

The manifest took the metadata that the first node had pushed to the client. `BackupJob` now reads it linearizably from the metadata shard, after the cut. So a
backup needs a majority of that shard too, and fails without one; the next run continues from its files.

`BackupCommandsTest.storesCurrentSettingsDespiteStaleMetadataOfItsConnection` and `tools/reproductions/run backup-stores-stale-settings` show it.
