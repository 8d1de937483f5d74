# A recovery deleted intact segments and WAL entries

A model found this by an independent test of cases that a review of the code suggested. After one damaged byte on the only survivor, or a restore over its directory, a recovery deleted acknowledged records and saved no file.

Storage took an untrusted replica's data for redundant. Now `PreservedFiles` renames whatever leaves the log, with the generation of its history. `LeftoverFiles` deletes it once the replica is trusted and complete in that generation, and otherwise preserves it for the operator. `WriteBarrier` keeps later WAL records from becoming durable first. Preserving every such file at once would have made each repaired fault wait for an operator.

The same path serves a failed comparison with a peer, a quarantine without space, the open segments of a lost WAL, and abandoned records and keys. Counting the entries of a run could not tell abandoned keys from expired ones, so runs and their chunks now carry a flag. Runs of earlier releases lack it.

It costs disk space during a catch-up, a pause of the node's WAL for the renames and copies, and a status problem after such a recovery. Without any free space, a node with a damaged WAL does not start. WAL files of 0.4.0 are not freed while a file is set aside.

Tests: `PreservedFilesTest`, which crashes at each disk operation, and `tools/reproductions/run` with `offline-recovery-drops-intact-wal-tail`, `online-recovery-deletes-intact-segments`, `damaged-block-deletes-whole-segment`, `damaged-wal-frame-drops-later-entries` and `confirm-copy-deletes-leftover-segments`.
