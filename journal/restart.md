# Restart time

Long runs of `chaos random` missed the 5 s for writes when a restarted node completed a majority. It answered status, loaded for about
3 s, and only then began to wait 2 s for the peers that were down. Other work shared the machine during all measurements here.

## Waiting during the load

The wait guards against a rollback without evidence, so it cannot be shorter. It can start earlier: the event loop now runs during the
load, and `StartupMonitor` polls the peers with a message that every running node answers.

- If a loading peer counted as silent, every full restart would recover from the three fastest nodes alone. A power loss is just when
  a short rollback is likely, so a peer that is loading gets 1 s beyond the node's own load. Before, it had 2 s. Keeping those would
  leave a staggered restart as slow as before.
- A poll does not make its sender alive, or leaders would send it entries that it discards.
- The first version counted up to 40 ms twice, in the monitor's clock and in the node's first tick. `StartupScenarioTest` found that.

With two of five nodes down, 12 million accounts and 3 million transfers, I killed and started a third node three times per version.

| Commit | Load, ms | From its first status answer to the last election, ms |
| --- | --- | --- |
| `860fb59` | 2,025, 1,912, 1,477 | 3,881, 3,704, 3,287 |
| `22a2e3d` | 1,957, 1,961, 1,745 | 2,128, 2,086, 1,993 |

