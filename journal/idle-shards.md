# The cost of many shards

## Problem

With 400 shards at 25,000 transfers/s on 8 cores, 0.4.0 had a p50 of 270 to 530 ms. The goal is twice the p50 of 40 shards. **It is missed.**

A profile of one loop at `660e68f`, with bundles and the optimizing compiler:

| Work | Share | Change |
| --- | --- | --- |
| followers' apply | 24% | none |
| leaders' apply and replies | 10% | none |
| status | 5.8% | every 200 ms instead of 50, from 200 replicas on |
| ticks of replicas, without the flushes that they cause | 5.0% | a steady follower every 100 ms; a heartbeat no longer flushes it |
| eviction | 4.6% | in [steps](bundles.md) |
| ticks of storage | 4.5% | none here |
| ticks of delivery | 4.4% | only routes that await a receipt, every 50 ms unless they probe |

A follower's only short timeout is its leader's failure, which is detected per peer. So a failed peer ticks all replicas at once, and failover takes no longer.
A shard whose own heartbeats stop while its leader's node still sends is noticed up to 100 ms later. Leaders are still visited at every tick, for their
retries, commit notices and subscribers.

Nearly every credit had its own acknowledgement of 45 bytes. It is now a row of 18 bytes in one command per source, with the same hash check. Applying
the rows takes 1.5% of the loop; the cost before was not measured.

## Measurements

Four clusters of `d4f02b1` ran at once on one disk, each with `bench` on 8 cores, for 8 s after 20 s. The [variants](../experiments/apply-variants.patch) ran once each,
so differences under 25% are noise.

| | p50 | p99 | credit lag p99 |
| --- | --- | --- | --- |
| 40 shards | 6.4 | 22 | 36 |
| **400 shards** | 42 | 127 | 250 |
| 400 shards, every replica at every tick | 50 | 142 | 253 |
| 400 shards, a follower applies 8 entries at once or at its tick | 38 | 167 | 316 |

## Wrong guesses

- These shards are not idle. Each gets about 125 records a second, nearly all in entries of their own. Periodic work was 28% of the loop, and the rest is
  paid per entry, presumably in cache misses. With 40 shards, a busier loop puts more records into an entry; with 400, that starts only at far longer iterations.
- Sharing those misses among 8 entries was expected to help. It showed no gain, and was not kept.

## Idle leaders

One idle node with 2,000 shards used half of its event loop: 38% of that for the ticks of leaders, 8% for the flushes that those request, 18% for status and 12% for measuring the state's size.
A leader that has had no input for 100 ms now joins the rotation of steady replicas, and its next input ends that. Its timeouts can then be 100 ms late, so this applies only while a tick would visit over 64 replicas.

The loop's time fell from 511 to 400 ms per second, in one run of both versions side by side on a busy machine. A first version gained nothing, because the listener of message delivery kept every leader in the queue.

## 2,000 busy shards

The goal is twice the p50 of 40 shards at 10,000 keyed transfers/s on three nodes, and 100 MiB of heap when empty. **The heap is met, with 66 MiB, and the p50 is missed.**
Each figure is one run on 14 processors of a busy machine, with a profiler in one node and a heap of 2 GiB.

| Code | Empty heap, MiB | Committed/s | p50 ms | p99 ms |
| --- | --- | --- | --- | --- |
| before | 670 | 8,553 | 970 | 7,426 |
| with the changes below, I/O threads and keyed batches | 632 | 9,440 | 235 | 1,699 |
| also with tables that take memory from their first write | 66 | 9,293 | 246 | 1,978 |

**Wrong guess: visiting only the replicas that have changed.** At this rate, every replica has an input in every interval of status. So the intervals grow instead, from 400 replicas on (`ReplicaSet.getSweepFactor`).

| Work | Share of the saturated loop before; after | Change at 2,000 replicas |
| --- | --- | --- |
| status | 9.9%; 2.6% | every second instead of every 200 ms |
| the state's size | 4.4%; under 1.2% | every 625 ms instead of 25, while the node is below half of its limit |
| ticks of replicas and of their deliveries | 14.1%; 10.6% | a steady follower every 500 ms. A leader without waiting requests left the queue at once in these runs; it now stays for 30 ms, to send its commit notice on time |
| returns and handovers of leaders | 3.9%; under 1.2% | no search over all shards for each shard |

What stands in the way: the loops are still saturated, at about 300 µs per transfer on all three together. Two thirds of that are paid per entry, in a flat profile, and nearly every transfer and every credit has an entry of its own.
Each shard also logs a hash check and its receipts every second. The planning of key merges takes 5%, and the scheduler of snapshots, the reports of hashes and the commit marks 6%. `bench` adds up to 8,000 queries a second for its counters.
About every ten seconds, p50 rises to 1 s, which is not traced. Even at 2,000 transfers/s, p50 was 25 to 34 ms.

### A second profile

On cd3b9e24, with a profiler on 14 processors of a busy machine, the loops were saturated, and 710 shards stalled for over 5 s. Shares are of the loops' time.

| Work | Share | Change from 400 replicas on |
| --- | --- | --- |
| per entry: flushes, messages and apply | 62% | a hash check, which is an entry, comes every 5 s instead of every second at 2,000 replicas |
| ticks of replicas | 9% | a queued replica gets every fifth tick |
| planning of key merges and filters | 6% | skips intervals; the search after each filter job remains |
| the totals that `bench` queries every 10 s, with 2,000 pairs in each answer | 5% | none. This is the rise of p50 every ten seconds |
| status; ticks of delivery; reports of hashes | 3%; 2%; 2% | reports every 750 ms instead of 250 |

With those changes, one such run had no violation, and a p50 of 218 ms at 10,000/s and of 8 to 13 ms at 2,000/s. **The goal is still missed.**
The profile per entry is flat, and its top frames are first accesses to a replica's objects. Longer intervals of acknowledgements were rejected, because a backlog is spilled after 2 s.
Only fewer Raft groups than shards would remove the entry per transfer.
