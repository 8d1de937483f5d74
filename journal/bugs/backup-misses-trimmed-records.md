# Backups missed trimmed records and exited with 0

A model found this in the manual, which admitted it. Without `--keep-checkpoint`, records could be appended and trimmed between two backups. No backup had them, and
`create` and `verify` only printed a note.

Both commands now report such records as a problem and exit with 1; the backups themselves still restore. `--keep-checkpoint` prevents it, and a new directory ends
the error. Keeping the checkpoint by default was rejected, because one forgotten backup would then stop retention for good. Records that were trimmed before a
directory's first backup remain a note, since no run could have copied them.

`BackupCommandsTest.reportsRecordsThatWereTrimmedAfterBackupIntoCopiedDirectory` shows it.
