# A failed backup released records that no backup had

A model found it, by an independent test of the operator's tools. Two runs of `backup create --keep-checkpoint` failed on a full volume, and the operator continued in a new directory.
The retention had deleted 421 of 1,100 records, which neither directory could restore or print.

A run first saved its checkpoint at the end of the directory's files, including those of unfinished runs. It now saves it at the last manifest's cut, and raises it only after its own manifest is durable.
The cluster therefore keeps records longer while backups fail, and the checkpoint's lag shows that.

`BackupScenarioTest.unfinishedBackupsReleaseNoRecord` fails without the fix. On processes: `tools/reproductions/run failed-backup-releases-unarchived-records`.
