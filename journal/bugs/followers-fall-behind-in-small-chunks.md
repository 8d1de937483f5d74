# Open: two followers copied more slowly than the clients wrote

**Found by** seed 20223 of the simulator's `archive` mix, at 96b4c91c: one of the seeds 20001 to 20300.

**How it showed.** After the faults, no follower added a backup within 60 s. No check of safety failed, and the cluster trimmed nothing meanwhile.

**Cause.** That seed has chunks of 253 bytes, memos of up to 993 bytes, and disk operations of 4 ms. A follower fetches a shard's entries one chunk at a time, so it got one or two entries per call.
Two followers copied the same entries, each 50 to 65 a second of a shard to which the clients added about 100. Neither finished a backup first, so neither stood by.
Both made steady progress. The first cut of one follower could not be replayed from its snapshot of shard 1, so it copied that shard through its present index and a new snapshot, which took 23 s.
Shard 0 waited meanwhile, and had a backlog of 3,400 entries at the second cut.

**No fix was run.** Several fetches per shard in flight, or reads that are larger than a chunk, would raise the rate. The check and the seed's sizes are unchanged, so the mix can fail this way again.

**Test.** None but the seed, which later commits shift.
