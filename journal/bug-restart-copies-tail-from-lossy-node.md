# Open: after a full restart, healthy nodes wait for the uncommitted tail of a lossy one

A model found this in an independent test of the core. The former leader held 16 MB that were never acknowledged, and its links had 100 ms of delay and 40% loss.
Writes resumed after 12 s. With the delay alone they took 4.3 s, and with that node cut off 1.1 s. Release 1e01aa45 took 25 s. Nothing is lost.

A donor that answers probes never counts as a fault, and `LogCopier` restarts its window after each lost chunk.

I kept the chunks that follow a lost one, and repeated a fetch with its whole window. One run then took 12.1 s, so I dropped that change.
Not tried: count a lossy donor as a fault while the other answers exceed a majority. That would end the stall, but lose a write whose two other holders have old or empty disks, which the wait saves today.

Expected failure: `restart-copies-tail-from-lossy-node`.
