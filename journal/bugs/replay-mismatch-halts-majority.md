# One restart after a machine's repair halted the other replicas

A model found it on processes, by an independent test of the hash votes. After the repair of a nondeterministic machine, all five replicas replayed other results than they had stored, and served.
Then one node restarted, and the other four halted permanently. No release has the bug: it came with [the check of replayed results](unchecked-follower-results.md).

A replica with a replay mismatch halted as soon as one voter reported none. A node that restarts from a newer snapshot reports none, whatever it stores.

The halt now needs a majority of voters without a mismatch, so a quorum remains. That alone would still halt the last two of five nodes in a rolling restart.
So a replica also remembers, until its process ends, that too many voters reported a mismatch, and then does not halt for its own.

No format changes. The cost: a replica keeps and can serve its wrong stored results if most voters had a mismatch, or while no majority without one runs.

The test is `DivergenceScenarioTest.replayMismatchOfAMajorityHaltsNoReplicaDuringARollingRestart`. On processes: `tools/reproductions/run restart-after-machine-repair-halts-majority`.
