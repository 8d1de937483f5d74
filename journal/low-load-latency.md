# Latency at low load

## Problem

At 2,000 to 20,000 calls/s, [reads and lookups took 1.7 to 3.7 times as long as in 0.5.0](paths-against-0.5.0.md#result). The medians of `production` and `peak` were [22% and 31% above 1e01aa45's](time-breakdown-0.6.0.md#the-last-series).

## Method

`62b2266b` with [low-load-variants.patch](../experiments/low-load-variants.patch), beside `b744f0d5`, on a virtual machine with 32 cores and five nodes. Variants alternated every 500 ms.
There were two series, and **the host disturbed both**. It withheld 156 to 605 s of processor time from each run of the first, in which the main job took three times as long. Only the flood of Resolves cites it.
From the second it withheld 61 s for the paths of 0.5.0, 185 s for those of 0.6.0, 5 s for `peak` and 43 s for `production`. So only variants of one run are comparable, and only large differences count.

## Where the time goes

**A node does not poll until five scans, one second apart, have found no contention.** Until then, a message wakes three threads of a node, where it woke one in 0.5.0.
`paths.sh` timed each fixed rate for 1.3 s, directly after saturating the nodes. In that phase, these many of the five nodes had reserved their processors, and so could poll:

| | Balances | Java lookups | Java Resolves | New Resolves | HTTP balances | HTTP postings | HTTP verdicts |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.5.0 | 0 | 5 | 5 | 4 | 0 | 3 | 2 |
| 0.6.0 | 2 | 1 | 4 | 3 | 0 | 0 | 3 |

So the lookups compared a polling 0.5.0 with a sleeping 0.6.0, whose saturation has three times the rate. `paths.sh` now also times each path in a second pass without a saturation.

The next table is from such a pass of 0.6.0. Cells are p50 in ms and the nodes' cores, from 0.7 s per variant.

| Variant | Java lookups | Java Resolves | HTTP postings | HTTP verdicts | Balances |
| --- | --- | --- | --- | --- | --- |
| unchanged | 1.55; 10 | 1.19; 9 | 1.90; 11 | 1.38; 9 | 0.43; 11 |
| no polling | 2.39; 4 | 1.83; 3 | 3.16; 5 | 1.69; 3 | 1.05; 6 |
| polling from half the rate on, for up to 1 ms | 1.30; 11 | 1.07; 10 | 1.87; 11 | 1.26; 10 | |
| r: the record without a round | 1.89; 8 | 1.58; 2 | 1.56; 10 | 0.97; 10 | |
| r, and m: the record from the log cache | 0.94; 9 | 1.06; 2 | 1.59; 10 | 1.23; 9 | |
| r and m, and polling from a quarter of the rate on | 0.97; 10 | 0.70; 9 | 1.22; 11 | 1.06; 11 | |
| r and m, and a stored verdict without a round | 1.14; 2 | 1.11; 2 | 1.65; 4 | 1.31; 2 | |
| all of them | 0.81; 9 | 0.75; 9 | 1.48; 11 | 1.20; 10 | |

Neither r nor m changes the path of an HTTP verdict, so its 0.97 to 1.38 ms shows the noise.

- **Kept: m.** 0.5.0 read a lookup's record from the log cache, and `ReadRecords` always woke the reader thread for a block. Both Java paths lost a third or more of their median with m. It was timed only on top of r, and without the limit of 16 KiB per entry that bounds the loop's time.
- **Not kept: reads without a round**, here and in [records-without-round.patch](../experiments/records-without-round.patch). With fewer messages the nodes stop polling, which costs what the round did. They would save most of the processor time, but a deposed leader could return a record or verdict that has since been trimmed, expired or lost.
- **Not kept: a lower threshold for polling.** Its gain is within the noise. By calculation, the heartbeats of about 20 peers would make an idle node poll.

## The main job

Each variant had seven to nine turns, after 14 s of warm-up. Cells are the median of the turns' p50 in ms, and its quartiles. **No variant gained.**

| Variant | `peak` | `production` |
| --- | --- | --- |
| unchanged | 1.16 (1.12 to 1.20) | 3.68 (3.56 to 4.46) |
| polling despite contention | 1.13 (1.10 to 1.16) | 3.86 (3.61 to 4.81) |
| 4 µs of `Thread.onSpinWait` between polls | 1.23 (1.20 to 1.26) | 3.78 (3.70 to 4.23) |
| six processors for the WAL writers, as in 1e01aa45, instead of four | 1.20 (1.10 to 1.27) | 3.84 (3.58 to 4.78) |
| the WAL writers on any processor | 1.25 (1.18 to 1.36) | |
| a WAL writer polls for 300 µs | 1.18 (1.18 to 1.49) | 3.65 (3.32 to 4.68) |
| no pacing of entries | 1.15 (1.06 to 1.39) | 3.71 (3.47 to 4.51) |
| [lazy flushes](../experiments/lazy-flushes.patch) of 250 µs | | 3.61 (3.28 to 4.40) |

That whole run of `peak` had 1.20 ms, where runs of 10 s after 10 s had 1.69. Its seconds had 2.3 to 2.9 ms from the fifth to the eighth, then 1.2 to 1.5, and 1.1 to 1.2 from the 27th on. So a short run may start to measure before the nodes poll, and ends before they are warm. 1e01aa45 did not run beside it.

## Beside a flood of old Resolves

`benchmarks/greedy-client/run resolves`, for 6 s. Cells are the small client's p50 / p99 in ms in each series. **The regression is real, and its cause was not found.**

| 0.5.0 | 0.6.0 | at most 3 unconsumed results of the reader instead of 16 | no I/O thread |
| --- | --- | --- | --- |
| 6.5 / 39; 4.9 / 24 | 12.2 / 69; 8.6 / 36 | 10.2 / 45; 9.1 / 41 | not run; 6.3 / 56 |

The guess was that a peer's message now waits in the loop's task queue behind the reader's results. The third column does not support it.

## What stands in the way

- **A node that does not poll pays two more wake-ups per message than 0.5.0**: for 5 s after contention, at under about 4,000 messages/s, and always on a machine with too few processors. `-Dfencelog.ioThreads=0` avoids them, and lowers the capacity.
  Moving sockets between the loop and the I/O threads by load would do both. It was not built.
- Polling after one quiet scan would shorten the first case. But threads that poll without reserved processors may themselves keep the scans from being quiet, and no run has tested that.
- A posting over HTTP takes two calls, because it now includes the record. One call would need a new wire version.
- `production` is limited by [the queues of its loops and I/O threads](packets-per-transfer.md#what-stands-in-the-way), which none of these parameters shortens.
