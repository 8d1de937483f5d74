# Open: after a full restart, healthy nodes wait for the uncommitted tail of a lossy one

A model found this in an independent test of the core. The former leader held 16 MB that were never acknowledged, and its links had 100 ms of delay and 40% loss.
Writes resumed after 12 s. With the delay alone they took 4.3 s, and with that node cut off 1.1 s. Release 1e01aa45 took 25 s. Nothing is lost.

A donor that answers probes never counts as a fault, and `LogCopier` restarts its window after each lost chunk.

I kept the chunks that follow a lost one, and repeated a fetch with its whole window. One run then took 12.1 s, so I dropped that change.
Keeping them would also hold up to 64 chunks of each shard outside every memory limit.

No rule can skip the copy. In run A, the tail was acknowledged by the lossy node and two others, whose disks were then rolled back without evidence: two faults, which five replicas tolerate.
In run B, it never left the lossy node. All five nodes have the same disks and messages in both. Run A forbids a write until the tail is on a majority, so run B waits too,
for a time that grows with the tail and the loss. Only a faster copy could bring this particular case within 5 s.

Expected failure: `restart-copies-tail-from-lossy-node`.
