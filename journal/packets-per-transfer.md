# Packets, polling and periodic work at 25,000 transfers/s

## Problem

`production` took 3.9 times the model's median and `peak` 2.0 times, on 17 server cores. A loop was three quarters busy at a tenth of its capacity, so its cost had to be per iteration, per shard or per message.

## The path of a transfer

| | the model | `peak` | `production` |
| --- | --- | --- | --- |
| hops between processes | 4 | 6; 5 with a delegated commit | 8, for the four calls in five that are forwarded |
| passes through a node's loop | 4 | 6 | 8 |
| hand-offs between a node's threads | 2, for the WAL | 12 | 16 |
| fsyncs in series | 1, after the one in progress | the same | the same |
| p50 of two hops between nodes, ms | | 0.25 | 0.70 |

The last row is the confirmation. A hand-off between polling threads costs next to nothing. A hop costs the queues of three busy threads: the sender's I/O thread, the receiver's, and its loop.

## Method

An idle 32-core virtual machine, five nodes and a million accounts, on `9a576150` with [polling-variants.patch](../experiments/polling-variants.patch). Variants alternated each second after 10 to 14 s of warm-up.
Cells are medians of the seconds: six per variant in `production`, and four or five in `peak`. Seconds of one variant differ by about 5% in `production` and 15% in `peak`. The host withheld 2 and 8 s.
Packets are the TCP segments that all nodes sent to peers, per transfer, acknowledgements included. No run had a violation.

## Each change by itself

Each row adds to the one above it.

