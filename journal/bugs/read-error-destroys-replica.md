# One read error destroyed an intact last replica

Models found this by independent tests of operators' tools and of cases that a review of the code suggested. One EIO on a snapshot, at a start or in a dry run of `unsafe-recover`, led to a balance of 0 for 70. A dry run also upgraded a directory of 0.4.0.

Recovery reset the log and deleted the snapshot and the key runs at once, and a survey booted the directory.

Now such a start only stores that the replica is untrusted. Its files, WAL entries and commit mark stay until the replica changes its log, and are then [set aside](recovery-deletes-intact-files.md). So the next start finds the whole log. `UnsafeRecovery` writes nothing before it starts a generation, and refuses if the log differs from the plan. A retry of the read would only have covered an error that passes at once.

A read error in the WAL still shortens the log. The file is kept, and the entries after the error go to a `lost-history` file.

Tests: `PreservedFilesTest`, and `tools/reproductions/run` with `read-error-at-start-deletes-intact-replica`, `dry-run-deletes-snapshot-and-log-tail` and `dry-run-upgrades-data-directory`.
