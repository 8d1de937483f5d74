# The scrub and inspect missed damage

A model found both by an independent test of disks.

The scrub followed the end of a shard with steady appends, and never reached another. A pass now ends at the index that was applied when it began.

`inspect` verified only the files that existed, and passed a directory without its key runs or a retained segment. It now reads the key count, the trim offset and the abandoned ranges from the snapshot. Without the state machine it cannot apply later trims, so it assumes that no checkpoint limited them. It also exits 1 for a replica that was stopped during a catch-up.

Tests: `ScrubTest`, `IncompleteReplicaScenarioTest`, and `tools/reproductions/run` with `scrub-never-leaves-busy-shard` and `inspect-passes-missing-files`.
