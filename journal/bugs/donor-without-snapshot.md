# A majority waited while its only donor could not write a snapshot

A model suspected this from the code, and another showed it on separate processes. Of three nodes, one was dead, one had no free space, and the third returned 400 MB behind.
The donor offered only a snapshot, which it could not write. A first fix sent the stored entries instead. It was undone, because a recovering replica commits nothing,
so it kept them all in memory and ended with `OutOfMemoryError`.

For 10 s after a failed snapshot, a leader or donor again sends its stored entries. A donor marks such a chunk, and has applied its entries, so the recovering replica commits them.
It takes the next chunk only once it has stored and applied the previous one, which it can then evict. The mark is in the chunk, because the commit index in an
earlier answer may belong to a log that the donor has since lost. A leader's follower already has a commit index and flow control.

Cost: the copy takes a round trip and an fsync for each chunk, so a long backlog still exceeds 5 s. Entries that the donor has trimmed still need a snapshot, and so free space.

The two tests `NeededReplicaScenarioTest.*WithoutSpaceForASnapshot*` failed without the fix. On processes: `tools/reproductions/run donor-without-snapshot-exhausts-peer-heap`.
