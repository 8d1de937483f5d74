# Periodic work on the event loop

## Problem

The p99.9 at peak is 4.0 to 5.5 ms, and the model's 1.4 to 2.4 ms. A step that blocks a loop for 1% of the time delays ten times more
transfers than that percentile allows. **This entry has only profiles: nothing was changed, and nothing was measured on 32 cores.**
Each profile is one run of the peak workload, with five nodes and `bench` on 8 cores. No stall was matched with individual transfers.

## Steps

A temporary probe read the thread's processor time around each task of the loop and each statement of `Node.tick`, and logged those over 0.15 ms.
`-XX:ActiveProcessorCount=6` gave the nodes apply workers, as on 32 cores. The table covers five nodes for up to 30 s. A tick includes the probe's own
system calls, and the rows below it.

| step | over 0.15 ms | median of those, ms | over 1 ms | longest, ms |
| --- | --- | --- | --- | --- |
| publishing the status | 1,870 | 0.79 | 289 | 2.0 |
| a tick or an input | 16,846 | 0.45 | 855 | 3.6 |
| `ReplicaSet.evictLogs` | 373 | 0.76 | 32 | 1.8 |
| `SnapshotScheduler.tick`, which freezes a state | 265 | 0.77 | 27 | 1.8 |
| `DivergenceDetector.tick` | 385 | 0.40 | 2 | 1.3 |
| limits and heartbeats | 2,738 | 0.22 | 7 | 1.8 |
| lending states to workers | 7,786 | 0.20 | 0 | 0.9 |

Recalling a lent state took over 0.15 ms of elapsed time 80 times for the status and 74 times for a hash report, with a median of 0.8 ms.
That may be a worker's wait for one of the 8 cores.

## Garbage

A node allocated 106 MB/s, and no site had more than 7.2%: the copy of a received bundle 7.2%, `EntrySlice.toEntry` in apply 7.1%, new
`BlockBuilder`s 5.9%, new `EntryChunk`s 5.7%, `IndexRows` 4.9%, compression 4.6% and `MessageQueue` 3.4%.

About 625 MiB of the 1,200 MiB heap remain after a cycle, and the next starts at 240 MiB free. So the retained data sets the period of 2.8 s as much as the
garbage does. Of a cycle's 60 to 75 ms, class unloading took 10. Each cycle has four safepoints, and the JVM adds a `Cleanup` safepoint about once a second.

## Wrong guess

Recalls were expected to be the main cost of the status. They are rare; building the status itself takes the time.

## Candidates, none measured

- Collect the status a few replicas per iteration.
- Evict a few logs per tick, instead of 1/64 of every log at once.
- Freeze a follower's state on its apply worker.
- Turn off concurrent class unloading and the periodic safepoint.
- Keep apply workers off the processors of loops and WAL writers; they may now use all.
