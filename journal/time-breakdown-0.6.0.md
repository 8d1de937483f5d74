# Where the time goes in development builds of 0.6.0

554e6ec7 (0.6.0), b744f0d5 (0.5.0) and the [model](../benchmarks/model/README.md) alternated three times on one otherwise idle virtual machine with 32 AMD EPYC cores and Java 17.
Each run had a new cluster of five nodes, 40 shards and a million accounts, and was timed for 10 s after a 10 s warm-up. So the code may not have been fully compiled, and no run shows a sustained capacity.
A round ran three rows on 0.5.0, the first two on the model, and then four on 0.6.0, all under the `targets.py` of 554e6ec7.

```sh
benchmarks/targets.py production peak -s NAME=DIRECTORY --short --rounds 1 --results FILE    # or -s model
benchmarks/targets.py capacity-keys --rate 150000 -s NAME=DIRECTORY --short --rounds 1 --results FILE    # or 300000
benchmarks/time-breakdown.py FILE
```

## Every run

No run failed or was discarded. No release had a violation, a refusal or an election. Each committed its rate to within 1.1%, except the last run at 300,000/s, which committed 291,330/s.
Waits are in ms. Server cores include polling. Steal is the processor time in seconds that the host withheld.

| row | system | p50 | p99 | p99.9 | maximum | credit p99 | server cores | steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `production`, TLS | **0.6.0** | 2.9, 3.2, 3.2 | 7.6, 7.4, 8.0 | 13, 11, 16 | 20, 18, 31 | 15, 14, 15 | 17.6, 17.5, 17.6 | 0.4, 7.7, 2.3 |
| | 0.5.0 | 13, 10, 11 | 30, 27, 30 | 48, 50, 40 | 59, 85, 57 | 51, 43, 47 | 7.1, 6.9, 6.9 | 1.6, 0.3, 0.3 |
| | model | 0.81, 0.79, 0.83 | 1.2, 1.2, 1.2 | 1.4, 2.5, 2.5 | 4.7, 7.7, 5.3 | | 3.8, 3.8, 3.8 | 0.1, 0.1, 0.1 |
| `peak` | **0.6.0** | 1.55, 1.61, 1.52 | 6.1, 6.5, 6.7 | 10, 11, 10 | 18, 15, 16 | 9.2, 10, 9.5 | 16.8, 16.8, 16.8 | 0.4, 0.3, 0.3 |
| | 0.5.0 | 1.73, 1.61, 1.73 | 5.7, 6.3, 6.0 | 10, 13, 11 | 18, 20, 16 | 8.9, 9.1, 10 | 7.0, 7.0, 7.0 | 0.7, 0.2, 0.3 |
| | model | 0.77, 0.79, 0.85 | 1.2, 1.2, 1.2 | 2.0, 1.5, 1.9 | 7.6, 2.8, 3.7 | | 3.8, 3.7, 3.8 | 0.1, 0.1, 0.2 |
| random keys, 150,000/s | **0.6.0** | 4.9, 4.8, 4.0 | 12, 12, 9.1 | 17, 17, 13 | 26, 24, 28 | 22, 23, 17 | 19.2, 19.2, 19.3 | 0.6, 0.3, 0.2 |
| | 0.5.0 | 26, 18, 12 | 199, 232, 59 | 235, 244, 85 | 251, 252, 99 | 277, 345, 89 | 8.9, 8.2, 8.2 | 0.3, 0.2, 0.3 |
| random keys, 300,000/s | **0.6.0** | 20, 19, 21 | 182, 78, 552 | 276, 121, 775 | 314, 145, 826 | 249, 138, 622 | 17.1, 18.0, 17.9 | 0.9, 0.7, 0.8 |

By the medians of the runs, **every goal of these rows is missed**:

| measure | 0.5.0 | 0.6.0 | goal |
| --- | --- | --- | --- |
| `production`: p50; p99.9, as multiples of the model's | 14; 20 | 3.9; 5.3 | 2.5; 4 |
| `peak`: the same | 2.2; 5.8 | 2.0; 5.2 | 1.5; 2 |
| random keys: p99 | 199 ms at 150,000/s | 12 ms at 150,000/s, 182 ms at 300,000/s | 20 ms at 500,000/s |

## Earlier builds

These medians of three runs are **from an earlier series on another machine** of the same kind, with the same commands. They did not alternate with the runs above; 0.5.0 and the model ran in both series.
Cells are p50; p99; p99.9; credit p99 in ms. The releases used 6.9 to 7.4 server cores at 25,000/s.

| build | `production` | `peak` | random keys, 150,000/s |
| --- | --- | --- | --- |
| 1b4adf37, before I/O threads and keyed batches | 5.8; 14; 22; 29 | 1.79; 6.3; 11; 13 | 9.1; 28; 40; 57 |
| 0.5.0 | 9.9; 29; 50; 44 | 1.55; 6.4; 12; 9.9 | 25; 246; 262; 368 |
| 1e01aa45, which confirmed no results | 3.0; 6.5; 12; 13 | 1.23; 5.2; 10; 7.3 | |
| model | 0.81; 1.2; 2.9 | 0.82; 1.2; 2.5 | |

