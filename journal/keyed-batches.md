# Batches of keyed appends

**Problem.** Each keyed transfer was its own call: in the client a timer, an attempt and a window entry, and on the node a queue entry, an attempt, a proposal, a held reply and a reply message.
One I/O thread sent 230,000 to 270,000 per second to a node that only acknowledged them. [An earlier estimate](client-threads.md#batches-of-keyed-calls-not-built) rejected batches, because it counted only the call's 5% of the loop.

At 300,000 per second, a process has under one append per shard and millisecond. So what arrives in one iteration is no batch, and the cost per call matters as much as that per record.

## Options

| Option | Verdict |
| --- | --- |
| One call for all shards of a node | Not built. It is eight times larger on five nodes, but a shard without a leader would withhold the other shards' replies, and proposals and confirmations stay per shard |
| A fixed wait for further appends | Not built: it delays every append at a low rate |
| **One call per shard, which leaves at a quarter of the unanswered appends or after 4 ms** | Chosen. It is [the rule of sessions](client-batching.md), over all clients of a thread. The 4 ms keep a long round trip from adding a quarter of itself. Neither number was tuned |
| **The same, but no wait below 16 unanswered appends** | Added, after the calculation below |
| A batch command in the log | Not built. Clients of wire version 4 decode entries, and [compression](call-cost.md#log-bytes) already removes the repeated headers |
| One array for the call's records | Not built. It saves two objects of about 32 bytes per record, and every rule would need a second form for a slice |
| Every rule rewritten for batches | Not built. Lost keys, spellings and state limits have about 1,500 lines of rules, for requests that are rare |
| **The batch accepts only new keys, and passes each other append to the existing rules** | Chosen. No refusal is decided in two classes. A duplicate keeps its reservation and its lookup when it is passed on |

The rule's mean wait and batch size, computed for Poisson arrivals and a constant round trip:

| appends per ms and shard; round trip | without the minimum | with it |
| --- | --- | --- |
| 0.6; 4 ms, as in `production` | 0.12 ms; 1.1 | 0.00 ms; 1.0 |
| 0.6; 25 ms | 2.0 ms; 3.1 | 1.0 ms; 1.5 |
| 0.6; 75 ms | 2.6 ms; 3.5 | 2.6 ms; 3.5 |
| 3.1; 10 ms | 1.0 ms; 7.3 | 1.0 ms; 7.2 |

A shard that has lost history or keys, or has keys of format 2, passes on every append for good. So does every shard while a node is at its state limit. Those still save the costs of the call.

## Traps

- **A mixed reply needs confirmation too**, and counts as stored results if one part is a verdict.
- **`DISK_FULL` and `FENCED` say that no attempt has committed.** An append that continues alone therefore inherits the call's count of attempts, and only its own refusals.
- **One slow append delays its whole call**, for example one that waits for a shard at its state limit. It would do so in every retry, so a call that times out continues as single appends.
- **A Resolve must not overtake an append that waits for its batch**, or that append becomes never. A keyed Resolve first sends its shard's batch.
- **An abandoned client shares calls with living ones.** Such a call is replaced by one without its appends.
- **Authorization accepts any key, but only the caller's sessions.** So a batch with a session's append does not decode.

Appends of one call usually commit in their order, but one that is passed on can overtake the others. No order was promised.

`KeyedBatchScenarioTest` and `KeyedBatchingTest` check these. The simulator checks each part of a reply as it would the reply to a single append, and the seven seeded bugs `key-batch-*` fail directed scenarios.
One checked run of `bench` sent 40,000 per second to random nodes of 8 shards, with 5% duplicates, through a kill, a pause and a restart of all nodes. Its 1.8 million commits had no violation and no refusal.

## Costs by stage

Five nodes and `bench` shared 14 processors of a busy machine, at 120,000 keyed transfers per second from 64 clients on two transports. Each column is one run, with async-profiler on two nodes and the client
for 6 s of processor time and 3 s of allocations. Cells are µs and bytes per transfer. A sample belongs to its innermost matching frame, and differences below 0.3 µs are noise.
The last column also has validation and reservations on the record's bytes, and one object per append in the client.

| | before | with batches | and without garbage |
| --- | --- | --- | --- |
| node: the codec of calls | 0.5; 302 | 0.4; 294 | 0.5; 307 |
| authorization, flow control, routing | 1.6; 266 | 1.1; 34 | 1.0; 43 |
| validation, with the key's digest | 1.2; 482 | 0.7; 523 | 0.4; 153 |
| checks of the sender and the machine | 0.7; 376 | 0.9; 326 | 0.5; 70 |
| reservation and decision | 1.5; 548 | 1.6; 162 | 1.4; 110 |
| proposal, with the entry's array | 0.8; 649 | 0.5; 522 | 0.4; 538 |
| confirmation | 2.2; 353 | 1.8; 204 | 1.7; 293 |
| **these stages** | **8.4; 2,976** | **7.1; 2,065** | **5.9; 1,514** |
| all five event loops, µs | 37 | 37 | 37 |
| client: the library | 6.0; 2,299 | 4.9; 1,966 | 4.0; 1,624 |
| its sockets, µs | 4.7 | 3.4 | 3.3 |

The loops were as busy in each run, because they make smaller entries when they have time. **So this shows no gain of capacity**, and [saturated nodes](client-overload.md#the-other-shards) committed 146,000 per second with batches against 142,000, in one run each. The stages of a call were under a quarter of the loops' work:
apply and credits took 14 to 15 µs, and sockets 13 to 14. Validation of a batch now runs where the call is decoded, on an [I/O thread](io-threads.md) if the node has one.

What remains is flat, and mostly cache misses: no method takes over 0.2 µs. Each record still has its array, its `KeyId` and its `Reply.Applied`.

**Wrong guess:** that a table of primitives would remove the cost of reservations. It removed their garbage, but inserting and removing still take 0.3 µs, since a commit lies between them.

## The client alone

`TransportBenchmark 64 10000 direct keys 16 THREADS` keeps 10,000 keyed appends of 64 clients in flight to a mock node. The builds alternated three times on a virtual machine with 32 cores, whose host withheld much
processor time. The four rows ran side by side on separate processors. Cells are thousands of appends per second, the median of a run's last five seconds.

| I/O threads | before | with batches |
| --- | --- | --- |
| 1 | 267, 228, 267 | 672, 671, 555 |
| 1, with the default pool for callbacks | 237, 222, 293 | 710, 649, 544 |
| 2 | 457, 369, 521 | 1,094, 1,102, 947 |
| 4 | 880, 834, 906 | 1,883, 1,978, 1,500 |

The same machine ran `capacity-keys --rate 200000` with 125 to 414 s of steal time per run. Both builds had a p99 of over 2 s there, so those runs decide nothing.

## Other paths

Single runs on the 14 shared processors, so the latencies mostly show the machine's other load.

| load | result | processor time per transfer |
| --- | --- | --- |
| one payer, 100,000 debits/s for 14 s | all committed; p50 20 ms, p99 202 ms | 8.2 µs on its leader's loop, which had no I/O thread or worker: 2.8 to apply, 0.7 to start calls, 0.6 to decode and validate |
| HTTP, 60,000/s in batches of 100, to random nodes | p50 31 ms, p99 94 ms | 17 µs on the HTTP threads, half of it for the replies |
| HTTP, 20,000/s singly, with a tenth as many reads | p50 10 ms, p99 46 ms | 93 µs on the HTTP threads |

The keyed writes of an HTTP batch share one call per shard (`CallBatch`); that change was not timed by itself. Single HTTP calls are not batched: the socket's write alone takes 21 µs.
Lookups and Resolves remain single calls, and were not timed again [since their floods](lookup-floods.md). They ran at 200,000 to 260,000 per second then.

`EntryBuilder` now joins an entry in a buffer of the thread. That array was 340 of the proposal's 538 bytes in the table above.

## What to try next

- **Fewer packets.** In `national`, 12 transports have 324 connections, and nearly every call and reply is a packet of its own: by calculation about 86,000 batches and 30,000 reads per second.
  If all batches of a thread left together every eighth of a round trip, a connection would send about 220 packets per second in place of 360, for 1.4 ms more of mean wait. That was not built.
- **Shards that have lost history** could accept new keys in batches again once they are open, with one more lookup for the replay marker.
- **Lookups and Resolves** could share calls in the same way. Today each takes a call and, for a lookup, a read round.
