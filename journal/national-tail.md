# What sets the tail of the national workload

## Question

[Three full runs](national-run.md) missed their waits, and none measured its machines beside the nodes. Which share of the slow seconds comes from the host, the disks, the network and the product?
Does a limited disk under a bare majority reproduce the third run's collapse? And what is the median at 25,000/s with the callers in the preferred region?
One machine has neither the processors for 300,000 transfers/s in three regions nor disks that fail separately. Nine servers and three generators are the smallest cluster with that layout.

## Method

The code was cd3b9e24 with two nodes per machine, in the layout of the full runs and with their 200 million accounts, for 420 s. One region was cut off from second 147. Each machine recorded its processor and disk counters, its slowest fsync and its latest wake-up in every second.
The host withheld 47% of one surviving server's time, and up to 15% of the others'. **This is one run.** Percentiles are those of the median second.

| Phase | p50 ms | p99 ms | p99.9 ms | Longest wait |
| --- | --- | --- | --- | --- |
| three regions | 59 | 111 | 139 | 591 |
| two regions | 58 | 133 | 161 | 529 |
| one disk limited to 120 MiB/s for 40 s | 74 | 251 | 278 | 655 |
| the 53 s after another was limited to 50 MiB/s for 30 s | 76 | 21,037 | 28,525 | 57,770 |

## Findings

- **The steady tail differs by leader.** With two regions, the leaders of two machines executed a call within 70 to 100 ms at p99, and those of three others within 150 to 200. The likely reason is that their majorities needed the starved machine; that was not traced per shard.
- **A machine writes 165 MB/s**: a steady 100 for the WAL, segments and keys, and bursts of snapshots (59 MB each) and key merges (65 to 80 MB).
- **A limited disk reproduces the collapse.** At 50 MiB/s an fsync took 400 to 580 ms. The leaders of twelve shards stepped down twice, and one shard acknowledged nothing for 6.1 s, which breaks the promise of 5 s.
  The clients refused nothing. After the limit was lifted, the backlog lasted 30 s, during which the same six shards changed their leaders every 2 to 4 s.
- **Packets cost more than the product.** A server's process used 1.8 cores, and its kernel and tunnels 2.2.

With `preferredLeaderZone` and one generator in that region, 25,000 transfers/s had a p50 of 31.1 ms and a p99 of 55, in one run of 55 s: 4.0 ms between client and node, 1.9 until the proposal, 23.0 of replication and 3.1 of confirmation.

## With paced writes and earlier refusal

**Question.** Do [paced background writes](slow-disks.md), the rules for a needed disk, fewer packets and the client's earlier refusal shorten the steady tail, and end the collapse under the same limits?