In 1b4adf37, the loops never waited for input in `production`, and `peak` was slower than in 0.5.0: its p50 by 15%, and its credits' p99 by 26%. That regression is gone, and its cause was not found.

## The stages

The first round of 0.6.0. Cells are milliseconds: p50 and p99, or the mean of a remainder. [The earlier entry](time-breakdown.md) has 0.5.0's stages, and how they are measured.

| | `production`, 25,000/s | `peak`, 25,000/s | random keys, 150,000/s | random keys, 300,000/s |
| --- | --- | --- | --- | --- |
| **the limit:** the model, in the same round | 0.81; 1.2 | 0.77; 1.2 | not run | not run |
| **the whole wait** | **2.9; 7.6** | **1.6; 6.1** | **4.9; 12** | **20; 182** |
| generator | 0.07; 0.37 | 0.08; 2.4 | 0.06; 1.6 | 0.07; 1.9 |
| client | 0.06; 0.38 | 0.07; 1.3 | 0.30; 2.3 | 1.8; 68 |
| round trip | 2.8; 7.4 | 1.3; 4.4 | 4.4; 11 | 17; 136 |
| - network | 0.40 | 0.37 | 0.66 | 2.9 |
| - queue | 0.01; 0.44 | 0.01; 0.17 | 0.02; 1.2 | 0.15; 64 |
| - forwarding | 0.45 | 0 | 0 | 0.0 |
| - lookup | 0.0 | 0.0 | 0.0 | 0.0 |
| - proposal | 0.01; 0.19 | 0.01; 0.07 | 0.03; 0.63 | 0.25; 6.6 |
| - replication | **1.3; 2.9** | **0.80; 2.5** | **2.2; 5.4** | **8.5; 65** |
| - confirmation | 0.67; 2.7 | 0.23; 1.7 | 1.4; 4.8 | **6.0; 23** |
| replication's p50 in the other two rounds | 1.3, 1.3 | 0.83, 0.80 | 2.2, 1.9 | 8.4, 9.0 |
| confirmation's p50 in them | 0.74, 0.78 | 0.25, 0.21 | 1.3, 0.99 | 5.4, 6.2 |
| the median loop computes | 75% | 51% | 88% | 85% |
| sends | 6% | 4% | 2% | 2% |
| waits for a processor; for input | 0%; 19% | 0%; 45% | 0%; 9% | 2%; 11% |
| I/O threads work, in cores | 1.2 | 0.58 | 0.44 | 0.32 |
| an fsync is in progress | 90% | 90% | 84% | 76% |
| cores of a node, with polling | 3.5 | 3.4 | 3.9 | 3.4 |
| p99 of the worst shard | 8.6 | 6.7 | 14 | 279 |

The limit is the model's wait for the same five fsyncs and two hops, without keys, TLS, reads, forwarding or confirmation. It runs the same load in both rows.

In all twelve runs, the busiest loop computed at most 6 points more than the median one. The worst shard's p99 was at most 1.2 times the overall one up to 150,000/s, and 1.4 to 1.5 times at 300,000/s.
In `peak`, part of the tail precedes the call: the generator was 2.4 to 2.9 ms late at p99, against 1.7 to 1.9 ms under 0.5.0.

## After the changes of packets and ticks

14ea682d, with [those changes](packets-per-transfer.md) and the inactive switches of [lazy-flushes.patch](../experiments/lazy-flushes.patch), alternated with 1e01aa45 on another machine of the same kind, with the same commands.
**There were only two rounds, and the host disturbed `production`**, whose second run of 1e01aa45 was cut off by the series' timeout. No run had a violation.

| row | system | p50 | p99 | p99.9 | credit p99 | server cores | steal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `production` | 14ea682d | 4.9, 16 | 13, 42 | 19, 52 | 23, 76 | 17.3, 12.9 | **65, 130** |
| | 1e01aa45 | 3.8 | 8.7 | 14 | 17 | 7.4 | 5.6 |
| `peak` | 14ea682d | 1.74, 1.59 | 7.7, 7.4 | 11, 11 | 12, 11 | 12.0, 12.1 | 11, 0.4 |
| | 1e01aa45 | 1.15, 1.22 | 4.7, 5.6 | 10, 8.5 | 7.5, 7.7 | 7.3, 7.2 | 0.3, 0.1 |
| | model | 0.84 | 1.2 | 1.9 | | 3.8 | 0.2 |

**No goal is met, and both rows are slower than 1e01aa45.** The quiet run of `peak` has 1.9 times the model's p50 and 6.0 times its p99.9, about as before, on 12 cores instead of 17.
So the 12% that alternating seconds showed for it did not appear in these short runs. The host withheld far more from the polling nodes than from 1e01aa45 between them; whether polling causes that was not tested.

