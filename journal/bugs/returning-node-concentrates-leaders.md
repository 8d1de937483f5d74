# After a node's return, one peer led 33 of 41 shards

In `busy-kill`, five nodes on one machine take 200,000 keyed transfers/s, and one is killed for 5 s. Transfers waited for up to 5.8 s [after its return](../restart-budget.md#other-rows-at-full-size). **This is not fixed.**

Each row is one run, whose nodes' metrics and threads were sampled every second. The last two are of 59113b56 on an otherwise idle virtual machine with 32 cores.

| Run | Longest wait, ms | Refused | Seconds that the processors waited for the host |
| --- | --- | --- | --- |
| 62b2266b at 60,000/s on 8 processors, with a kill of 14 s | p99 of at most 353 after the return | | |
| All nodes on one disk | 3,803 | 292,438 | 70 |
| Their directories in memory | 238 | 0 | 8 |

The killed node was back in second 28 of the run on a disk.

| Second | Commits, thousands | Leaders of the four other nodes | Their loops' processor time, % |
| --- | --- | --- | --- |
| 30 | 200 | 11, 10, 10, 10 | 72, 83, 88, 90 |
| 32 | 123 | **33, 0, 0, 8** | 100, 31, 44, 84 |
| 33 | 131 | 33, 0, 0, 8 | 91, 31, 32, 71 |
| 37 | 193 | 24, 9, 4, 10 | 88, 87, 45, 94 |
| 38 | 230 | 6, 12, 8, 15 | 104, 83, 76, 99 |

**Wrong guess: the cold node takes its leaders back too early.** It led nothing. When it began to fetch snapshots, two *other* nodes gave up all of their leaders, and one peer received them all.
Its loop then limited the cluster for 5 s. That is the warm-up after a fault, during which the two nodes accept no leader and the balancer has no target.

Why those two counted as impaired was not recorded. The disk's lag had risen from 1 to about 20 ms under 400 to 760 MB/s of writes, but the host also withheld more processor time than in the run in memory.

The next steps are to spread the leaders of an impaired node by the targets' rates, where `LeaderPolicy.transferAway` takes the first normal node of each shard's order, and to let a backlogged node hand shards to a peer that is only warming up.
