# `backup create` needed a writable temporary directory

A model found this, by an independent test of the directory lock. On a host without a writable temporary directory, `backup create` failed with "another backup or
a node is using it". No release had it.

`LocalDisk.lock` had come to need JNA's native library, and `OnlineBackup` reported every failure as a held lock. A backup now locks only the lock file, which a node
holds too, and reports other failures with their cause. A failed write no longer needs the library to be reported either.

`BackupHostTest` and `tools/reproductions/run backup-needs-writable-temporary-directory` show it.
