# A full disk refused the backup that would have freed it

A model found it, by an independent test of the operator's tools. The kept checkpoint of an overdue backup blocked the retention until the disk was full. `backup create` then failed with `DISK_FULL`,
and the only way out was to delete the checkpoint, and with it records that no backup had.

A backup first saves its checkpoint at the unchanged offset. A full disk admitted that only for a temporary checkpoint, and now admits it for every backup's.

`BackupScenarioTest.backupRaisesItsKeptCheckpointOnFullDisks` fails without the fix. On processes: `tools/reproductions/run full-disk-refuses-backup-that-would-free-it`, also with `--exhausted`.
