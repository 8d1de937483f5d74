# `backup verify` passed without the newest manifest

A model found this, by an independent test of recoveries. With the newest manifest deleted, `verify` exited with 0, and `restore` silently took the backup before it.

Nothing told a lost manifest from an unfinished backup. A backup now writes an empty `completion_N` file after its manifest. If that file has no manifest, `verify`
fails, `restore` and `read` need `--backup`, and the next backup does not reuse the number. Backups of earlier releases have no such file, and the loss of both files
still looks like an unfinished backup.

`BackupCommandsTest.refusesDirectoryWithoutItsNewestManifest` and `tools/reproductions/run verify-passes-without-newest-manifest` show it.
