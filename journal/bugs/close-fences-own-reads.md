# Closing fenced a client's own reads

A model found it, by an independent test of the Java client. Of 200 reads that were started just before `close`, 41 failed with `FENCED`. No release had it.

A read names its session, and the Close could be applied before the read was served. `ClientEpoch` now closes its sessions after the replies to earlier reads and queries.
The cost: during an outage, `close` also waits for their deadlines. It does not wait for polls, which would delay every subscriber by a second, so a pending poll can still end with `FENCED`.

`EpochEndTest.closesSessionsAfterEarlierReads` fails without the fix. On processes: `tools/reproductions/run close-fences-own-pending-reads`.
