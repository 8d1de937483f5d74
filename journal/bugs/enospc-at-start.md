# ENOSPC at start-up changed a directory's trust

A model found this by an independent test of cases that other tests suggested. After one ENOSPC on the first WAL write, a restored directory was trusted at its next start, and a committed deposit resolved as never. Original directories became copies.

`WriteAheadLog.flushAtStartup` caught `DiskFullException` around frame writes too. Their records had left the queue, so they counted as durable, and the boot renamed the marker. Now only the allocation of a file may fail in that way. A failed frame ends the start, which costs one restart.

The same mistake was in two more places. `FileIds.storeBound` ignored ENOSPC, so later files looked like those of a restore; it now removes the stale bound. `LocalDisk` took any error for a full disk below 1 MiB of free space; it now compares the error with the C library's texts for ENOSPC and EDQUOT. `LinuxFiles.invokeCall` tested errno in place of the result.

Tests: `StartupWriteFailureTest`, `LocalDiskErrorsTest`, and `tools/reproductions/run` with `enospc-at-start-trusts-restored-directory` and `enospc-at-start-marks-directory-as-copied`.
