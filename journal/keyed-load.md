# The cost of idempotency keys and TLS under load

## Problem

The `production` workload has random keys, TLS, forwarded calls, a read per write and two subscribers. Its goal is twice the p99.9 of the
[model](../benchmarks/model/README.md), and capacity with random keys should be half of that without. **The first is missed, and the second was not shown to be met.**

[The alternating runs](redesign-measurements.md#keys-tls-and-surge-beside-the-model) have the results. Unless stated, the runs here are single short runs of `benchmarks/targets.py` on an idle 32-core virtual machine. Shares are from async-profiler, over five nodes.

## Where the time goes

| share of the event loops | `production`, `baca2c88` | 200,000 keyed/s, `baca2c88` | 400,000 keyed/s offered, `bacbc247` |
| --- | --- | --- | --- |
| socket system calls | 29% | 13% | 12% |
| TLS; its AES-GCM instructions | 15%; 2% | | |
| apply | 12% | 18% | 11% |
| key lookup | 0.9% | 6.7% | 8.5% |
| adding applied keys to the index | under 1% | 2.6% | 2.7% |
| validating a key, with SHA-256 | under 1% | 1.9% | 3.5% |
| serving reads and subscribers | under 3% | | |

At 400,000/s the loops were saturated, and the run was cut off during its check, so it has no result. No Java method took more than 2%.
`production` had p50 / p99 / p99.9 of 3.4 / 12.7 / 17.1 ms on `baca2c88` under the profiler, and 2.4 / 6.7 / 13.5 ms on `bacbc247` without it.
Many changes lie between those commits, and the ones below cannot explain the difference.

## Changes

Nanoseconds per key, in the last three rounds of a microbenchmark with one thread. The effect of each on a cluster was not measured.

| change | before | after |
| --- | --- | --- |
| Locate the filter blocks of all runs, then read them: 32 shards with 16 runs each, 77 MB of filters | 3,461, 3,352, 2,523 | 1,621, 1,651, 1,750 |
| Sort a table of 12,000 keys by 32-bit digits in a `long[]`. The boxed sort took over half of the snapshot writer's time | 219, 187, 214 | 106, 103, 98 |
| **Not kept:** 32 bits of the hash in each slot of a memory table, so that a miss reads no entry; a lookup and an insertion | 264, 217, 201 | 241, 252, 239 |

The tagged slots are twice as large, and the cache miss is in the slot itself, not in the entry.

A leader's index of recent requests now skips keyed records, which no lookup reads. Building that index took 2.2% of the loop before; it was not measured after.

## TLS

The cost is per record, not per byte. Encrypting and decrypting one record took, in nanoseconds:

| bytes | 300 | 3,000 | 16,000 |
| --- | --- | --- | --- |
| Amazon Corretto Crypto Provider | 1,516 | 2,089 | 4,566 |
| the JDK's AES-GCM | 935 | 2,037 | 7,376 |

The JDK wins on the small records of a light load, and loses on the full records of a saturated loop or a catch-up. The provider stays.

## The slowest transfers

One run on `838c6c39` recorded the times of slow commits, the collector's log, and each thread's scheduling. It had 2.8 / 9.0 / 16 ms.
The loops ran all the time and hardly waited for a processor. A node allocated about 220 MB/s, and collected every 3 s for about 60 ms.
Of the ten periods with waits of 12 ms or more, eight included a collection. The periods lasted 40 ms to 1.7 s, so this is no proof.

In an allocation profile at 1,500/s, TLS made roughly a third of the loops' garbage. Its largest site is a temporary array of `CipherSpi.bufferCrypt`
for each decrypted record. Untried: the JDK's AES-GCM with Corretto only for handshakes.

A trace of `production` on a host with much steal time then showed the link. In the slowest 5% of all 20 ms periods, the nodes had 12 ms of collection each; in the faster
half, 0.3 ms. The longest commit per 2 ms rose from 7 ms before a cycle to 9 during marking, and to 11 to 15 from the end of marking until references were updated.
No pause explains that: they averaged under 0.4 ms. For those 40 ms, of which class unloading takes 15, every reference load checks the collection set, and the loop has no idle time to absorb that.

## What the model does not do

One node of `78392302` under async-profiler: 22 s of `production`, and 14 s of 250,000 keyed/s, whose check was cut off. Both loops were busy nearly all the time.
The rows overlap a little, and the profiler's own sampling of allocations took 5 and 7%.

| the product must | share of the loop, `production` | keyed |
| --- | --- | --- |
| encrypt and decrypt each socket's data of each iteration | 15% | |
| write and read sockets; the model has no forwarded calls, reads or subscribers | 26% | 10% |
| forward calls; serve reads and subscribers, without their sockets | 3%; 3% | |
| validate a key; look it up; release its reservation and reply | 1% for the lookup | 4%; 8%; 4% |
| keep the followers' results, keys and segments | 3% | 7% |
| run timeouts and limits, evict logs, publish the status | 7% | 12% |
| collect garbage, under the profiler | 200 MB/s: a cycle of 60 ms every 1.4 s | 600 MB/s: 70 ms every 0.3 s |

A forwarded commit also passes a busy loop five times instead of three. No Java method took over 2%, so no local change closes the gap. What remains is the number of
socket writes, and for the tail the garbage: under keyed load, segment blocks, log chunks, received bundles and the copy of an entry for apply make about a tenth each, and the key tables 7%.
`surge` and `capacity` were not profiled again.

## Four variants, switched within a run

Steal time of 23 to 425 s per run made separate runs useless. So `experiments/socket-variants.patch` switches each variant on or off every 500 ms, in all processes alike. A figure is the
change of a period's percentile, with its standard error, by least squares over the differences between consecutive periods. `production` had two runs of 64 s with 1 million accounts, and 23 and 74 s of steal time.

| variant, % | `production` p50 | p99 | 200,000 keyed/s, p50 | peak p50 | peak p99 |
| --- | --- | --- | --- | --- | --- |
| **Kept:** the output of polls leaves with the next iteration, not in a second write | −4.9 ± 0.7 | −7.9 ± 2.2 | +0.7 ± 3.0 | −2.3 ± 1.7 | +9.5 ± 4.2 |
| **Kept:** TLS decrypts in a heap buffer, without the temporary arrays that were 18% of the garbage | +0.5 ± 0.7 | −6.3 ± 2.4 | −3.4 ± 3.3 | +0.8 ± 1.8 | 0.0 ± 4.5 |
| peers' sockets are written before clients' | −0.3 ± 0.9 | −2.9 ± 3.1 | +0.6 ± 4.1 | −3.5 ± 2.4 | −11 ± 5.8 |
| a loop polls by its mean wait for work, not its period | +1.3 ± 1.2 | +0.1 ± 4.2 | +5.4 ± 5.4 | −4.4 ± 3.5 | +2.6 ± 8.4 |

Only `production` has TLS and subscribers. The peak's only polls await 1% of the credits, so its +9.5%, from one run of 32 s, is probably noise; it was not repeated. Subscribers now wait for one more iteration,
which was not measured by itself. On a first machine, one run with 44 s of steal time gave the kept variants −6.0 ± 2.3 and −0.5 ± 2.5 at p50, and −6.0 ± 4.2 and +3.6 ± 4.5 at p99. So the evidence for the heap buffer's
gain in latency is weak; an allocation profile confirms that the arrays are gone. That machine's other `production` run had 425 s of steal time and a p50 of 15 ms, and its two keyed runs 11 and 16 ms.

Omitting the second flush of the replicas as well would save another 1.6% of the loop. It changes the simulator's schedules, and was not measured. Under it, default seed 1136 timed out, because
the simulator waits for all storage threads of a caught-up node to be idle at once.

`-XX:-ClassUnloadingWithConcurrentMark` needs separate runs, and in three of four pairs the run with less steal time had the lower p50. The fourth, keyed, had equal steal time, and a p50 of 11 ms
with the option against 16. It remains open.

## Wrong guesses

- Keys, reads and subscribers were expected to explain the latency of `production`. Their own code takes about 5% of the loops. Sockets and TLS take 44%,
  so a further gain needs fewer writes per iteration.
- Polling by the period looked like a fault, since a loop with long iterations never polls. Changing it gained nothing.
