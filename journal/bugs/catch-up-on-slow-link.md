# A catch-up never ended on a slow or partly cut link

A model found this in an independent test, with three scripts of `tools/reproductions/run`.

| Script | Cause | Fix | Result |
| --- | --- | --- | --- |
| `catch-up-never-ends-on-slow-link` | A chunk of records, keys or a snapshot that queued behind those of other shards timed out, and was requested again | `ChunkReceiver` does not count the time in which a frame is arriving from the donor. Probes renew a snapshot's lease, and digests use the control connection | 64 MB of records took 21 s and 70 MB at 4 MB/s |
| `writes-never-resume-on-slow-link` | The same, and `LogCopier` gave up when a later probe was answered on another connection | The same rule in `LogCopier` | All 40 shards served after 10 s and 26 MB at 2.5 MB/s |
| `snapshot-refetched-in-partial-partition` | The receiver needed a second replica's hash from that replica itself | A hash vote says whether a peer has reported an equal hash to its sender. That permits an install, and halts no replica | Caught up after 0.9 s |

**What failed.** With the change of `ChunkReceiver` alone, 28 of 40 shards in the second script did not serve within 60 s.

**Cost.** A donor that never answers one shard is replaced later while it sends data of others. A majority that needs a lagging member still waits for that
member's transfer, which exceeds 5 s if the link is slow enough.

**Test.** `SlowCatchUpScenarioTest`.
