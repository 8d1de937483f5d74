# One old disk and an uneven restart lost a write

A model found it, by an independent test of cases that other tests, the manual or bug reports of other systems suggested. Three of five nodes stored a deposit. One of them was rolled back, or had a flipped bit in its last WAL frame.
All restarted, and the two other holders loaded 4 s longer or started 2 s later. The deposit then resolved as never.

`Recovery.isFaulty` gave up on a voter after 1 s, even if that voter reported that it was loading. Such a voter is now never a fault. So that a slow or hung load
does not stop the shard, `StartupDonor` answers probes and fetches from the WAL. A bare majority waits 3 s for silent voters if all its members have restarted, or if the replica has discarded a last frame.

The first version sent entries only if the WAL also held the preceding one. That entry had often moved to a segment, so an uncommitted tail blocked writes until the load ended. The manifest now keeps its digest.

Not built: treating a single flipped bit as damage, or requiring three of four peers after a discarded frame. The simulator's power loss also flips one bit of an unsynced frame, and a bare majority must then serve within 5 s.
The discarded frame is logged, but not kept: no node can tell it from a torn write, so a kept one would need an operator after a plain power loss. So holders that stay silent for longer than the wait still count as the second and third fault,
as `tools/reproductions/run old-disk-and-absent-holders-lose-write` shows.

A start of exactly a majority takes up to 2 s longer. A shard waits for a loading voter without limit if it needs an entry that has left that voter's WAL. A manifest has 12 more bytes.

`UnevenRestartScenarioTest` has the cases. On processes: `tools/reproductions/run old-disk-and-slow-restart-lose-write`.
