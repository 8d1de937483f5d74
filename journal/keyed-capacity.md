# The capacity with keys and with sessions

**Problem.** On 32 idle cores, p99 was 12 ms at 150,000 keyed transfers/s, and [78 to 552 ms at 300,000/s](time-breakdown-0.6.0.md) for no known reason. The goals are a p99 of 20 ms for 60 s at 500,000/s, and at 1,000,000/s with sessions.
**Both are missed, and the first limit is the one disk that five replicas share.**

`benchmarks/saturation.py` ran everything below on an otherwise idle virtual machine with 32 AMD EPYC cores, with a million accounts, `capacity-keys`' retention of 32 MiB per shard, and a warm-up of 13 to 24 s.
**Each row is one run**, and none in the tables had a violation. The heap was 3 GiB unless stated.

## Sustained, on the disk

Five nodes ran 740f64a7 for 60 s. No transfer was refused. Cells are p50; p99 in ms.

| | keys, 40 shards, default heap | keys, 5 shards | sessions, 5 shards |
| --- | --- | --- | --- |
| transfers/s | 150,000 | 200,000 | 350,000 |
| **the whole wait** | **8.2; 54** | **3.4; 26** | **4.7; 32** |
| generator | 0.06; 1.3 | 0.07; 1.0 | 0.06; 1.3 |
| client | 0.7; 4.3 | 0.4; 2.4 | 0.2; 5.5 |
| network, mean | 1.5 | 0.4 | 0.7 |
| admission queue | 0.02; 1.2 | 0.01; 0.3 | 0.01; 0.4 |
| proposal | 0.04; 3.6 | 0.01; 0.9 | 0.1; 1.4 |
| **replication, with the fsyncs** | **4.2; 29** | **1.8; 20** | **2.4; 26** |
| confirmation | 1.6; 6.7 | 0.6; 4.5 | 1.1; 5.8 |
| the median loop computes; sends; waits for input | 65%; 2%; 33% | 59%; 3%; 38% | 66%; 3%; 31% |
| an fsync is in progress | 93% | 94% | 94% |
| disk writes of the median second, MB/s | 566 | 681 | 775 |
| longest pause of a collector, ms | 4.6 | 5.2 | 6.3 |

An earlier build, 16e639e3, had 4.8; 26 ms for 45 s at 250,000 keyed transfers/s on 5 shards, while the disk wrote 913 MB/s. So **no measured rate kept p99 under 20 ms for 60 s**, and the tail hardly depends on the rate.

The run with 40 shards had a p50 of 4 to 5 ms and a p99 of about 10 for 30 s, and then 10 to 33 and about 32, with one stall of 330 ms. By calculation, its shards reached their retention at about that time, and 5 shards reach it in the warm-up.
So deleting segments is the likely cause of the slow fsyncs. No run without retention tested that. It would also explain why the earlier runs of 10 s varied: at 300,000/s they ended about where trims begin.

**The limit.** A keyed transfer takes 3,400 to 3,800 bytes of disk writes on five replicas, and one of a session 2,200, including `bench`'s history. The goals thus need 1.7 and 2.2 GB/s. This disk [writes 1.0 GB/s into new files](capacity.md), which allows about 290,000 and 450,000 transfers/s.
In the first series, on cd3b9e24, four of six keyed runs at 300,000/s and more fell below 250,000/s after 4 to 6 million transfers, while their loops waited for input for 23 to 38% of the time.

## Without the disk

The same load on 16e639e3, with the data directories in memory, shows what the processors allow. **These runs stored nothing durably**, and each step lasted 4 to 9 s. Cells are the median second's p50; p99 in ms.

| nodes; shards | 300,000/s | 400,000/s | 500,000/s | 600,000/s | 800,000/s | 1,000,000/s |
| --- | --- | --- | --- | --- | --- | --- |
| keys: 5; 40 | 19; 40 | 39; 80 | | | | |
| keys: 5; 10 | 6; 14 | 11; 31 | 25; 78 | | | |
| keys: 5; 5 | | 9; 27 | 15; 39 | 47; 96 | | |
| keys: 10; 10 | | 11; 24 | 15; 44 | | | |
| sessions: 5; 5 | | | | 6; 16 | 16; 40 | 31; 98, and rising |

**Few shards matter more than many nodes**, because each pair of shards batches its own credits. Ten nodes relieve the loops, which then compute for 57% of the time, but wait for a processor for 21%.

A profile at 400,000/s on 5 nodes and 10 shards, in µs per transfer over all nodes:

| threads | µs | of which |
| --- | --- | --- |
| event loops | 11.0 | the leader's apply 3.2; storing all replicas' results 1.0, and indexing them 0.7; starting calls 1.1; ticks 0.8; polling 0.8; proposals 0.6; encoding output 0.5 |
| apply threads | 9.8 | the four followers' apply |
| writers of keys and snapshots; of segments; of the WAL | 3.1; 1.9; 1.2 | with the copies into memory that stand for the disk |
| I/O threads | 18.4 | mostly polling; they work for about 5.4 |
| compilers; collectors | 3.1; 0.4 | |
| `bench` with its clients | 12.5 | |

The largest method is the SHA-256 of the payload, with 1.5 µs on five replicas. Without polling and compilers, that is about 45 µs, so 500,000/s keep 22 of the 32 processors busy.

## Wrong guesses

- **The collector.** Its pauses stayed under 8 ms, it took 0.1 to 0.4 cores, and a heap of 4 GiB had the same p50 as one of 1,200 MiB.
- **The admission budget.** Its queue had a p99 of at most 1.2 ms in the sustained runs. It grew only behind a slow disk or a saturated loop, or [beside a stalled shard](stalled-shards.md).
- **The client and the generator.** With keys, their stages stayed under 7 and 4 ms at p99 up to 600,000/s.
- **The bytes of an entry.** [A stronger compression](record-differences.md) saves 13% of them.

## What stands in the way

1. **The disk**: its bandwidth for the goals' rates, and its slow fsyncs for the p99 at any rate. The next run should compare 60 s with and without retention. If deletion is the cause, segments should reuse files as the WAL does, which this disk also writes twice as fast.
2. **Waiting for a processor.** From 400,000/s on, confirmation takes 4.6 to 6.5 ms at p50 instead of 1, although it needs no disk. The apply threads, which have no processors of their own, then spend 1.1 to 1.7 cores in run queues. A set for them is untested.
3. **The loops**, with 40 shards: they compute for 90% of the time at 300,000 to 400,000/s.
