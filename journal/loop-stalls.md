# Periodic work on the event loop

## Problem

The p99.9 at peak is 4.0 to 5.5 ms, and the model's 1.4 to 2.4 ms. A step that blocks a loop for 1% of the time delays ten times more
transfers than that percentile allows. **Nothing in this entry changed the product.** The first three sections are single profiles of the peak workload,
with five nodes and `bench` on 8 cores. The [later trace](#a-trace-on-32-cores) matches stalls with transfers.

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

## A trace on 32 cores

[A patch](../experiments/slow-step-trace.patch) logs every commit over 2.2 ms, and every slow step of a loop, a storage thread and the generator. The collector's log
uses the same clock. Each commit over 3 ms was assigned to the first of these rows that it overlapped. An overlap is no proof of a cause: some loop
runs a step of over 0.6 ms during a large part of the time. The two runs used different virtual machines, and the second gave `bench` a resident heap of 8 GiB.

| commits over 3 ms | of 750,000; p99.9 4.9 ms | of 550,000; p99.9 3.9 ms |
| --- | --- | --- |
| a slow WAL write beside a segment's fsync | 3,285 | 270 |
| beside another task of the segment writer, which also deletes replaced snapshots | 822 | 40 |
| beside a read, probably the scrub's | 217 | 182 |
| beside a snapshot's write | 192 | 15 |
| beside nothing of ours | 673 | 77 |
| the generator sent late | 243 | 9 |
| a step of a loop over 0.6 ms | 1,210 | 700 |
| none of these | 199 | 43 |

So the model lacks two costs, and the host decides which one dominates.

- **Other disk traffic.** The model writes only its WAL. Five nodes also fsync 46 segments a second, for 1.5 to 1.9 ms each, write and delete 11 snapshots, and scrub.
  The file system has no journal and discards freed blocks. Several WAL writers then wait together, so a majority does not hide it.
- **The collector.** Each node runs a cycle every 3 s. For about 6 ms after its final marking pause, all steps of the loop are several times slower, presumably
  in the barriers that each compiled method and each reference passes once. In the second run, 467 of the 1,336 commits overlapped the phase `weak roots`, which runs for 0.4% of the time.

The status (0.5 ms, 20 times a second), eviction (0.6 ms, 5 times) and a snapshot's freeze (0.7 ms, twice) are too short to make a commit that slow by themselves.

## Trials, none kept

One run each on the second machine, in this order, timed for 22 s. One run cannot show a small gain, but none came near the control.

| change | p50 | p99 | p99.9, ms | steal, s |
| --- | --- | --- | --- | --- |
| none | 1.01 | 2.25 | 3.9 | 6.2 |
| A: `sync_file_range` after each segment block, so that the fsync has little to write | 1.10 | 3.24 | 5.2 | 28 |
| B: A, and a new snapshot overwrites a replaced one's file | 1.08 | 2.44 | 22; the generator stalled | 1.7 |
| A, and snapshots are deleted in steps of 256 KiB | 1.09 | 2.57 | 5.8 | 0.9 |
| C: B, and no concurrent class unloading | 1.09 | 2.47 | 5.3 | 8.6 |
| C, no scrub, and one status a second | 1.06 | 2.52 | 4.3 | 7.8 |

**Wrong guess:** that the size of a segment's burst delays the WAL. Early writeback shortened the median fsync from 1.5 to 0.9 ms, but every run with it had a higher
median commit, and at least as many slow ones. The device seems to charge for each write into new blocks, so more writes cost more. Smaller deletions were worse for the same reason.
Recycling and the collector's option were not run without A.

## Candidates, none measured

- Write segments directly into recycled files, as the WAL does.
- Fewer cycles, by less garbage or less retained data; or a generational collector on a later JDK.
- Collect the status, and evict logs, a few replicas per iteration. That would lower p99 rather than p99.9.
