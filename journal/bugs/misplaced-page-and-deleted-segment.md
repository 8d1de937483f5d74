# A misplaced page blocked a catch-up, and a deleted segment ended the node

A model found both by an independent test of disks.

A donor and the scrub verified each snapshot page alone, and only the receiver checked the chain of checksums. It rejected the same file forever. `SnapshotPages.verifyPages` now checks the chain for all three, at the cost of one small read per chunk, and the donor writes a new snapshot.

The scrub read a deleted open segment through its descriptor, and the rename at its seal ended the node. Both now copy the bytes from that descriptor to a new file. A quarantine would have closed what may be the last copy.

Tests: `ScrubTest`, and `tools/reproductions/run` with `misplaced-snapshot-page-blocks-catch-up` and `missing-open-segment-crashes-node`.
