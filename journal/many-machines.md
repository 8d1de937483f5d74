# Three times the machines

## Question

Does capacity grow with the machines? The goal is 1,000,000 keyed transfers/s with a p99 of 250 ms on 27 machines of 8 cores in one region. Release 0.5.0 starved shards from 500,000/s on 100 machines of 4 cores.
One machine cannot show the cost of 53 peers per node. Six generators are the fewest that offer the rate with processors to spare.

## Method

The code was cd3b9e24 with default settings: two nodes in one process on each machine, 120 shards of five replicas, mutual TLS, and 60 million accounts. The workload was `national`'s mix for 200 s, in steps of 600,000, 800,000 and 1,000,000 transfers/s.
The machines were virtual and of mixed processor models. Their network runs in tunnels on their own processors, with an MTU of 60,000, and the host withheld up to 42% of one server's time. **Each row is one run**, and the second followed the first on the same cluster.

## Results

| Generators x transports | Rate | p50 ms | p99 ms | p99.9 ms | Maximum | Refused by the client |
| --- | --- | --- | --- | --- | --- | --- |
| 6 x 4 | all steps | 247 | 6,627 | 10,240 | 14,344 | 521,475 |
| 9 x 1 | all steps | 63 | 416 | 1,044 | 2,140 | 0 |
| 9 x 1, the median second | 600,000 | 50 | 127 | 189 | | 0 |
| | 800,000 | 56 | 157 | 215 | | 0 |
| | 1,000,000 | 66 | 245 | 327 | | 0 |

**Three times the machines carry 3.3 times the rate, and no shard starves**: the worst shard of the second run had a p99 of 713 ms, and the check of 150 million operations found no violation. The goal of 250 ms holds for the median second, and not for the whole run.

| Stage | Mean ms, 6 x 4 | 9 x 1 |
| --- | --- | --- |
| generator and client | 79.4 | 4.3 |
| network between client and node | 541.8 | 38.9 |
| admission queue | 1.9 | 1.0 |
| commit | 25.0 | 27.4 |
| confirmation | 9.2 | 9.8 |

- **The network is the limit, and its cost is per packet.** A commit takes 27 ms where an idle round trip takes 2, while the busiest loop computes for 61% of the time and a typical server is idle for 30%. A server sends about 100,000 TCP segments/s, its tunnels' included, and spends 2.2 cores in the kernel.
- **The first run measured its generators.** Each had 216 connections, sent 115,000 segments/s, and retransmitted 3,000 to 5,500 of them. 843 status probes took over 1 s on those links, which the check reports as violations. No answer was wrong.
- The last 24 s of the second run had a p99 of up to 1.2 s, while the host withheld a third of one generator's time.
- 3,859 balance reads of the second run failed after 10 s. The first error named the worst shard, whose queries waited behind unconfirmed answers.
