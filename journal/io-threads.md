# Sockets, TLS and decoding on I/O threads

## Problem

In `production`, [the loops never wait](time-breakdown-0.6.0.md#earlier-builds), and a transfer passes them eight times. A profile of two loops of `f6c8633e` (async-profiler, 21,696 samples, on a busy machine):

| work | share of the loop |
| --- | --- |
| apply, of leaders and followers | 28% |
| **encrypting and writing** | **13%**, 8 of it in the kernel |
| **reading, decrypting and decoding** | **13%** |
| handling the messages of peers and clients | 10% |
| ticks and status | 9% |
| confirmation and reads | 8% |
| starting calls | 7% |
| the rest: proposals, bundles, credits, polls, the WAL's wake-up | 12% |

[Moving only the `send` calls](cheap-confirmation.md#what-stands-in-the-way-of-production) had gained nothing.

## Design

A socket and its Netty pipeline belong to an I/O thread. All else of a connection stays on the loop: the Hello exchange, admission, revocations, limits, liveness checks and pings.
So a node whose loop hangs still falls silent, and those classes did not change. `MessageChannel` is the loop's half, and `InboundDecoder` the I/O thread's.

- **Input** crosses as one task per socket read, with the decoded messages, in order with the socket's other events. Whatever a decoder validates or digests leaves the loop with it.
- **2 MiB may wait for the loop**, counting each message's objects, for clients and for peers separately. A connection whose batch finds that queue full stops reading until the loop has received the batch.
  A window per connection would not bound 16,384 connections, and the loop can close the largest only after it has seen them. So while the queue is full, a client's socket is read 4 KiB at a time.
  The first version blocked the I/O thread on a semaphore, which is simpler, but stops its writes too. Neither thread now waits for the other.
- **The loop encodes**, which is 3% of it. It then knows the bytes of each connection at once, for congestion and for the buffer limits, and no message is shared with another thread. Output crosses as one task per connection and iteration,
  and an I/O thread that is behind joins those of a connection into one record and packet.
- **Without an I/O thread, the same code runs on the loop**, and a hand-off is a method call.

Decoding for clients could starve the peers on a shared thread. So 200 connections sent `Describe` calls to one node of three, as fast as it read them, for 11 s on a busy machine.
With 0, 1 and 2 I/O threads there was no election, and the node closed 117, 67 and 0 of them; one run each.

One trap: the loop may see a Hello after the I/O thread has closed the socket and emptied its pipeline. The caller's role was read from that pipeline, and a pipeline without TLS means every right.
So a connection now keeps its TLS handler from the start.

## Result

`f7c65a56` with the inactive switches of [loop-variants.patch](../experiments/loop-variants.patch), on an idle 32-core virtual machine with five nodes and a million accounts. `production` with TLS, for 10 s after 10 s.
`-Dfencelog.ioThreads=0` and the default alternated twice. No run had a violation, and the host withheld under 2 s in each. The model did not run; [earlier](time-breakdown-0.6.0.md#earlier-builds) it had a p50 of 0.8 ms.

| | no I/O thread | **two, the default** | on 16 cores, one run: none | one, the default |
| --- | --- | --- | --- | --- |
| p50 ms | 6.3, 6.2 | **3.3, 3.4** | 8.2 | 7.6 |
| p99 ms | 13, 16 | **8.4, 8.1** | 20 | 18 |
| p99.9 ms | 17, 23 | **13, 13** | 40 | 32 |
| credit p99 ms | 27, 29 | **16, 14** | 38 | 34 |
| mean of network; forwarding, ms | 0.9; 1.1 | 0.45; 0.50 | 1.1; 1.3 | 1.1; 1.3 |
| mean of replication; confirmation, ms | 2.2; 1.9 | 1.45; 0.88 | 2.8; 2.3 | 2.7; 2.2 |
| the median loop computes; sends | 73%; 27% | 79%; 5% | 73%; 26% | 75%; 4% |
| I/O threads work, in cores per node | | 1.1 | | 0.7 |
| server cores, with polling | 7.4 | **17.5** | 7.1 | 9.6 |

**The goal of 2.5 times the model is missed: it is about 4.1 times**, and 1e01aa45's 3.0 ms is not reached either. The gain costs processors: shorter iterations send more packets, and threads with a processor of their own poll.
On 16 cores nothing polls, and the gain is within the noise, for a third more processor time. Separate 4-core machines were not measured.

`peak`, in one run of 36 s after 10 s that mixes the variants below, had a p50 of 1.30 ms, a p99.9 of 5.4 ms and a credit p99 of 6.9 ms, against 1.55, 12 and 9.9 for 0.5.0 in shorter runs.
That includes the cheaper credits and confirmation. The cause of its [earlier regression](time-breakdown-0.6.0.md#earlier-builds) was not found.

## Faults

On 14 processors of a busy machine, without the class archive: `chaos random --scale 0.3 --idempotency-keys random` passed once with one I/O thread and once with two.
`production` with TLS at 8,000/s and two I/O threads, with a kill, a pause and then a kill of all nodes, **failed**: after the last, 11 shards stalled for over 5 s, the longest for 5.3 s. No answer was wrong.
The five starts took 2.9 to 3.2 s each. That run was not repeated, so it does not show whether the I/O threads lengthen a restart.

## Choosing the number of threads

One idle 32-core virtual machine, five nodes and a million accounts; one run each of 24 s, after 18 s for `production` and 12 s for `peak`. Variants alternated each second within these runs, so the figures mix them.
I/O threads poll like the loop, but did not yet join flushes. "Withheld" is the processor time in seconds that the host withheld.

| I/O threads | `production` p50 / p99 ms | withheld | server cores | `peak` p50 / p99 | server cores |
| --- | --- | --- | --- | --- | --- |
| 0 | 9.5 / 35; earlier runs had 5.7 to 6.7 / 14 | 33 | 7.3 | 1.51 / 4.0 | 7.2 |
| 1 | 5.5 / 12; without the variants, 4.7 / 11 | 54 | 11.9 | | |
| 2 | 39 / 105, and in a profiled run 5.1 / 13 | **466**, and 2 | 10.1, 15.8 | 1.47 / 3.7 | 16.5 |
| 3 | 5.7 / 27 | 3 | 15.7 | | |

More than one thread gained nothing here: with the generator's threads they exceed the 16 processors of the event loops, and waited for them. With two, the loop polled for a quarter of its time.

A second series had joined flushes, cheaper credits and followers that learn of commits from each other. Single runs of `production`, for 10 to 24 s after 12 s. Runs that the host slowed by a factor of two or more are left out.

| I/O threads | p50 / p99 ms | the loop computes | I/O threads work, in cores |
| --- | --- | --- | --- |
| 1, under a profiler | 4.7 / 9.1 | 78% | 0.81 |
| 1, with lower thresholds for C2 and `prefetchw` for allocations | 4.0 / 8.2 | 72% | 0.86 |
| **2, and 22 processors for the loops instead of 16** | **3.2 / 8.3** | 77% | 1.18 |

One thread is as busy as the loop, so a node has two from six processors on, and the loops' processor set grew from 8 to 10 sixteenths.
Within one disturbed run with one thread, seconds with joined flushes had a p50 of 7.2 ms, and those without 8.1.

With under three processors for each node, on 14 of a busy machine, and so without polling: 70,000 keyed transfers/s with TLS had a p50 of 17 ms with one I/O thread and 26 ms with none, on 8.0 and 7.2 cores. Single runs.

## The TLS engine

One record through `SslHandler` on both sides, in one thread with warm caches; median processor time of seven alternating rounds, in µs, with AES-128. AES-256 took up to 2% longer.

| record | JDK | JDK with ACCP (kept) | BoringSSL |
| --- | --- | --- | --- |
| 300 bytes | 3.3 | 3.4 | 2.5 |
| 2,000 bytes | 4.3 | 3.9 | 2.8 |
| 16,000 bytes | 12.2 | 7.5 | 6.0 |
| bytes allocated | 3,100 | 1,400 | 580 |

The cost is per record, not per byte. TLS was 12% of a loop in the [national workload](national-run.md), so BoringSSL would save about 3%, on a thread that is no longer the limit, and would lose [Ed25519 and P-521 keys](tls.md#provider).

## Variants that were not kept

In the first series, each cell is the median p50 in ms of three or four seconds. Seconds of one variant differ by about 10%.

| variant | `production`, 1 thread | `production`, 3 | `peak`, 0 | `peak`, 2 |
| --- | --- | --- | --- | --- |
| none | 4.7 | 5.5 | 1.50 | 1.44 |
| a: flush connections after starting the calls, so that forwarded ones leave at once | | | 1.41 | 1.43 |
| b: send the bundles before applying | | | 1.57 | 1.42 |
| c: submit the WAL group before applying | | | 1.35 | 1.52 |
| a, b and c | 5.2 | 4.9 | 1.51 | 1.45 |
| those, and poll however long the iterations are | 5.5 | 5.0 | 1.66 | 1.55 |
| never poll | 5.8 | 6.8 | | |

An earlier flush sends more and smaller packets, and each costs its receiver what it saved the sender.

With two threads and joined flushes, a to c together had 3.4 ms against 2.9. On the result's build, each cell below is the median of six or seven seconds.

| variant | `production`, two runs | `peak` | verdict |
| --- | --- | --- | --- |
| none | 3.47, 3.37 | 1.29 | |
| a tick every 10 ms instead of 5 | 3.24, 3.15 | 1.21 | about 6% in all three. Not kept yet: `TrafficMeter`, `MessageDelivery` and the simulator assume 5 ms, and no failover was timed |
| c: the WAL group before applying | 3.48, 3.10 | 1.33 | noise |
| a status every 200 ms instead of 50 | 3.72, 3.08 | 1.29 | noise |
| those three | 3.38, 3.18 | 1.25 | |
| workers take every awaited entry | 4.41, 3.68 | 1.52 | worse |

## Fewer packets between regions

In the [national workload](national-run.md), a machine's three loops took 0.93 cores, where they had taken 2.3, beside 0.78 for I/O threads and 0.34 for apply workers. That build had other savings too.
Each machine then sent 34,000 packets a second, and its virtual network seemed to be the limit. So [a switch](../experiments/flush-interval-switch.patch) set a least interval between the flushes of a connection,
in two rounds of 10 s phases on nine machines. The hosts withheld 1 to 38% of the machines' time, so the tails are noise.

| interval for peers; for clients, ms | thousands of packets a second, on the quietest machine | p50 ms | median of the seconds' p99 |
| --- | --- | --- | --- |
| none | 34, 39 | 75, 69 | 184, 165 |
| 2.5; none | 26, 25 | 76, 72 | 196, 182 |
| 2.5; 2.5 | 24, 24 | 72, 77 | 149, 215 |
| 5; 5 | 21, 20 | 72, 70 | 223, 154 |

Up to 45% fewer packets did not shorten the wait, so it was not kept. A much shorter interval [was kept later](packets-per-transfer.md).

## What stands in the way

The loop is still busy for over 80% of the time, because it spends what it gains on more and smaller iterations. A trace with one I/O thread, of two nodes for 5 s, and for `production` under a profiler; durations are means in µs:

| | `production` | `peak` |
| --- | --- | --- |
| iterations per second | 3,000 | 20,000 |
| an iteration; weighted by its duration | 280; 900 | 30; 180 |
| **input waits for the loop** | **230** | 38 |
| **from then until the iteration's output** | **245** | 25 |
| from then until the socket has it | 75 | 7 |
| a tick, of 170 to 190 a second | 440 | 290 |

So a hop costs what the loop's other work costs, and that profile is flat. Of the loop's time in `production`, apply took 18%, confirmation and reads 12%, peers' messages 12%, ticks 8%, Raft and proposals 6%,
starting calls 6%, encoding bundles 3%, flushing 3% and the status 2%. Code that C2 had not compiled took 6%.

Removing one feature at a time, with one I/O thread, where the whole workload had 4.0 to 4.7 ms. These are single runs, and the host disturbed each.

| without | p50 ms |
| --- | --- |
| TLS | 2.7 |
| random routing | 3.3 |
| subscribers | 3.7 |

**Forwarding was not redesigned.** It halved with the other hops, and is 15% of the round trip. Passing calls on as bytes would save only their encoding, about 2% of the loop. Forwarding on an I/O thread would save two hops
of eight, but would take admission, routing and their timeouts out of simulated code, for callers that do not use the leader. Authorization stays on the loop too, where it takes under 1%.

[A later entry](packets-per-transfer.md) has the longer ticks, and what polling gains on each thread.
