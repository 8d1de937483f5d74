# Where the time goes in 0.6.0

1b4adf37 (0.6.0), b744f0d5 (0.5.0), 1e01aa45 and the [model](../benchmarks/model/README.md) alternated three times on one otherwise idle virtual machine with 32 AMD EPYC cores and Java 17.
Each run had a new cluster of five nodes, 40 shards and a million accounts, and was timed for 10 s after a 10 s warm-up. So the code may not have been fully compiled, and no run shows a sustained capacity.
A round ran the three rows on 0.5.0, the first two on the model and on 1e01aa45, and then the three on 0.6.0, all under the `targets.py` of 1b4adf37.

```sh
benchmarks/targets.py production peak -s NAME=DIRECTORY --short --rounds 1 --results FILE    # or -s model
benchmarks/targets.py capacity-keys --rate 150000 -s NAME=DIRECTORY --short --rounds 1 --results FILE
benchmarks/time-breakdown.py FILE
```

## Every run

No run failed or was discarded. No release had a violation, a refusal or an election, and each committed its rate to within 1.5%. Waits are in ms. Steal is the processor time in seconds that the host withheld.

| row | system | p50 | p99 | p99.9 | maximum | credit p99 | server cores | steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `production`, TLS | **0.6.0** | 5.7, 5.8, 6.7 | 14, 13, 15 | 22, 20, 22 | 34, 26, 30 | 29, 26, 32 | 7.4, 7.4, 7.3 | 0.3, 0.4, 0.3 |
| | 0.5.0 | 19, 9.8, 9.9 | 45, 29, 27 | 64, 48, 50 | 81, 60, 63 | 75, 44, 42 | 7.2, 6.9, 7.0 | **15**, 0.1, 0.4 |
| | 1e01aa45 | 3.0, 3.6, 2.7 | 6.5, 7.8, 6.5 | 11, 12, 12 | 18, 20, 18 | 12, 15, 13 | 7.4, 7.4, 7.3 | 0.8, 5.6, 2.6 |
| | model | 0.79, 0.82, 0.81 | 1.2, 1.1, 1.2 | 3.5, 1.4, 2.9 | 7.7, 2.6, 5.1 | | 3.8, 3.8, 3.9 | 0.1, 0.1, 0.1 |
| `peak` | **0.6.0** | 1.68, 1.84, 1.79 | 5.5, 6.3, 6.9 | 9.3, 11, 11 | 15, 16, 15 | 12, 13, 13 | 7.1, 7.1, 7.0 | 0.3, 0.4, 0.4 |
| | 0.5.0 | 1.68, 1.53, 1.55 | 6.7, 6.4, 6.2 | 12, 12, 10 | 21, 19, 19 | 11, 9.9, 9.5 | 6.9, 7.0, 7.0 | 6.1, 0.2, 0.2 |
| | 1e01aa45 | 1.11, 1.23, 1.23 | 4.6, 5.2, 5.8 | 11, 9.9, 10 | 20, 14, 15 | 6.7, 7.3, 8.1 | 7.3, 7.3, 7.3 | 0.3, 0.9, 0.4 |
| | model | 0.82, 0.81, 0.83 | 1.2, 1.2, 1.2 | 1.4, 2.5, 2.6 | 2.2, 5.7, 6.1 | | 3.8, 3.8, 3.8 | 0.1, 0.1, 0.1 |
| random keys, 150,000/s | **0.6.0** | 8.4, 9.1, 11 | 24, 31, 28 | 31, 51, 40 | 43, 59, 52 | 49, 57, 58 | 9.7, 9.9, 10.0 | 0.1, 0.6, 1.2 |
| | 0.5.0 | 35, 11, 25 | 610, 49, 246 | 635, 77, 262 | 653, 97, 276 | 862, 73, 368 | 8.8, 8.2, 8.4 | 0.3, 0.2, 0.2 |

By the medians of the runs, **every goal of these rows is missed**:

