# 0.6.0 against 0.5.0 and the first version

0.6.0 is 59113b56, 0.5.0 is b744f0d5, and the first version is 0ad9539. 1e01aa45 is the release before 0.5.0, which confirmed no results.
They ran on an otherwise idle virtual machine with 32 AMD EPYC cores and Java 17, each with its own `bench` and default settings, on a new cluster of five nodes and 40 shards.
Waits are in ms. Steal is the processor time in seconds that the host withheld from a run. No run was discarded, and none gave a wrong answer.

## The main job

Each of three rounds ran the rows below from top to bottom, with 12 million accounts and a warm-up of 20 s. `production` and [the model](../benchmarks/model/README.md) were timed for the workload's full 60 s, and `peak` for 20 s.
The model's load is the same for both rows. 0ad9539 has no keys or TLS, so it cannot run `production`, and it delivers no credits. No release had an election or a violation.

```sh
benchmarks/targets.py production -s new=. -s NAME=DIRECTORY -s model --rounds 1 --results FILE
benchmarks/targets.py peak -s new=. -s NAME=DIRECTORY --override '{"durationSeconds":40}' --rounds 1 --results FILE
benchmarks/time-breakdown.py FILE
```

| row | system | p50 | p99 | p99.9 | maximum | credit p99 | server cores | steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `production` | **0.6.0** | 32, 2.52, 2.96 | 87, 6.3, 7.1 | 118, 9.8, 12 | 168, 23, 28 | 154, 12, 14 | 8.5, 17.2, 17.2 | **841**, 0.7, 12 |
| | 0.5.0 | 29, 10.4, 9.8 | 70, 30, 28 | 93, 45, 44 | 135, 74, 66 | 107, 47, 43 | 6.6, 6.9, 6.9 | **414**, 0.5, 0.4 |
| | 1e01aa45 | 5.5, 2.68, 2.35 | 17, 7.3, 6.6 | 25, 12, 12 | 42, 27, 20 | 31, 14, 13 | 7.1, 7.4, 7.3 | **157**, 0.6, 0.9 |
| | model | 0.97, 0.81, 0.85 | 1.4, 1.2, 1.2 | 1.9, 1.6, 1.5 | 5.5, 5.2, 5.0 | | 4.1, 4.0, 4.0 | 7.5, 0.3, 0.5 |
| `peak` | **0.6.0** | 1.48, 1.37, 1.09 | 3.9, 3.8, 3.2 | 6.7, 6.2, 6.2 | 12, 14, 10 | 7.9, 7.8, 5.8 | 12.0, 12.0, 11.9 | 2.0, 0.7, 0.6 |
| | 0.5.0 | 1.63, 1.41, 1.35 | 3.5, 3.1, 3.1 | 6.4, 6.8, 6.9 | 14, 15, 13 | 6.9, 6.5, 6.6 | 6.8, 6.8, 6.8 | 0.6, 1.5, 0.3 |
| | 1e01aa45 | 0.90, 0.87, 0.98 | 2.0, 1.8, 2.1 | 6.9, 2.6, 3.9 | 14, 8.8, 9.5 | 4.0, 3.6, 4.1 | 7.2, 7.2, 7.3 | 0.3, 0.2, 0.4 |
| | 0ad9539 | 1.03, 1.11, 1.11 | 2.3, 2.4, 3.1 | 5.3, 5.7, 9.5 | 14, 23, 29 | | 5.9, 6.0, 6.0 | 0.3, 0.5, 0.5 |

By the medians of all three runs:

- **`production` takes 28% of 0.5.0's p50 and a quarter of its p99.9, on 2.5 times the processor time.** It is about level with 1e01aa45.
- **`peak` is level with 0.5.0**, on 1.8 times the processor time. Its p50 is 3% lower and its p99 21% higher, and the ranges of p50, p99 and p99.9 overlap.
- **`peak` is slower than in the first version**: by 23% at p50, 57% at p99 and 10% at p99.9, on twice the cores. 0.6.0 also delivers each credit and confirms each result. Its p50 is 52% above 1e01aa45's.

The host disturbed the first round of `production`, less for each later system, so that round compares nothing. It shows what a host costs that withholds about a fifth of the processors: the nodes' use of processors halves, as it does without polling, and replication and confirmation take about ten times as long.

