# Five nodes on few processors

## Problem

The goals are twice the model's p99 on 4 and on 8 cores, and for 400 shards twice the p50 of 40. **All three are missed.**

Figures are from `b9c29459` on one 8-core virtual machine, at 25,000 transfers/s with 1,000,000 accounts, for 12 s after 20 s.
Each row is one run. Processor time is in cores for all five nodes, from `schedstat`, over 6 s near the end. The model ran for 10 s after 10 s.

| cores | shards | p50 / p99 ms | credit p99 | loops | WAL | compilers | collectors | segments |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4 | the model | 0.85 / 1.6 | | 2.35 in all | | | | |
| 4 | 5 | 6.7 / 40 | 72 | 1.44 | 0.37 | 0.74 | 0.07 | 0.17 |
| 4 | 40 | 6.4 / 31 | 64 | 1.95 | 0.37 | 0.27 | 0.06 | 0.19 |
| 4 | 40 | 19 / 118 | 233 | 1.30 | 0.18 | 0.93 | 0.09 | 0.25 |
| 4 | 40, profiled | 3,381 / 8,913 | 10,355 | 0.88 | 0.08 | 0.94 | 0.13 | 0.24 |
| 8 | the model | 0.64 / 2.5 | | 3.19 in all | | | | |
| 8 | 5 | 1.1 / 5.6 | 9.8 | 2.69 | 0.77 | 0.16 | 0.05 | 0.13 |
| 8 | 40 | 1.6 / 7.7 | 15 | 3.29 | 0.75 | 0.14 | 0.05 | 0.19 |
| 8 | 400 | 4.2 / 31 | 59 | 4.11 | 0.50 | 0.12 | 0.32 | 0.26 |
| 8 | 400 | 14 / 57 | 111 | 4.26 | 0.33 | 0.22 | 0.45 | 0.29 |
| 8 | 400, profiled | 81 / 243 | 459 | 3.92 | 0.23 | 0.67 | 0.52 | 0.50 |

`bench` takes another 0.6 to 1.3 cores.

## The collapse on 4 cores

Every run on 4 cores starts with a backlog: p99 reaches 1.2 to 3 s within the first 5 s, also with five shards. The collapsed run never worked it
off, and had a p99 of 11 s long before the profiler was attached. Near its end, the compilers of the nodes and of `bench` still took 1.5 of the 4 cores.
The five loops got 0.88, and waited for a processor for 79% of the time. So the likely cause is that six JVMs compile under full load, and the
compilers and the uncompiled loops starve each other. Among the three runs with 40 shards, the best had a third of the others' compiler time. No run was made with
the compilers' work removed, so this is a correlation. The loops do batch by themselves: they were scheduled 1,300 times a second, against 9,200 in the best run.

## What 400 shards cost

Shares of one node's processor time, from async-profiler. No method of the product stands out.

| work | share | in the model |
| --- | --- | --- |
| apply and replies, of followers and leaders | 19% | one pass over a bundle, without entries, results, an outbox or hashes |
| Raft and proposals per entry, and decoding | 10% | one position per bundle |
| message delivery: routes, receipts and their timeouts | 10% | a copy into the next frame, without receipts |
| other periodic work; the largest item is the status, with 2% | 11% | none |
| the rest of the loop: calls, polls and sockets | 13% | partly |
| compilers | 11% | not profiled |
| collector | 10% | next to no allocation |
| segments and snapshots | 9% | none |
| WAL | 3% | the same |
| status replies for `bench` | 3% | none |

Retention visited every pair of every led shard once a second, in one tick, for 0.6%. It now does so only when a trim is due. That was not timed.

## Pacing proposals

[paced-proposals.patch](../experiments/paced-proposals.patch) lets a node propose only at multiples of an interval, so that nodes on one machine also share
fsyncs. It switches the interval every 2 s within one run. Cells are the medians of each second's p50 / p99 in ms.

| cores, shards, seconds per cell | none | 1 ms | 2 ms | 4 ms |
| --- | --- | --- | --- | --- |
| 4, 40, 7 | 9.6 / 26 | 11 / 26 | 9.8 / 24 | 8.6 / 21 |
| 8, 40, 4 | 2.6 / 14 | 2.8 / 7 | 3.0 / 8 | 4.2 / 8 |
| 8, 40, 15 | 3.1 / 11 | 3.2 / 9 | 3.2 / 8 | 4.4 / 8 |
| 8, 400, 6 | 20 / 78 | 15 / 51 | 18 / 61 | 15 / 38 |

Seconds within one cell differ by a factor of up to five. Pacing lowers p99 by about a quarter on 8 cores, and reaches no goal. It was not kept: it adds half
an interval to every commit, so it needs a measure of contention that turns it off on a large machine, which was not built.

## Wrong guess

Larger batches were expected to free the processors on 4 cores. They changed little there, where a commit already takes longer than any of the intervals.
