# A donor without its BULK connection blocked a restarted majority

**Found by** a model, in an independent test. `1e01aa45` has the bug too.

**Symptom.** A leader stored one append that was never acknowledged. All nodes restarted while the fault proxy dropped that node's BULK frames.
The other four stayed `recovering` until it was killed, in four of four runs of 20 to 25 s.

**Cause.** Answers to probes use the CONTROL connection, and log chunks used only BULK. So the donor never counted as a fault, and its tail never arrived.

**Fix.** After each timeout of a fetch, `LogCopier` requests that donor's chunks on the next connection: REPLICATION, CONTROL, then BULK again.
The lowest two bits of the fetch's nonce name the connection, so no message has a new layout.

Counting such a donor as a fault was rejected without a trial: beside an old disk, its tail may be the only reachable copy of an acknowledged write. No timeout has changed.

**Cost.** Each failed connection delays the recovery by the chunk timeout of 1 s. On CONTROL, a chunk delays heartbeats and answers to probes, so that connection
comes last and carries one chunk per fetch. Snapshots still use only BULK, so a recovery that needs one from such a donor is not helped.

**Tests.** `RecoveryDelayScenarioTest#tailIsCopiedWithoutTheBulkConnection` and `#tailIsCopiedWithOnlyTheControlConnection` failed without the fix. Both also require
that the tail survives. `tools/reproductions/run undelivered-tail-blocks-restarted-majority` now commits 0.9 s after all nodes have loaded.