The only quiet run of `production` is the one of 48 s that mixed [the variants](packets-per-transfer.md#each-change-by-itself) on 9a576150. In it, the kept ones had a p50 of 2.95 ms.

| | `production`, mixed variants | `peak`, the quiet run above |
| --- | --- | --- |
| **the limit:** the model | not run; 0.8 on other machines | 0.84; 1.2 |
| **the whole wait** | **3.2; 6.7** | **1.6; 7.4** |
| generator | 0.07; 0.58 | 0.08; 3.3 |
| client | 0.07; 0.38 | 0.08; 1.6 |
| round trip | 3.0; 6.2 | 1.4; 5.4 |
| - network | 0.45 | 0.44 |
| - queue | 0.01; 0.30 | 0.01; 0.13 |
| - forwarding | 0.49 | 0 |
| - proposal | 0.01; 0.18 | 0.01; 0.07 |
| - replication | **1.35; 2.9** | **0.88; 2.7** |
| - confirmation | 0.70; 2.4 | 0.14; 1.2 |
| the median loop computes; sends; waits for input | 72%; 7%; 21% | 56%; 4%; 40% |
| I/O threads work, in cores | 1.2 | 0.52 |
| an fsync is in progress | 92% | 88% |

In `peak`, confirmation fell from 0.23 to 0.14 ms, so it explains only a third of the distance to 1e01aa45. Replication alone takes the model's whole wait, and the generator is 3.3 ms late at p99, which is beyond the goal for p99.9 by itself.
In `production`, [the queues of the peers' I/O threads](packets-per-transfer.md#what-stands-in-the-way) come on top of the loops'.

## The last series

3ae2f8cb, 1e01aa45 and the model alternated three times on another machine of the same kind, with the same commands. No run failed or was discarded, and no release had a violation or an election.
**No goal is met, and 3ae2f8cb had a higher p50 and p99 than 1e01aa45 in every round of both rows.**

| | `production` | `peak` |
| --- | --- | --- |
| p50: 3ae2f8cb | 3.9, 3.3, 3.4 | 2.41, 1.43, 1.69 |
| p50: 1e01aa45 | 3.6, 2.8, 2.3 | 1.29, 1.22, 1.36 |
| p50: the model | 0.86, 0.79, 0.78 | 0.82, 0.83, 0.85 |
| p99; p99.9: 3ae2f8cb | 9.5, 7.8, 8.0; 14, 13, 12 | 9.8, 6.8, 8.0; 14, 13, 12 |
| p99; p99.9: 1e01aa45 | 8.8, 6.6, 5.7; 14, 11, 12 | 6.3, 4.8, 6.6; 10, 9.8, 12 |
| p99; p99.9: the model | 1.3, 1.1, 1.2; 1.5, 1.3, 1.8 | 1.3, 1.2, 1.2; 1.5, 1.5, 1.3 |
| server cores: 3ae2f8cb; 1e01aa45 | 17.5; 7.4 | 12.0; 7.3 |
| steal: 3ae2f8cb | **11**, 1.1, 2.1 | **23**, 0.4, 0.5 |
| steal: 1e01aa45 | **6.6**, 3.2, 0.2 | 0.6, 0.4, 2.6 |
| steal: the model | 0.2, 0.1, 0.1 | 0.1, 0.1, 0.1 |
| p99 of the generator, ms | 0.88, 0.46, 0.38 | 4.0, 3.0, 3.5 |
| mean of the network, ms | 0.55, 0.45, 0.48 | 0.62, 0.39, 0.47 |
| mean of forwarding, ms | 0.58, 0.52, 0.53 | 0 |
| p50 of replication, ms | 1.62, 1.38, 1.41 | 1.21, 0.84, 0.95 |
| p50 of confirmation, ms | 0.87, 0.75, 0.78 | 0.28, 0.12, 0.15 |
| the median loop computes | 74%, 72%, 73% | 57%, 53%, 55% |

The stages are those of 3ae2f8cb. By the medians, p99.9 is 8.8 and 8.5 times the model's, after 5.3 and 5.2 in the first series. That is mostly because the model's fell to 1.5 ms.

## What stands in the way

- **One loop per node is still busy in the keyed rows**, for about 80% of the time in `production` and 90% at 150,000/s. So [each hop waits for the loop's other work](io-threads.md#what-stands-in-the-way), whose profile is flat.
  The same replication takes 0.8 ms in `peak` and 1.3 ms in `production`, at the same rate.
- **Replication is 43% of `production`'s mean round trip, confirmation 26%, forwarding 15% and the network 14%.** Replication and confirmation alone take about the goal's 2 ms. Confirmation is 33% at 150,000/s.
- **At 300,000/s, calls queue.** Their p99 was 19 to 88 ms in the node's queue, and 4 to 414 ms in the client. The I/O threads work for only a third of a core.
  [Batches](keyed-batches.md#costs-by-stage) made a call's stages cheaper, but those were under a quarter of the loops' work. These runs do not show why p99 varies sevenfold, while the loops wait for input for 7 to 15% of the time.
- **The gain costs processors:** 17 to 19 server cores against 7 to 9 in 0.5.0, because I/O threads poll. [On 16 cores](io-threads.md#result), where nothing polls, their gain was within the noise.
