# The cost of a restart, with the optimizing compiler

## Problem

Five nodes on 8 cores used only C1, which [nearly tripled their median latency](peak-regression.md#8-and-4-cores), because C2 delayed a restart. The
goal was C2 everywhere, and a stall of 2.5 s from the start of the processes. **That goal is missed, and three of four scenarios exceed the required 5 s.**

| Alone on 8 cores, at full size, on `20d2f2de` with three added log lines; one run each | Loaded | Elected | First commit | Longest stall, s |
| --- | --- | --- | --- | --- |
| `trimmed-verdicts` | 2.7 | 3.4 | 3.6 | 4.3 |
| `wiped-disk` | 1.2 | 1.9 | 2.1 | **5.4** |
| `old-disk` | 1.4 | 2.0 | 2.2 | **6.4** |
| `random --seed 273157385`, its second restart of all nodes | 3.0 | 3.7 to 5.4 | 4.2 | **5.9** |

Side by side on a host that withheld 164 processor seconds, the last three took 6.4, 12.9 and 6.6 s. Most other figures below are single runs of three or four
clusters side by side, each on its own 8 cores of one virtual machine. `benchmarks/restart-timeline.py` prints the phases.

## Roofline

Five nodes with 12 million accounts fill 1.7 GB of pages and replay about 2 million records. At an estimated 3 GB/s and 300 ns a record, that is 1.2 processor seconds,
or 0.15 s on 8 cores. The first 6 s took 37 processor seconds, with the new snapshots already in place:

| Work | Processor seconds |
| --- | --- |
| C2; C1 | 8.8; 5.9 |
| Start-up, the WAL's scan and status. Linking lambdas takes 2.2 in all threads, and loading classes 1.7 | 6.5 |
| Event loops, with 1.2 for applying the WAL's tail | 6.3 |
| Replay; snapshots | 3.3; 2.4 |
| Segment writers; collectors | 1.2; 0.7 |

So the cost is cold code, not data. Voting before the load would defer four fifths of 5.9 processor seconds, about 0.6 s, and was not built.

## Changes

| Change | Effect by itself |
| --- | --- |
| A `LongTable` snapshot keeps its seed and slots, and omits equal high halves | With C1, the load fell from 14.6 to 6.0 processor seconds, and the stall by 2.0 s. An account takes 8.3 bytes instead of 16, so the same disk traffic also buys half the replay |
| C2 instead of C1 alone | The stall **rose** by 3.3 s |
| `ClusterSpec.SCARCE_PROCESSOR_OPTIONS` | An earlier subset took back 1.7 s of that. See the tables below |
| `HeapPages` instead of `AlwaysPreTouch` | With memory that the host had reclaimed, five JVMs had needed 2 to 4.9 s to reach their ports. Since then it took at most 1.3 s. With resident memory the gain is 0.2 s |
| The spacing and the least log of a snapshot shrink with the replay limit | Not measured alone. By calculation, a node with two processors writes 13 MB/s at peak, twice as much as in 0.4.0, and one with six writes 4.7 instead of 5.3. The effect on p99.9 was not measured |
| New and likely leaders apply their stored tails first | The last shard served 1.2 s after the last election, instead of 2.2; the second run had the machine to itself |

Bit packing would shrink snapshots further. It was rejected because the heap of a machine without `getHeapBytes` is estimated as four times its snapshot.
The seed now reaches peers and backups, but no ordinary client.

## Compiler options

Five nodes loaded the same directories without clients, three times per row. Cells are medians.

| Options | Until all have loaded, s | Processor seconds |
| --- | --- | --- |
| C1 alone | 2.7 | 20 |
| C2 | 4.1 | 31 |
| One loader thread; with delayed profiling | 4.2; 4.3 | 32; 33 |
| A: the latter, with higher C1 thresholds | 3.9 | 30 |
| A with smaller C2 units; with G1; with the serial collector | 3.9; 3.8; 3.8 | 29; 28; 28 |
| B: A with `TieredOldPercentage` | 3.9 | 30 |
| B with C2 threads at nice 10; at 19 | 3.8; 3.8 | 29; 28 |
| B at nice 10 with `C1InlineStackLimit=10` | 3.6 | 27 |
| B with that limit and no profiling for 5 s, by writing the JVM's flags in memory | 3.4 | 24 |

At peak on 4 cores, with 1 million accounts and four clusters on one disk:

| p50 in ms, in second | 20 | 30 |
| --- | --- | --- |
| C1 alone | 39 | 55 |
| C2 | 51 | 22 |
| **C2 with the kept options** | 26 | 22 |
| The same at nice 10 | 56 | 39 |

So the lower priority was removed again; it is in [compiler-priority.patch](../experiments/compiler-priority.patch). Writing flags in memory is unsupported, and gained too little for that.
Shenandoah stays. The options apply below two processors per node only, because smaller units [slow a warm loop](restart.md#attempts).

## Wrong guesses

- That two loader threads contend for profile counters: one thread was no faster.
- That `Tier3DelayOn` keeps hot methods unprofiled. C2 stayed as busy, apparently because `TieredOldPercentage` exempts often called methods.
- That code with only invocation counters runs like that of C1 alone.

## A second trace

Each cluster had its own 8-core virtual machine. The host still moved one build's stall in `production-power-loss` between 3.4 and 8.6 s, so single runs prove little.
Profiles of all five nodes, in processor seconds:

| Threads | `keys-restart`, first 6 s | `trimmed-verdicts`, first 6 s | `sessions-restart`, first 8 s |
| --- | --- | --- | --- |
| C2; C1 | 6.6; 5.6 | 7.4; 6.3 | 6.8; 5.9 |
| Event loops | 5.8 | 5.0 | 4.6 |
| Snapshots and replay | 2.9 | 6.5 | 6.0 |
| The WAL's scan; `main` | 2.0; 1.8 | 2.5; 2.3 | 2.4; 2.2 |
| In all threads: interpreted code; page faults | 6.0; 3.1 | 7.6; 0.8 | 6.7; 3.4 |

Status, HTTP and logging took another 3 to 4 s in the first two. `bench` takes 1 to 3 cores meanwhile, and 2.3 to 4.9 in `sessions-restart`. That row understates its stall:
it reports about 6 s, but the last elections come 8 to 10 s after the launch, probably because no write is pending by then.

| Finding | Change | Effect |
| --- | --- | --- |
| `HeapPages` began 3 s after the load, and took up to 5 processor seconds during elections and the backlog. Leaderless shards wrote early snapshots | It waits for normal health. Only shards with a leader count toward early snapshots | That time left the first 7 s. The change of the stalls is within the noise |
| After an outage, each session sends a Resolve and an Append. A Resolve waited for the previous session's Append, but no Append waited for its Resolve, so up to half got `OUT_OF_ORDER` | An Append waits for its session's queued Resolve, and the two classes alternate within an iteration | Calls per commit fell from 1.4 to 1.2 in `old-disk`, and from 1.5 to 1.3 in `wiped-disk`. Stalls: 6.7, 4.0, 5.5 s after 7.3, 6.5, 7.3; and 6.4, 4.1, 3.2 s after 7.6, 4.3, 4.6. The runs did not alternate |

The first version made an Append wait for every earlier fence of its connection. An application's backlog of Resolves would then block its writes.

Five nodes restarted without clients, three times per row, in rotation:

| Options | Last election, s |
| --- | --- |
| As before | 2.80, 2.68, 2.44 |
| C1 alone, the bound | 1.75, 1.90, 2.07 |
| C2 thresholds 2.5 to 8 times as high | 2.12, 2.20, 2.02 |
| Higher C1 thresholds; both | 2.21, 2.42, 2.22; 2.13, 2.28, 2.25 |
| Less inlining in C1; with lower thresholds | 2.59, 2.59, 2.25; 1.96, 2.13, 2.47 |
| Properties that skip detection in Netty and JNA | 2.49, 2.57, 2.50 |
| No huge pages | 2.36, 2.39, 2.39 |

**Wrong guess:** that compiler options could rescue `sessions-restart`. With C1 alone, or with C2 at nice 5, its last election still came after 10 s.

## What remained

- A restarted node with the longest log leads about 20 shards on cold code. Its iterations take 100 to 400 ms, of which apply gets 5 to 10, so its last shard served 1.8 s after the election.
- Its log in memory begins at its snapshot. In two runs of `old-disk`, a voter that lacked 1 and 8 entries got a whole snapshot, 3.0 and 3.6 s after the election.
- Every node still loads all states before it votes. Deferring the followers' would save at most 2.3 to 5.2 processor seconds.

## A third trace

**The stall of `sessions-restart` was understated.** A write stopped being pending when it was reported as unknown, 12 s after its start. With a full buffer, that
was 6.0 s after the restart. It now stays pending until its never verdict, and the same build stalled for 13.8 s, with a profiler in `bench`.

One 8-core virtual machine ran the peak workload, and all nodes were killed every 14 s. Each restart took the next options in rotation, so later ones found a warmer `bench`.

| Options | Longest stall in s, two restarts | C1; C2, processor seconds in the first 5 s |
| --- | --- | --- |
| As before | 6.6, 5.0 | 5.3; 6.9 |
| C2 thresholds eight times as high | 5.5, 4.1 | 5.6; 4.4 |
| **Those, less inlining and profiling in C1, and a class archive that is not relocated** | 4.9, 3.6 | 5.9; 4.5 |
| C1 alone, the bound | 3.4, 3.5 | 6.0; 0 |

A second series, with a kill every 11 s on a slower host, stalled for 6.0 to 8.1 s with every variant of the kept options. Loading took 7.4 to 13.7 processor seconds there
instead of 3.3 to 5.9, probably because no node had time to renew its snapshots.

| Variant | Result | Kept |
| --- | --- | --- |
| C2 thresholds another four to five times as high | C2 fell from 3.4 to 1.0 s, and loading rose from 8.4 to 12.9 s | No |
| C1 thresholds two to five times as high; still less inlining | C1 fell by 1.9 and 0.5 s, and the stall did not | No |
| No flight recorder events in Netty, no `ldconfig` in JNA, no customized method handles | No change | No |
| The nodes' inlining limits in `bench` | Its compilers took 1.0 s during the first restart, against 2.6 and 3.1 s in other runs | Yes |
| A later first collection in `bench` | It still collected throughout the restart of `sessions-restart` | No |
| Keys, logging and calls after a restart in the class list | Not timed | Yes |

The shards of a node that led 15 to 20 of them committed one by one, up to 2.5 s after their elections. Each iteration of about 100 ms gave their stored tails 5 ms.
They now get half as long as they waited, up to 50 ms. In alternating restarts, the longest stall was 3.7, 3.8 and 4.1 s against 4.2, 4.3 and 4.3 s,
and the median shard's was 3.7, 3.7 and 3.8 s against 3.5, 3.6 and 3.9 s. Two of the old runs also had second elections.

On `c717e322`, which also sends short backlogs from segments, one run per row on another 8-core machine gave these stalls. **Four of seven exceed 5 s**, and the others have no margin.

| `trimmed-verdicts` | `wiped-disk` | `power-loss` | `keys-restart` | `old-disk` | `random --seed 9102` | `sessions-restart` |
| --- | --- | --- | --- | --- | --- | --- |
| 4.6 | 4.9 | 4.98 | 6.4 | 7.3 | 9.7 | 10.4 |

Earlier runs with the kept options gave 4.6 and 6.5 s for `keys-restart`, 6.6 s for `old-disk`, 11.3 s for the seed and 8.1 s for `sessions-restart`.
At peak with a million accounts, from second 20 to 50, the nodes took 5.2 cores with the new options and 4.9 with the old ones. p50 was 5.4 against 5.9 ms, and p99 19 against 20 ms, in one run each.

## What remains after it

These observations are of the earlier runs.

- `sessions-restart` stalled for 8.1 s. A node replayed 98 MB and had a tail of 86 MB, against 6 and 20 MB at peak, because snapshots fall behind an overload. `bench` took 13.6 of the first 37 processor seconds.
- In `old-disk`, the returning node was elected for 28 shards after 1.9 s, and served nearly all at once 1.8 s later. The last first commit took another 2.8 s. Neither wait is traced.
- With seed 9102, five nodes took 13.9 processor seconds to load only 6 MB of log each, after 7 s of downtime. The later run took 15.8, so a profile of that load is the next step. Page faults in memory that the host had reclaimed are a guess. Two lagging voters then fetched snapshots.

## Bounding the replay

[bounded-replay.patch](../experiments/bounded-replay.patch) counts unapplied entries toward the replay limit. Above that limit, it saves snapshots without spacing, and shrinks the budget of appends.
Each figure is one run of `2d5c0b66` on 8 cores, **while builds and tests loaded the other 24** (load average 39 to 125). The variants did not alternate.

| Variant | `sessions-restart`: longest stall, s | Its last load; last election, s | Its loader threads in the first 6 s, processor seconds | `random --seed 9102`: longest stall, s |
| --- | --- | --- | --- | --- |
| As before | 13.3, 13.3 | 6.2, 5.2; 7.6, 7.9 | 9.7, 4.9 | not run |
| C1 alone | 12.3, 12.0 | 6.8, 5.4; 8.2, 7.3 | 6.8, 7.3 | 8.3 |
| The patch | 10.8 | 4.7; 6.0 | 3.4 | 12.1 |
| The patch and C1 alone | 7.6 | 3.0; 4.8 | 2.1 | not run |

The checker reported only these stalls. With the patch and C1 alone, `peak` kept up at 24,974 transfers/s, with a p50 of 43 ms and a p99 of 127 ms; there is no baseline under the same load.
On an idle machine, `4e70c746` had stalled for 4.8, 5.4 and 5.4 s with that seed, and for at least 6.9, 6.1 and 5.6 s in `sessions-restart`.

**Neither change was kept** [at that time](bugs/restart-stall-on-eight-cores.md). No run met the limit, and these runs cannot show what either costs at peak. The combination is the one to repeat on an idle machine.
In its run, about 2.8 s passed between the last election and the end of the stall, and `bench` took 2.0 to 4.4 of the 8 cores during the restart. Deferring catch-up and rebalancing was not tried.

## Implementation in 0.5.0

A record or command counts as at least 128 bytes toward `snapshotIntervalBytes`. Snapshots come sooner, and without pauses between them, while the log that the node would
replay exceeds both four times that setting and 0.6 times the size of its snapshots. With fewer than six processors, both limits and the snapshot's size count in proportion.