| measure | 0.5.0 | 0.6.0 | goal |
| --- | --- | --- | --- |
| `production`: p50; p99.9, as multiples of the model's | 12; 17 | 7.1; 7.5 | 2.5; 4 |
| `peak`: the same | 1.9; 4.8 | 2.2; 4.4 | 1.5; 2 |
| random keys: p99 at 150,000/s | 246 ms | 28 ms | 20 ms at 500,000/s |

**`peak` became slower**: its p50 by 15%, and its credits' p99 by 26%. No run attributes that to one change. `production` still takes 1.9 times as long as in 1e01aa45, which confirmed no results.

## The stages

The second round of 0.6.0. Cells are milliseconds: p50 and p99, or the mean of a remainder. [The earlier entry](time-breakdown.md) has 0.5.0's stages, and how they are measured.

| | `production`, 25,000/s | `peak`, 25,000/s | random keys, 150,000/s |
| --- | --- | --- | --- |
| **the limit:** the model, in the same round | 0.82; 1.1 | 0.81; 1.2 | not run |
| **the whole wait** | **5.8; 13** | **1.8; 6.3** | **9.1; 31** |
| generator | 0.07; 0.32 | 0.08; 1.8 | 0.06; 1.7 |
| client | 0.06; 0.21 | 0.06; 1.4 | 0.14; 1.4 |
| round trip | 5.6; 13 | 1.6; 4.8 | 8.7; 31 |
| - network | 0.85 | 0.38 | 1.7 |
| - queue | 0.08; 1.0 | 0.01; 0.33 | 0.15; 2.1 |
| - forwarding | 1.0 | 0 | 0 |
| - lookup | 0.0 | 0.0 | 0.0 |
| - proposal | 0.02; 0.13 | 0.01; 0.05 | 0.05; 0.48 |
| - replication | **2.0; 4.9** | **0.90; 2.1** | **4.0; 9.8** |
| - confirmation | **1.7; 4.9** | 0.36; 1.8 | **3.2; 10** |
| replication's p50 in the other two rounds | 2.0, 2.4 | 0.86, 0.86 | 3.8, 4.7 |
| confirmation's p50 in them | 1.7, 2.0 | 0.30, 0.33 | 3.1, 4.1 |
| the median loop computes | 70% | 55% | 89% |
| sends | 29% | 26% | 10% |
| waits for a processor; for input | 0%; 0% | 0%; 20% | 0%; 1% |
| an fsync is in progress | 73% | 87% | 68% |
| cores of a node | 1.5 | 1.4 | 2.0 |
| p99 of the worst shard | 15 | 7.3 | 38 |

The limit is the model's wait for the same five fsyncs and two hops, without keys, TLS, reads, forwarding or confirmation. It runs the same load in both rows.

**No node or shard makes the tail.** In all nine runs, the busiest loop computed at most 4 points more than the median one, and the worst shard's p99 was at most 1.25 times the overall one.
In `peak`, part of the tail precedes the call: the generator was 1.5 to 2.9 ms late at p99, and as late under the two earlier releases.

## What stands in the way

- **The loops still never wait in the keyed rows**, so each hop costs part of an iteration. The same replication takes 0.9 ms in `peak`, whose loops wait for 20% of the time, and 2.0 ms in `production` at the same rate.
  At 150,000/s, a node uses 2 cores and its one loop computes for 89% of the time. [A keyed transfer still allocates](keyed-allocation.md) over five times its goal.
- **Confirmation is 30% of `production`'s mean round trip, and 36% at 150,000/s.** [Fewer hops and rows](cheap-confirmation.md) did not lower the median at 25,000/s. Even a build without confirmation had 2.8 to 3.7 ms there, where the goal is about 2.
- **Forwarding is another 17% of `production`'s**, because its clients call random nodes.

The client's stage, which was 40% of `production` in 0.5.0, is now 1%, since [a keyed append names its sender](keyed-sender.md).