The other voters have been campaigning all that time. The recovered replica granted each its PreVote, and they split the vote, once for
five terms and 1.2 s. `PreVoteReservation` gave the first of them 250 ms, until a [general rule](write-availability.md#causes) replaced it.

## The load

A node with 12 million accounts and 5.6 million transfers took 9.5 s of CPU time to start. Half was in the three loading threads
(two thirds replay, one third snapshots), a quarter in the compilers and a tenth in the collector. Reading the WAL took 2%, and sealed
segments are not scanned.

| Change, two or three starts each | Load, ms | User CPU, s | Kept |
| --- | --- | --- | --- |
| `860fb59` | 1,844, 2,019, 1,845 | 8.3 to 9.3 | |
| Six threads, and prefetching in `LongTable.restore` | 2,023, 1,898, 2,047 | 12.6 to 14.3 | Only the prefetch, which was not measured alone |
| The same with two threads | 2,293, 2,055 | 8.2, 7.7 | No |
| Six threads, six compiler threads | 1,514, 1,313 | 12.4, 11.4 | The compiler threads, where processors allow |
| Six threads, C1 only | 1,197, 1,083 | 8.0, 7.2 | With more nodes than processors |
| Six threads, C2 only | 1,440, 1,249 | 10.4, 9.1 | No: not measured under load |
| Six threads, less inlining | 1,381, 1,346 | 9.4, 9.5 | No: the same |

**Wrong guess: more threads.** The load waits for C2, and until then runs profiled code, whose counters the threads probably contend for.

What grew with a longer log is the part after the snapshots: shards fill at the same rate, so all 40 reached their 16 MiB together.
Snapshots now start early once a node's replay exceeds both 64 MiB and 1.25 times its snapshots. That is about 230 MiB instead of 640 for 12
million accounts. A restart with 14 GB of log was not measured again.

At peak on `744b2b6`, with a load average of 30 to 50, I killed all five nodes nine times. The first write came 4.9 to 6.0 s after the
processes started, so the goal of 5 s has **no margin** on a busy machine. The loads took 2.4 to 4.0 s. Three of the restarts ran without
`AlwaysPreTouch` and three with six collector threads; neither helped.

## Two contended cores

`chaos wiped-disk --scale 0.005 --shards 2` ran twice per row, on two cores with two busy loops.

| Version | Time without a write, s |
| --- | --- |
| `860fb59` | 6.4, 7.5 |
| `a6f5b51`, six compiler threads | 10.2, 10.4 |
| Two compiler threads | 6.5, under 5 |
| C1 only | both under 5 |

With two shards there is almost no load to overlap the wait with. The time goes into starting a JVM, and a starved loop's clock runs
slow by design. With four busy loops, the first two versions took 8.4 to 9.5 s and 14.5 to 16.5 s; the others were not tried.

## From exec to the last delayed commit

After SIGKILL of all five nodes at peak, release 0.2.0 had a longest wait of 5.3 to 7.1 s, 1 s of downtime included. The runs below had 12 million
accounts, and the nodes and `bench` shared 24 cores. Builds ran on the other eight. Times are seconds since the processes were launched.

| Phase | Ends at, 0.2.0 | Ends at, `0244693` | Limit |
| --- | --- | --- | --- |
| JVM, with the heap pre-touched | 0.17 | the same | [page faults](#page-faults-of-the-virtual-machine) |
| Configuration, logging and the WAL | 0.8 to 0.9 | 0.45 to 1.0, mostly under 0.65 | class loading; up to 160 MiB from the disk |
| Snapshots and replay, the first node | 2.6 to 2.7 | 1.5 to 1.9 | half of it runs before C2 has compiled it |
| The same, the last node | 3.0 to 3.8 | 1.9 to 2.8 | |
| Recovery from peers | 3.4 to 4.0 | 2.1 to 3.0 | waits for the last node |
| The last election | 3.5 to 4.3 | 2.3 to 3.2 | |
| Longest wait of a transfer | 5.3, 5.7, 5.7 | 4.2, 4.6, 4.1 | applying the WAL's tail, then 100,000 delayed transfers, on cold code |
| CPU seconds per node in its first 5 s | 20.6, 21.1, 20.5 | 15.6, 16.3, 15.7 | |

Each version had its own cluster and three kills; the first two rows come from separate starts. Of a node's samples in its first 6 s, 0.2.0 had 47% in C2, 20% in the
loading threads, 10% on the event loop and 7% in C1. Register allocation was 44% of C2, which points to large compilation units.

### Attempts

Five nodes started together without clients, alternately, three times per row. WAL files, archives and snapshots were evicted from the page cache.

| Change | Mean time until loaded | User CPU per node | Kept |
| --- | --- | --- | --- |
| 0.2.0 | 5.54, 3.05, 2.87 | 12.3, 12.4, 11.9 | |
| A: `LongTable.restore` groups entries by page; verifying an archived block no longer encodes it | 2.76, 2.68, 2.64 | 10.9, 10.9, 10.6 | Yes. The restore alone: 0.67 to 0.75 CPU seconds instead of 0.88 to 1.08 |
| B: A, and numbers read without `VarHandle` | 2.63, 2.58, 2.73 | 10.4, 10.4, 11.3 | No |
| B with two loading threads instead of four | 2.59, 2.50, 2.57 | 9.5, 9.3, 9.6 | No: no faster with less inlining, and a larger state needs them |
| **A, `FreqInlineSize=100` and `InlineSmallCode=1000`** | 2.18, 2.10, 2.22 | 7.8, 7.6, 8.1 | Yes |
| C: B with those options | 2.15, 2.18, 2.23 | 7.7, 7.9, 8.1 | No |
| B, only `InlineSmallCode=1000` | 2.36, 2.64, 2.60 | 9.2, 10.4, 10.3 | No |
| C with `InlineSmallCode=500` | 1.99, 2.05, 2.07 | 7.0, 7.1, 7.1 | No: see the next table |
| C with two loading threads | 2.09, 2.17, 2.20 | 6.5, 6.6, 6.5 | No |
| C with `ShenandoahInitFreeThreshold=30` | 2.00, 2.08, 2.08 | 7.0, 7.4, 7.5 | Yes, at 35 |
| B with C1 only | 1.70, 1.82, 1.81 | 5.1, 5.6, 5.6 | No; it bounds what compiler options can gain |

Less inlining could slow a warm node. To cancel the machine's noise, one cluster ran nodes with all three settings, rotated over three runs.

| `FreqInlineSize`, `InlineSmallCode` | C2 CPU seconds through 30 s of peak | Loop cores at 25,000/s; in user mode | At 200,000/s |
| --- | --- | --- | --- |
| 325, 2500 (defaults) | 18.5 | 0.688; 0.286 | 0.834; 0.516 |
| **100, 1000** | 6.9 | 0.698; 0.293 | 0.841; 0.532 |
| 100, 500 | 5.7 | 0.700; 0.307 | 0.898; 0.614 |

The following restarts ran under peak load, alternately on one cluster per group.

| Change | Longest wait |
| --- | --- |
| 0.2.0 | 4.7, 5.4 |
| C2 thresholds twenty times as high | 5.8, 6.4 |
| Two compiler threads | 5.0, 5.2 |
| Compiler threads at the lowest priority | 5.6, 5.3 |
| No thread affinity | 5.5, 6.2 |
| Less inlining | 4.2, 4.5 |
| C1 only | 4.3, 4.4 |
| Second cluster, with the sessions of 10,000 clients: 0.2.0 | 7.1, 6.3, 6.0 |
| `8f305eb` | 5.1, 4.7, 4.5 |
| `8f305eb` with `ShenandoahInitFreeThreshold=35` | 4.7, 4.8, 4.5 |

**Wrong guess: compile later.** Profiled code is so much slower that the load lost more than C2 saved.

`8f305eb` also has four small changes, which were not timed one by one. Logging starts beside the configuration parser, `javac` inlines string concatenation,
the class archive covers a restart, and status counts uncommitted records incrementally. That count parsed the whole WAL tail every 50 ms; its samples fell from 180 ms to 45.
Clearing whole pages before rehashing them made no measurable difference.

Storing the hash seed in the snapshot would make the restore sequential, for an estimated 0.15 s. It was not built, because it changes a format that nodes exchange.

### Less replay

Replay was still 57% of the load. Its limit counted bytes, but a 45-byte deposit or an `Open` costs about as much as a transfer. Soon after 4 million
sessions were opened and closed, nodes loaded in 4.2 to 4.6 s instead of 1.5 to 1.9, and 63% of that replayed session commands. A record or command now counts as at least 128 bytes.

I had assumed that more snapshots would cost tail latency. One run at peak alternated between none and the scheduler's full rate, about 2.7 a second per node.

| Median of 25 seconds, ms | p50 | p99 | p99.9 |
| --- | --- | --- | --- |
| No snapshots | 1.09 | 2.65 | 4.31 |
| Full rate | 1.17 | 3.36 | 4.51 |

So the limit fell from 1.25 to 0.6 times the snapshots' size. By calculation, that is 0.8 snapshots a second instead of 0.4, 2 MB/s more per node, and 1% of p99.9.
Neither change was timed alone.

### Page faults of the virtual machine

On 8 cores at a tenth of peak, with 3 s of downtime, the changes **gained almost nothing**: 7.8, 7.1 and 7.3 s against 7.8, 7.5 and 7.5 s, alternately. Afterwards, p50 was back under 5 ms
within about 2 s; 0.2.0 needed over 3 s. In the last restart, each node loaded in 1.1 to 1.5 s, but began to do so 0.5 to 2.2 s after its launch.

Five JVMs that only printed their version took 2.6, 0.4 and 1.8 s with `AlwaysPreTouch`, with up to 20 s of system time, and 0.07 s without. The likely cause is that the test machine returns
freed memory to its host after about 2 s. It would also explain the 5.54 above, which had 6 s of system time per node. The option stays: without it, the same faults
would hit the load and the event loop, after the node has begun to answer status.

## 120 million accounts

The goal is 3 s with 200 million accounts on a node. **That size was not measured.** One node with 120 million, 1.5 GB of snapshots and a warm page cache was restarted on 14 processors of a busy machine, without clients.
The JVM saw 8 and 14 processors in turn, and loaded with as many threads.

| Threads | Last election, s | Processor seconds |
| --- | --- | --- |
| **8** | 2.4, 2.4, 3.2 | 15, 15, 19 |
| 14 | 2.9, 2.8, 2.9 | 25, 23, 20 |

**More threads were a wrong guess again**, so the limit stays at eight. The load takes 1.6 s or more of that time, so 200 million accounts should need about 3.5 s.

Loading the leaders' shards first was not built. No reply leaves a shard before a majority has computed it, so three of five replicas must have loaded it. The last shard would then serve after 60% of the load at best,
and the rest of the load would compete with the backlog for the processors. The first shard would gain much more, but the promise is about the last.