[The development builds' runs](time-breakdown-0.6.0.md#the-last-series) had twice this p99.9 in `peak`. That is no gain of the code: they were timed after 10 s, [before the nodes are warm](low-load-latency.md#the-main-job), and the other releases improved too.

## Where the time goes

The runs of 0.6.0 above. Cells are p50; p99 in ms, or the mean of a remainder. [An earlier entry](time-breakdown.md) says how the stages are measured.
The limit is the model's wait for the same five fsyncs and two hops, without keys, TLS, reads, forwarding or confirmation.

| | `production`, round 1 | round 2 | round 3 | `peak`, round 1 | round 2 | round 3 |
| --- | --- | --- | --- | --- | --- | --- |
| **the limit** | 0.97; 1.4 | 0.81; 1.2 | 0.85; 1.2 | 0.97; 1.4 | 0.81; 1.2 | 0.85; 1.2 |
| **the whole wait** | **32; 87** | **2.5; 6.3** | **3.0; 7.1** | **1.5; 3.9** | **1.4; 3.8** | **1.1; 3.2** |
| generator | 0.19; 4.3 | 0.07; 0.23 | 0.07; 0.35 | 0.08; 0.33 | 0.08; 0.23 | 0.07; 0.17 |
| client | 2.4; 12 | 0.06; 0.26 | 0.07; 0.39 | 0.06; 0.65 | 0.05; 1.1 | 0.04; 1.3 |
| network | 6.3 | 0.36 | 0.41 | 0.22 | 0.22 | 0.18 |
| queue | 0.09; 4.9 | 0.01; 0.26 | 0.01; 0.33 | 0.01; 0.09 | 0.01; 0.08 | 0.01; 0.06 |
| forwarding | 6.3 | 0.42 | 0.47 | 0 | 0 | 0 |
| proposal | 0.10; 3.6 | 0.01; 0.14 | 0.01; 0.18 | 0.01; 0.09 | 0.01; 0.06 | 0.01; 0.04 |
| **replication** | 12; 39 | **1.2; 2.8** | **1.3; 3.0** | **0.97; 2.5** | **0.90; 2.2** | **0.71; 1.6** |
| confirmation | 4.6; 23 | 0.39; 2.0 | 0.62; 2.5 | 0.14; 0.95 | 0.13; 0.89 | 0.09; 0.64 |
| the median loop computes; sends | 54%; 5% | 73%; 6% | 74%; 6% | 57%; 4% | 59%; 4% | 54%; 5% |
| waits for a processor; for input | 0%; 41% | 0%; 21% | 0%; 20% | 0%; 39% | 0%; 37% | 0%; 41% |
| I/O threads work, in cores | 0.54 | 1.2 | 1.2 | 0.61 | 0.60 | 0.58 |
| an fsync is in progress | 71% | 93% | 93% | 94% | 93% | 93% |
| p99 of the worst shard | 92 | 6.8 | 7.4 | 4.1 | 4.0 | 3.3 |

**Why the last were last.** No node or shard was: the busiest loop computed at most 4 points more than the median one, and the worst shard's p99 was at most 7% above the overall one.
The slowest transfers spent longer in replication and confirmation, whose p99 are 2.3 and 4 to 7 times their p50 in the quiet runs. In `peak`, the client adds about 1 ms at p99.

## A restart of all nodes on 8 cores

The releases alternated three times on the same machine, at the workloads' full size. `sessions-restart` had processors 0-7 while `keys-restart` had 16-23. Steal was under 0.2 s.

| | `sessions-restart`, 0.6.0 | 0.5.0 | `keys-restart`, 0.6.0 | 0.5.0 |
| --- | --- | --- | --- | --- |
| longest stall, s | 4.14, 4.20, 3.84 | **5.31**, 4.73, 4.28 | 3.87, 3.83, 4.18 | 4.00, 3.49, 3.67 |
| longest wait, s | 21, 19, 20 | 35, 33, 32 | 14, 13, 12 | 37, 39, 36 |
| thousand commits per second | 67, 82, 72 | 52, 58, 55 | 46, 52, 46 | 28, 29, 34 |

All six runs of 0.6.0 kept the limit of 5 s, and the checker failed the one of 0.5.0 in bold. So [the regression](restart-regression.md) is gone from these rows. The shorter waits are partly because 0.6.0's client [refuses an overload](client-overload.md).

## What was to stay as it is

A path that is over 25% worse than in 0.5.0 counts as a regression, and is in bold. Each row is one run of each release, one after the other, of 62b2266b unless stated.

| path and command | measure | 0.5.0 | 0.6.0 |
| --- | --- | --- | --- |
| `other-paths.py`: peak | the writes' p99; p99.9 | 3.3; 7.0 | **4.4**; 7.6; the three pairs above differ by 21% |
| 25,000 reads/s | p50; p99 | 1.1; 4.4 | 0.69; 2.6 |
| ten subscribers | p50; p99 of the lag | 4.0; 8.8 | 3.5; 7.3 |
| 1,000,000 reads/s offered | reads/s; the writes' p99 | 354,000; 755 | all; 290 |
| 1,000,000 Resolves/s offered | Resolves/s; the writes' p99 | 694,000; 49 | 526,000; **361** |
| `greedy-client/run`, for 6 s: alone | the small client's p50; p99 | 2.6; 8.7 | 2.7; 9.7 |
| beside old Resolves | | 3.9; 15 | **7.2; 27** |
| beside reads of the log | | 3.6; 14 | 4.2; 16 |
| beside polls | | 4.1; 16 | 3.7; 16 |
| beside large records, on a slow disk | | 26; 76 | 30; **97** |
| `targets.py 8-cores --short` | p50; p99; p99.9 | 36; 121; 144 | 34; 114; 158 |
| all of those | elections | 0 | 0 |
| `idle.sh`, 8 to 16 s after the start | percent of a core per node | 22 | **31** |
| both clusters side by side on a busy machine, 120 to 150 s after the start | the same | 6.2 | 7.2 |

The host withheld 169 s from 0.6.0's `other-paths.py` and 3 s from 0.5.0's, and under 14 s from the other runs. In the side-by-side run, the compilers took half of an idle node's time for 90 s in both releases.
**The wait beside a flood of old Resolves is a regression**, which [two more series](low-load-latency.md#beside-a-flood-of-old-resolves) confirmed without finding its cause.

The next rows are of 59113b56, on another machine of the same kind, again one run each. The host withheld 21 s from the two backups, 39 s from the paths, and about 95 s from each run of 200 processes.

| path and command | measure | 0.5.0 | 0.6.0 |
| --- | --- | --- | --- |
| `backup-at-peak.sh`, cut to one run timed for 8 s | the writes' p50; p99 during a backup | 3.1; 15 | 3.0; 13 |
| 12.8 million records, nearly all the accounts' deposits | seconds to back up; to restore | 2.7; 4.9 | 3.2; 5.9 |
| | restored MB | 524 | **686** |
| `paths.sh`, 1.3 s per phase: a hot payer | thousands/s; p50 just after that; p50 in a steady state | 99; 2.0; 1.5 | 148; 2.3; 1.4 |
| balances | | 399; 0.49; 0.57 | 947; **0.88**; 0.39 |
| Java lookups | | 39; 1.2; 1.2 | 87; **2.0**; 0.96 |
| HTTP transfers | | 26; 2.3; 1.8 | 26; **3.3**; 1.7 |
| HTTP lookups of postings | | 77; 0.86; 0.85 | 62; **2.7**; **1.3** |
| `targets.py 200-processes --short`, 10 s after 20 s | p50; p99.9 | 310; 1,029 | **939; 2,779** |
| | elections | 11 | **31** |

In a steady state, only the median of the HTTP lookup, which now returns the record, is longer than in 0.5.0. Its p99 and that of balances are also longer: 6.4 against 3.3 ms, and 4.6 against 3.1. After a saturation, [the nodes do not poll](low-load-latency.md#what-stands-in-the-way) for 5 s.
[Three earlier runs](paths-against-0.5.0.md#result) had HTTP transfers at 62,000 to 75,000/s in both releases, later in the script.

**200 processes are a regression, and it is not traced.** Both releases are far from [the 30 ms of 0.3.0](scale.md), and the run of 0.6.0 failed: its client refused transfers, and two nodes left status unanswered for 1.02 and 1.25 s.
With 200 shards instead of 40 and a warm-up of 10 s, both releases failed. 0.5.0 stalled two shards for 5.1 s and answered status late 38 times, with 152 s of steal. 62b2266b had six stalls, of which the two printed lasted 5.6 s.

The peers were not run again for this release, nor were the replay of the log and old Resolves beside peak writes.

## The goals

Figures without a link are from above. The others are mostly single runs of development builds, whose entries have the commits. [The national workload](national-run.md#the-releases-run) has its own entry.

### The cost of a transfer

| goal | 0.5.0 | reached | what stands in the way |
| --- | --- | --- | --- |
| `production`: p50 2.5 times the model's, and p99.9 4 times | 12; 29 | **3.5; 7.3** | Four round trips where the model has two. Replication alone takes 1.5 times the model's wait, and the goal leaves 2.1 ms. Each hop [waits in the queues](packets-per-transfer.md#what-stands-in-the-way) of a loop that is 80% busy and of the peers' I/O thread; [no variant](low-load-latency.md#the-main-job) of polling or pacing gained |
| `peak`: 1.5 and 2 times | 1.7; 4.3 | **1.6; 3.9** | Replication alone takes the model's wait at p50, and nearly twice the model's at p99. Confirmation and the client add up to 1 ms each at p99 |
| `production` on five 4-core machines: p50 3 times, and twice with leader routing | 9.5 | **4.1**; leader routing was not run | [Each of the four round trips takes 3 to 7 ms](packets-per-transfer.md#on-five-4-core-machines), with as much time in the kernel as in the product |
| 500,000 keyed transfers/s with a p99 of 20 ms for 60 s | under 150,000 | **a p99 of 30 ms at 200,000/s**, in one run of 59113b56 on five shards. Replication took 25 of those ms, while the loops waited for input for 37% of the time | [Five replicas share one disk](keyed-capacity.md#what-stands-in-the-way) of 1.0 GB/s, and the goal needs 1.7. Without a disk, p99 was 39 ms at 500,000/s |
| 1,000,000/s with sessions | under 400,000 | **32 ms at 350,000/s** | The same disk, where the goal needs 2.2 GB/s. Without it, 600,000/s had 16 ms |
| 3,000 bytes allocated per keyed transfer | 19,600 | **5,400 to 6,500** | [The log caches and the copies out of socket buffers](keyed-allocation.md#what-remains) take 2,600. Removing them was not tried, since the collector takes 1% of the processor time |

### The tail

| goal | reached | what stands in the way |
| --- | --- | --- |
| with one node at half speed, twice the control's p99 within 3 s | **not throughout:** [60 to 84 ms in the fourth second](slow-machine-scenario.md), against 37 to 88 before, but later seconds reached 650 | [A slow node still forwards, and one step can overload its target](leaders-follow-backlog.md#what-remains). The later peaks are not traced. On 59113b56, the trial script passed three times in each mode, with 42 to 54 ms |
| a healthy cluster moves no leader in ten minutes | **[7 transfers](leaders-follow-backlog.md#what-remains)** and no election | Not separated from the other clusters on that disk |
| at twice the capacity, 90% of it, and normal waits 1 s later | [92% in the median run, 68% in the worst; **1 to 3 s**](client-overload.md#measurements) | An overload differs from a burst only after 2 s, whose backlog is served first, and a node's window holds about half a second |
| after a restart of all nodes, a first commit in 2.5 s, and never over 5 s | **3.8 to 4.2 s** on 8 cores. **Over 5 s** in [one of six runs of random faults](restart-regression.md#results), and [on nine machines](national-run.md#a-kill-and-a-restart-at-two-thirds-of-the-rate) with 111 million accounts each | [Cold code](restart-regression.md#what-stands-in-the-way): the last election ends after 3 s. Large states are loaded, not mapped |
| no shard's backlog lasts twice the median's | met: [13.5 s against 10.3](restart-budget.md#other-rows-at-full-size) | |
| that restart in 3 s with 200 million accounts on a node | **no result**: the only run [timed out](restart-budget.md#other-rows-at-full-size) | [120 million take 1.6 s or more to load](restart.md), which suggests 3.5 s in all |
| a longest wait of 50 ms at `fleet-kill` | **156 ms** | [A killed process's sockets close after 33 to 58 ms](failover.md#options), and the first failure runs code that the compiler had left out |
| the return of a killed node at 200,000 keyed transfers/s delays no transfer for seconds | **waits of 3.8 s** on 59113b56 | [One peer gets the leaders of two others](bugs/returning-node-concentrates-leaders.md) |
| 2,000 shards: twice the p50 of 40, and 100 MiB of heap when empty | **p50 218 ms**; 66 MiB. The one run of 59113b56 had no result within its timeout of 100 s | [Nearly every transfer has an entry of its own](idle-shards.md#2000-busy-shards), which saturates the loops. Only fewer Raft groups than shards would change that |

### Age

| goal | reached | what stands in the way |
| --- | --- | --- |
| a constant heap of the key index | met: [45 MB with 525 million keys](key-filters.md#the-releases-code-with-500-million-keys) | |
| 1.1 device reads per new key | met: 1.0 in the same run | |
| 90% of an empty node's capacity with 500 million keys | **85%** | [The read of a cached page](key-filters.md#what-stands-in-the-way) for each new key |
| a constant local disk, with an archive and a key retention | met in [soaks of 12 to 30 minutes](old-archives.md#soaks) at 2,000 to 3,500/s, with 241 to 392 MiB | |
| the time to replace a node is independent of the archived history | [shown only in the simulator](old-archives.md#soaks): under twice the bytes after ten times the history | No real node was replaced after a long history |
| the newest archived record is at most 5 s old at 150,000/s | met: [3.3 s](../docs/archive.md) | |
