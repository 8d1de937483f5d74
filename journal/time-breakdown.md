# Where the time goes in 0.5.0, and how bench measures it

Earlier profiles counted processor samples, which say what a thread does but not what a transfer waits for. `bench` now reports
[the stages of a transfer](../docs/bench.md#where-the-time-goes). `benchmarks/targets.py ROW --results FILE` followed by `benchmarks/time-breakdown.py FILE` prints the figures below.

## One machine with 32 cores

7ea55b86, which is 0.5.0 with the timers; five nodes, 40 shards. There were three runs of each column, and the table has the one in which the host withheld the
least processor time. `production` had TLS and 12 million accounts, and was measured for 18 s after 20 s. The others had a million accounts, and 6 and 8 s after 10 s, so their code was not yet fully compiled.
Cells are milliseconds: p50 and p99, or the mean of a remainder.

| | `production`, 25,000/s | `peak`, 25,000/s | random keys, 150,000/s |
| --- | --- | --- | --- |
| **the limit:** the [model](../benchmarks/model/README.md), in earlier runs | 0.8; about 2 at p99.9 | the same | |
| **the whole wait** | **9.6; 30** | **2.4; 8.7** | **26; 352** |
| p50 of the other two runs | 19, 25 | 2.5, 2.7 | 194, 233 |
| generator | 0.07; 0.24 | 0.09; 3.1 | 0.06; 1.6 |
| client | **3.8; 14** | 0.08; 1.9 | **11; 183** |
| round trip | 5.5; 18 | 2.1; 7.0 | 15; 190 |
| - network | 0.96 | 0.57 | **26** |
| - queue | 0.13; 1.5 | 0.01; 0.36 | 0.33; 12 |
| - forwarding | 1.2 | 0 | 0 |
| - lookup | 0.0 | 0.0 | 0.0 |
| - proposal | 0.02; 0.16 | 0.01; 0.06 | 0.16; 1.9 |
| - replication | 2.3; 7.7 | **1.2; 4.5** | 5.2; 20 |
| - confirmation | 1.3; 4.9 | 0.41; 1.5 | 3.5; 19 |
| the median loop computes | 76% | 62% | 90% |
| sends | 24% | 27% | 7% |
| waits for a processor; for input | 0%; 0% | 0%; 11% | 0%; 2% |
| an fsync is in progress | 64% | 89% | 54% |
| cores of a node | 1.4 | 1.4 | 1.7 |

The limit is the model's wait for the same five fsyncs and two hops, without keys, TLS, reads or forwarding.

- **The loops never wait**, so every hop costs part of an iteration, and the stages keep their proportions when the host slows the machine: the client had 40 to 42% of `production`'s p50 in all three runs.
- **That 40% is the `CheckSession` call** before each keyed append: without keys, the stage takes 0.08. Confirmation is another 14%, and forwarding 11%.
- **No single stage makes `production`'s tail**: each long one has a p99 of three to four times its median. No node stood out: the busiest computed at most 6 points more than the median one.
- **Near capacity, transfers wait before a node has read them.** The node's own stages took 12 to 20 ms on average, and the network 26 to 214. That remainder cannot tell a node that has paused its socket from a client whose I/O thread is behind.

## Separate machines

These runs of 0.5.0 came before the timers, and used a trial generator, `/proc` and the nodes' metrics. The machines were virtual, with 2 to 4 ms between them. Each row is one run of 15 to 30 s with random keys and TLS.

| machines, shards | offered/s | p50 | p99 | loop busy | cores of a node |
| --- | --- | --- | --- | --- | --- |
| **the limit:** the model on 5 x 4 cores | 25,000; 150,000 | 4.2; 6.0 | 9 to 27; 19 | | |
| 5 x 4 cores, 40; `production`, three runs | 25,000 | 36 to 43 | 94 to 242 | | |
| the same, with leader routing | 25,000; 150,000 | 13; 84 | 63; 18,000 | 76%; 87% | 1.1; 1.5 |
| 100 x 4 cores, 400 | 500,000 | 88 | 3,800 | 78% | 1.1 |
| 9 x 8 cores in three regions 20 ms apart, 40; the limit is 20 to 40 | 25,000; 100,000 | 73; 97 | 234; 3,300 | 83%; 92% | 1.2; 1.4 |

On the five machines at 25,000/s, a loop ran for 76% of the time, waited for a processor for 12%, and was idle or withheld for 12%. An fsync took 0.3 ms, and an entry 5.3 ms from proposal to apply.
On the 100 machines at 750,000/s, the median machine's entries took 28 ms, and the five slowest 96 to 206. **Those were last because they were slower machines**: each had lost over 1.2 of its 4 cores to the host, and kept its leaders.

## How the stages are measured

| design | result |
| --- | --- |
| A trace ID on the wire, with timestamps in the reply | Not built. It gives percentiles of the remainders too, but changes the protocol, and must be carried through every queue |
| A histogram for each stage, each with its own random sample | Built first. A remainder is a difference of means, so its noise exceeded a short stage: `lookup` was 0.11 ms in one run and -0.06 in the next |
| The same, with the sample chosen by a hash of the request ID | Kept. The client and all nodes time the same appends, and `lookup` was 0.03 and 0.015 in the same two workloads |

The hash counts each retry again, and a duplicate that is answered from the key index has a `commit` but no `replication`. That is why `lookup` is up to 0.09 ms below zero with 1% duplicates.

A timer reads the clock in the server, so the core has none, and the simulator's timers do nothing. The loop's sending time is its processor time around one flush in 31, because a write often wakes
a thread that takes the processor. Its running and run-queue times come from `/proc`, at each scrape.

An append that is not sampled costs a multiplication in three places. The host's noise hid the cost in three alternating runs of `production` against b744f0d5: p50 was 8.8, 64 and 172 ms without
the timers, and 9.6, 19 and 25 with them, in the order of the time withheld.
