# A recovery discarded a never verdict without a file

**Found by** seed 2246 of the simulator's `generations` mix, at cd3b9e24. No release had it.

**How it showed.** A Resolve with `createdAtMillis` was answered never, and its entry was the whole uncommitted tail of the only survivor. The recovery discarded that tail, as it must, but wrote no `lost-history` file.
So nothing told the operator to replay the Resolve, and a delayed payment under that key could commit after the shard had opened.

**Cause.** A tail is saved unless all its commands are the leader's own. The leader logs such a Resolve as `FenceKey`, which no caller may send, so it counted as one of those.

**Fix.** `LostHistory` treats `FenceKey` as a request. `TailResolver` had the same omission, for entries that precede a snapshot's table of terms.

**Test.** `LostHistoryTest.resolveWithAKeyTimeIsSavedAndAHashCheckIsNot`.
