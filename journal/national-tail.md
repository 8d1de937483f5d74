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

The same limits ran on be0355e4, on the machines of [the fourth full run](national-run.md#the-fourth-run) and after it, again once. From about second 320 on, the host withheld half of one generator's time.

| Phase, as the median second's p99 in ms | cd3b9e24 | be0355e4 |
| --- | --- | --- |
| three regions | 111 | 75 |
| two regions | 133 | 85 |
| one disk at 120 MiB/s | 251 | 199 |
| the 53 or 59 s after the limit of 50 MiB/s | 21,037 | 162 after the first 5 s |

| The whole run | cd3b9e24 | be0355e4 |
| --- | --- | --- |
| longest stall of a shard, ms | 6,086 | 531 |
| transfers that waited over 2 s | 3,164,219 | 181,899 |
| transfers that the clients refused | 0 | 1,926,204 |
| longest wait, s | 58 | 27 |
| seconds from the end of the limit until the backlog had gone | about 30 | 7 |
| failed balance reads | 191,925 | 99,581 |

**The collapse is gone, and a disk that cannot take the rate still costs transfers.** No leader stepped down after the cut, and the check found no violation. The WAL and the segments alone need 100 MB/s, so the shards of that machine had to refuse a part.
Some accepted transfers still waited for nearly the whole limit. The two columns are of different machines.

That wait is not traced, but the code suggests its cause. The client accepts every transfer of the first seconds, before an overload differs from a failover, and a shard at a fraction of its rate cannot commit them all within the deadline of 10 s.
`bench` then repeats each through a second transport, which has its own backlog and limit, and every 100 ms after a refusal. So the oldest transfers compete with new ones for the same disk. No small change bounds that:
a node cannot tell a repetition from a new key before its lookup, and an earlier limit would refuse the backlog of [every restart](stalled-shards.md#the-client-held-the-backlog).

## Other loads on those machines

Each row is one run of be0355e4 with three regions up, and none had a violation or a refusal. The last two were shortened to 60 timed seconds, and the host withheld 29 and 44% of one generator's time in them.

| Load | p50 ms | p99 | p99.9 | Maximum | Credit lag p99 |
| --- | --- | --- | --- | --- | --- |
| 25,000/s from the preferred region | 27.7 | 37 | 44 | 66 | 86 |
| `national-hot-payer`: 100,000 of 300,000/s debit one account | 62 | 178 | 230 | 357 | 390 |
| `national-hot-payee`: as many credit one | 59 | 279 | 698 | 1,417 | 452 |

The preferred region's median was 31.1 ms before. Its wait for a proposal fell from 1.9 to 1.0 ms, as [the shorter interval for small entries](paced-entries.md#small-entries) predicted.
The hot payer's loop computed for 78% of the time. In the last run, two machines of different regions were cut off for the last 8 s, and writes stopped for at most 850 ms. Its median second had a p99 of 159 ms before that.
