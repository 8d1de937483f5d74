# A lone replay mismatch was forgotten

A model found this in an independent test of divergence.
One of three running nodes of five had stored a wrong result. It did not halt, saved a snapshot and restarted, and later served that result.

A halt needs a majority without a mismatch, and the mismatch was only in memory. It is now a node value, and its hash check stays open for late voters.
Until they decide, the replica gives no stored results to clients or peers, and its node is degraded if a voter has no mismatch.

`DivergenceScenarioTest.undecidedReplayMismatchOutlivesASnapshotAndARestart` and `lone-replay-mismatch-serves-wrong-result` show it.
