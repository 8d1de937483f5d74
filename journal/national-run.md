# The national workload at full size

## Question

[Short runs](regions-first-run.md) carried 300,000 keyed transfers/s on nine 8-core machines with 12 million accounts, and never showed an outage itself.
What limits `national` at its full size: 200 million accounts, eleven minutes with retention, a region cut off for five of them, and its return?
One machine has neither the processors nor the separate failures. Nine servers and three generators are the smallest cluster with that layout.

## Method

The code was f6c8633e with default settings, three nodes in one process on each machine, and a heap of 16 GiB: 40 shards of five replicas, three regions 20 ms apart, mutual TLS, and one 8-core generator in each region.
The machines were virtual (AMD EPYC), with 24 GB of free disk and an MTU of 60,000. Their network runs in tunnels on their own processors, and the host withheld up to 25% of one machine's time.
Funding took 287 s. The three servers of one region were cut off silently from second 212 to second 512; its generator stayed connected to the others. **This is one run.**

## Results

`bench merge` checked 209 million operations by the [sample check](../docs/bench.md#the-sample-check), with no violation and none unsettled. **The rate held, and the waits missed their goals.**

| | p50 ms | p99 ms | p99.9 ms | Maximum | Credit lag p99 | Refused by the client |
| --- | --- | --- | --- | --- | --- | --- |
| the goal | | 150 | 250 | 2,000 | 400 | 0 |
| **the whole run**, 299,656/s | 86 | 383 | 1,395 | 5,128 | 628 | 230,942 |
| three regions | 80 | 166 | 223 | 1,023 | 327 | 0 |
| the 10 s around the cut | 91 | 238 | 344 | 1,014 | 461 | 0 |
| two regions | 90 | 244 | 325 | 1,356 | 428 | 0 |
| the 34 s after the return | 113 | 458 | 668 | 3,848 | 701 | 158,084 |
| afterwards | 81 | 206 | 267 | 5,128 | 382 | 72,858 |

A phase's percentiles are the medians of its seconds' percentiles, so they hide its bad seconds. No shard's writes stopped for more than 809 ms.

The limit is two round trips, 40 ms, for the two thirds of the calls whose leader is in another region, and one for the rest: 33 ms on average.

| Stage | Limit | Mean ms | p99 ms |
| --- | --- | --- | --- |
| generator and client | 0 | 5.7 | 87 in the client |
| network between client and node | 13 | 28.1 | |
| admission queue | 0 | 6.3 | 123 |
| commit | 20 | 39.2 | 98 |
| confirmation | 0 | 23.2 | 78 |

The busiest loop computed for 71% of the time, sent for 12%, and waited for a processor for 13%. The machines were idle for over a quarter of theirs.
One server's process used 3.0 cores with a region down: 79% on its three event loops, 12% on the threads that write snapshots and keys, and 4% on the WAL.

## What follows

- **The loops are the limit, beside idle processors.** A node with a third of eight processors has no apply thread, so applying took 21% of the process's time on the loops, and sockets and TLS another 28%.
- **Snapshots and key files are two thirds of the disk writes**: 200 of 307 MB/s on one machine. A replica's snapshot has 42 MB.
- **The region's return was the worst phase.** Two of its three machines filled their disks while they caught up, and refused appends. Obsolete files also piled up on a busy machine that had not been away.
- **Leaders moved 392 times**, 259 of them because of a backlog, although all nodes were about equally busy. With a region down, nodes led between none and five shards.

## The second run

**Question.** Do I/O threads, keyed batches, paced entries and credits, the wider delegation, fewer snapshots and handovers, and a paced catch-up meet the waits at full size? What limits them next?
