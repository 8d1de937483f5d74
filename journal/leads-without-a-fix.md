# Suspected bugs that needed no fix

A model suspected these from the code, and another checked them.

**A gap that is filled during a read.** `RecordReader.readNextPage` and `KeyRequests.addMissingDigest` test for gaps after their read, which could report a retained record as trimmed.
But `HistoryReader.read` takes its view and notes any gap in one step, and reads again if the last gap has closed. Its callback runs in the task of that test. So a caller that sees no gap has read a view without one.
`HistoryTest.readThatCompletesWithoutAGapOmitsNoRecord` covers this, and passes.

**One slow donor.** `ChunkReceiver` keeps a donor while chunks arrive, so a slow one does prolong a catch-up. By the code, it cannot prevent its end; this was not measured.
Gaps in the history and the keys are fixed ranges, because new entries arrive through the log. Each stored chunk shrinks one, and a silent donor or a useless chunk selects the next donor.
A snapshot has a single donor, so this rotation does not concern it.

**The simulator's check of evicted entries.** `ReplicaChecker.unrecordedEntries` is correct, and as strict as before. It holds only entries that the replica has committed, and adds one only if it is the next index and is evicted.
That entry passes the same check of a durable majority, and the state hash is still compared. An entry that one iteration commits, applies and evicts is still missed, which fails the run.

**Backfill pages on a congested link.** A page is sent for confirmation despite congestion only if no uncongested majority exists, because a delivery would otherwise starve behind appends.
By the code, each led shard has one page in flight, of 256 KiB or one entry, and sends it three times in 3 s to a voter that does not answer. The link drops what exceeds its buffer limit, so the heap is bounded.
The delay of appends behind those pages was not measured.
