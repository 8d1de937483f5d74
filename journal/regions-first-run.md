# Nine machines in three regions

## Question

On nine 8-core machines in three regions 20 ms apart, 0.5.0 had a p99 of 3.3 s at 100,000 keyed transfers/s, because shards starved. One machine cannot show whether
[budgets](budget-follows-throughput.md) and [handovers](leaders-follow-backlog.md) have ended that: its nodes share their processors, and none has a slow machine of its own.
Does a shard still starve there, and what limits the rate next, with one node on each machine and with three? Nine servers and three generators are the smallest cluster with that layout.

## Method

The code was bd3790bb with default settings and a heap of 12 GiB per machine: 40 shards of five replicas, one zone per region, mutual TLS, and one 8-core generator in each region.
The network's MTU was 60,000, which costs less per byte than an ordinary one. The workload had random keys, 1% duplicates, 10% balance reads and 12 million accounts, without retention.
Each run lasted 55 s: a ramp of 14 s, warm-up until 25 s, and 30 s of measurement. `bench merge` found no violation of `--sample-check`, which reads no log.
**Each row is one run**, in this order, and 0.5.0 did not run beside them. Its figure above comes from an earlier run with 3 million accounts.

## Results

| Nodes per machine | Regions up | Transfers/s | p50 ms | p99 ms | p99.9 ms | Worst shard's p99 | Credit lag p99 | Reads p99 | Refused by the client | Busiest server's CPU at the end |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 3 | 99,927 | 61 | 124 | 168 | 177 | 252 | 189 | 0 | 60% |
| 1 | 3 | 200,512 | 83; 92 | 247; 224 | 622; 368 | 692; 367 | | | 97,029 | 52% |
| 3, just started | 3 | 200,069 | 82 | 243 | 932 | 1,106 | 513 | 281 | 0 | |
| 3 | 3 | 299,939 | 87 | 203 | 329 | 317 | 428 | 257 | 0 | 83% |
| 3 | 2 | 299,296 | 117 | 675 | 989 | 1,065 | 1,852 | 2,488 | 334 | 79% |

The second row was meant to offer 300,000/s, but one generator missed its start time. It lists the other two separately, and their check is incomplete.
The region of the last row was killed 40 s before its run, so the outage itself was not measured. No transfer of any run waited for 2 s.

| Mean ms | Row 1 | Row 4 | Row 5 |
| --- | --- | --- | --- |
| generator and client | 0.7 | 2.4 | 9.4 |
| network between client and node | 19.9 | 28.5 | 35.8 |
| admission queue | 0.7 | 2.1 | 10.6 |
| commit | 26.8 | 34.5 | 64.2 |
| confirmation | 14.4 | 24.3 | 40.7 |

## What follows

- No shard starved. In every run the worst shard's p99 stayed under five times that of all shards.
- One node per machine is limited by its event loop: at 200,000/s the busiest loop was occupied all the time, while half of the machine was idle. Three nodes per machine carry 300,000/s.
- Two regions carry that rate too, but with queues: the busiest loop computed or sent for 87% of the time, and waited for a processor for 10%. Less work per transfer comes first.
- The confirmation adds 14 to 41 ms after the commit. With the client's network time, that is more than the commit itself, so leaders in the callers' region come next.
- **Ten balance reads timed out after 10 s in the last run**. The first error of two generators named shard 39 and an expiry in `ReadQueue`, which pauses a shard's queries after one that took 2 ms on the wall clock,
  and while the window for query votes is full. A loop that waits for a processor may make a small query look slow. Neither cause was confirmed then; [it was the window](bugs/hot-balance-reads-fill-their-window.md).