| | `production`: p50; p99 ms | packets | `peak`: p50; p99 ms | packets |
| --- | --- | --- | --- | --- |
| before, but with varints | 3.22; 5.7 | 7.3 | 1.54; 4.5 | 7.0 |
| a replica waits for the fsync, and an entry confirms a poll | 3.17; 6.4 | 7.3 | 1.48; 4.4 | 7.1 |
| a tick every 10 ms | 3.06; 6.1 | 7.5 | | |
| a status every 200 ms | **2.95; 5.8** | 7.8 | 1.44; 4.7 | 7.5 |
| a [delegated commit](delegated-commit.md#on-one-machine), kept only for fast commits | 2.92; 6.3 | 6.6 | **1.36; 3.9** | 6.9 |

- **A replica with a pending write** was flushed in every iteration, which is most of the replicas. It now waits for the next fsync or input (`ReplicaFlusher`).
- **A poll's reply cost a ReadIndex round** of eight rows. ReadIndex needs a majority that was in the leader's term after the read arrived, and the acknowledgements that commit an entry which was appended after the arrival show exactly that.
  They are counted under the same conditions as those of a round. So a poll with records waits for that entry, if there is one. An empty reply keeps its round, since it claims that nothing was written until the deadline.
  These two changes are within the noise, and stay because they are less work.
- **A tick and a status** stop the loop for 0.4 to 1 ms. They run less often only while a node has over 10,000 inputs a second. Budgets adapt once per tick, so a node with queued calls keeps the 5 ms.
  Failure detection under load is up to 5 ms later. The simulator still ticks every 5 ms.
- **Rows use varints.** An entry's row has about 18 bytes of fields instead of 67, and an acknowledgement 18 instead of 49. `peak` sent 1,440 bytes per transfer to peers, where a run without varints on another machine had sent 1,790.
- **Not kept:** a voter counts as late after 5 ms instead of 1. That had 2.96; 6.1.

## Polling

| threads that poll, of the loop and two I/O threads | `production`: p50 ms; server cores | `peak` |
| --- | --- | --- |
| all | 2.95; 17.4 | 1.44; 16.7 |
| not the clients' I/O thread | 3.19; 14.6 | 1.65; 12.8 |
| only the loop | 3.86; 13.9 | 2.03; 11.2 |
| **one I/O thread**, in other runs: both poll | 4.13; 12.2 | **1.35; 11.9** |
| only the loop | 4.64; 12.2 | 1.82; 10.7 |

Waking a sleeping thread costs about 0.1 ms here, so no polling is free to remove. But without TLS one I/O thread is as fast as two, so **a node starts the second only with TLS**.
In a run on a slower host, `peak` without any I/O thread had 2.11 ms on 7.3 cores, against 2.05 on 16.6 with two. That is not the default, because the loop limits the capacity.

With each node pinned to four processors of its own, and so with one I/O thread, `production` had 4.80 ms on 10.0 cores without polling, 4.28 on 11.5 with a polling loop, and 4.05 on 11.6 with both polling.
That stays a switch: on a real 4-core machine, the kernel's network needs those processors.

## Paced flushes

A virtual network may take 40 µs of processor time per packet, and unlike a busy I/O thread it does not slow the sender down. So a node writes to a peer whose base round trip is 2 ms or more at most once per 250 µs (`FlushPacer`).
That bounds a pair at 4,000 packets a second, where `production` sends 5,000 to 9,000, and costs a hop 0.13 ms on average at most.

It was timed only where the limit hardly applied: `production` at 8,000/s through the fault proxy with a round trip of 2 ms, on 14 busy processors, for eight alternating seconds per variant.

| interval, µs | none | **250** | 500 | 1,000 |
| --- | --- | --- | --- | --- |
| packets per transfer | 4.1 | 4.0 | 3.4 | 2.7 |
| p50 ms | 25.1 | 25.4 | 25.3 | 26.0 |

## What stands in the way

**A node sends as many packets as its I/O thread can.** In `production` that is 38,000 a second to its peers, with about two messages in each. Every saving above went into more of them.
A packet costs its two nodes about 30 µs, by a profile of the I/O threads: 8.5 in `send`, 4 in `recv`, 8 in TLS, 2 in decoding, and the rest in Netty. So the I/O threads work for 1.2 cores, and three quarters of the packets pass the peers' thread.
One thread for peers and clients lengthens the confirmation from 0.70 to 1.15 ms, which shows how much that queue matters.

The loop's profile is still flat: apply 17%, peers' messages 13%, confirmation 7%, starting calls 6%, Raft and proposals 5%, ticks 4%, bundles 4%, reads and polls 4%, flushes 4%, and polling 25%.

**The processor time of `production` cannot be halved at its latency.** Apart from polling, the loops, the I/O threads and the rest work for 3.6, 6.2 and 2.4 cores.

[Whole runs](time-breakdown-0.6.0.md#after-the-changes-of-packets-and-ticks) are still slower than 1e01aa45.

[lazy-flushes.patch](../experiments/lazy-flushes.patch) lets the messages of reads, polls and credits, which no commit waits for, share the next packet to their peer. It was timed once, in `production` for eight seconds per variant, while the host withheld 99 s.
It was not kept, because the ranges overlap and it should lengthen each read. A quiet run would decide it.

| | p50 ms, with the range of the seconds | packets per transfer |
| --- | --- | --- |
| unchanged | 5.8 (5.1 to 8.2) | 5.3 |
| those messages wait for up to 250 µs | 5.2 (4.0 to 7.3) | 5.1 |
| for up to 1 ms | 6.8 (3.7 to 10) | 4.2 |
| all messages wait for up to 125 µs | 5.8 (5.3 to 12) | 4.8 |

| Not built | Why |
| --- | --- |
| The peers' sockets on both I/O threads | A node learns the peer and class of an accepted socket only after it has given it a thread |
| Followers apply before the commit, which removes the confirmation | A truncated entry would need a rollback of any state machine |

## Wrong guesses

- Fewer flushes of replicas and fewer rows were to shorten the iterations, and so each hop. The loop was not the fullest queue.
- Polling was taken for waste. It is 5 of the 17 cores, and buys a quarter of the median.

## On five 4-core machines

**Question.** What does `production` take on the machines that docs/sizing.md recommends, beside the model and 0.5.0, and do paced flushes or polling help there? One machine has neither their round trip nor their cost per packet.

Five virtual machines with one node each, and one 8-core generator, with an idle round trip of 2 ms and mutual TLS. Each run of `production` had 25 s after 25 s of warm-up, and none had a violation.
The code was de4a4d50, before the client paced its sends. **Each row is one run**, in this order, and the host withheld up to 25% of a server's time.

| | p50 ms | p99 | p99.9 | Withheld from the generator |
| --- | --- | --- | --- | --- |
| the model | 3.9 | 12 | 37 | not measured |
| **default settings** | **20.7** | 59 | 102 | 24% |
| flushes to a peer at most every 1,000 µs | 23.3 | 90 | 135 | 2% |
| polling | 25.5 | 112 | 157 | 43% |
| the model | 5.1 | 35 | 52 | not measured |
| 0.5.0 | 48.3 | 260 | 349 | 2% |
| the model | 5.3 | 28 | 48 | not measured |

The median is 4.1 times the model's median run, against 9.5 for 0.5.0 and a goal of 3. Neither switch showed a gain, so both keep their defaults.

With default settings, the mean of 22.7 ms was 6.1 between client and node, 5.1 of forwarding, 7.0 of commit, 3.1 of confirmation and 1.4 in the generator, the client and the queue.
**That is four round trips where the model has two, and each takes 3 to 7 ms under this load.** A server sent 38,000 to 50,000 TCP segments/s, its tunnels' included, and spent as much time in the kernel as in the product. Leader routing would remove one round trip; it was not run here.
