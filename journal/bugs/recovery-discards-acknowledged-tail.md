# Returning nodes discarded the last acknowledged records

**Found by** a model, with the simulator's check that every deletion leaves a copy of each acknowledged record and key. It was not reproduced with real processes.

**Symptom.** A majority crashes right after it has acknowledged a record, and the shard is recovered from a node that lacks it. The others return and drop the record. No `lost-history` file names it.

**Cause.** Commit marks are stored every 100 ms, so the record followed every holder's commit index. A replica saved such a tail only after a committed conflict or a reused term,
and otherwise took it for uncommitted. That inference needs an election by a majority, which a new generation lacks.

**Fix.** `ShardContext` and `TailResolver` save a tail before the entries or the snapshot of a later generation replace it.

**Cost.** After a recovery, more nodes may report a `lost-history` file, and it may hold requests that never committed.

**Test.** `LostTailScenarioTest`.
