# A gradually delayed leader kept its shards

A model found this in an independent test of timing. One leader's delay rose to 1 s within 2 s. It reported `unready` and kept its shards, and
no HTTP write succeeded (`tools/reproductions/run gradually-delayed-leader`).

**Cause.** Its followers saw no gap between heartbeats. A transfer must end within `quorumTimeoutMillis`, which was less than one round trip, and had no fallback.
`SlownessDetector` also excused a node with one fast link, or whose peers were warming up.

**Fix.** A slow leader steps down if a transfer has failed, or if its majority's round trip is at least half of that timeout. Its reliable, recovered
followers must be a majority without it. A median link that is delayed by 250 ms now counts despite a fast link or a warm-up. The script's longest stall was 1.8 s.

**What failed.** Stepping down as soon as the node counted as slow. When all links are delayed, each node sees its own delay before its peers' reports
arrive, which caused needless elections and transfers. The finding must now last as long as the measured delay.

**Cost.** An election where a transfer cannot finish. The status problem says "its links" instead of "its best link".

**Test.** `LongRoundTripScenarioTest`.
