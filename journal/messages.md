# Messages between shards

## Problem

With 40 shards, 97.5% of transfers pay an account on another shard. In 0.3.0 that credit depended on a client or a relay process: a trial over HTTP
left 1,644 payees unpaid. The cluster has to deliver it, without doubling its work, and without filling the heap while a destination is down.

## Method

All variants are switches in [message-variants.patch](../experiments/message-variants.patch). The first plan was to count entries and frames on real
nodes, on the assumption that counts do not depend on other load. They do: a starved loop batches more. The same build gave 1.07 and 0.77 entries
per transfer in two runs, on 32 cores with a load average of 22 to 64. So the tables come from the simulator, where one seed gives exact counts.
Its network takes 60 µs and its disk 330 µs, and processing takes no time, so the lags only compare the variants. No latency was measured on an idle machine.

## Who sends, and when

`DeliveryExperiment`: five nodes, 40 shards, 50,000 transfers of 128 bytes at 25,000/s. Counts are per transfer, between nodes.

| Variant | Entries | Frames | Bytes | Credit lag p50 / p99, ms |
| --- | --- | --- | --- | --- |
| No messages (every transfer within its shard) | 0.94 | 4.09 | 1,204 | |
| The source's leader sends at once | 1.84 | 6.66 | 2,234 | 1.25 / 2.05 |
| It waits 0.25 ms for a frame | 1.84 | 6.37 | 2,233 | 1.29 / 2.11 |
| The destination waits 1 ms for an entry | 1.50 | 5.01 | 2,070 | 1.61 / 2.74 |
| **Both waits** | 1.50 | 4.59 | 2,073 | 1.69 / 2.81 |
| Both, with 2 ms for an entry | 1.42 | 4.44 | 2,025 | 1.77 / 3.43 |
| The source's follower on the destination's node sends | 1.52 | 4.52 | 1,976 | 2.21 / 5.48 |
| The same, with a commit notice after each commit | 1.52 | 6.60 | 2,341 | 1.65 / 2.75 |

The follower needs no network, but it learns of a commit only with the next entry. Telling it sooner costs four frames in order to save one. It also
needs the leader as a fallback whenever two shards share no node. So the leader sends.

The wait for an entry saves more frames than entries, because all shards of a node end their wait together. Both waits apply only while a WAL
write is in progress, whose completion wakes the loop. An idle node has no timer below 5 ms, and so does not wait.

Acknowledgements are logged once a second. A pair carries 16 messages a second at peak, so prompt ones would be as many as the messages.

## Where the backlog is

`OutboxExperiment`: one source with 625 transfers/s, of which one in 40 goes to a destination that is unreachable for ten minutes. A node holds 39 such sources.

| Outbox | Backlog in the heap | Time to clear |
| --- | --- | --- |
| In the state | 862,500 bytes, and in every snapshot | 11 ms |
| The log: rebuild the messages from the records | 2,300 bytes | 2,040 ms |
| **In the state, spilled to the history** | 7,804 bytes | 28 ms |

A probe is sent every 250 ms, so a return can take that much longer. The log variant reads 40 records for each message, here at one page per tick. It also needs a function from a record and its result to the messages,
which not every machine has. Storing every message beside its result would remove that need, but add about 70 bytes to each transfer on disk; this was not built.
Spilling writes nothing while the destination is healthy. It is an apply rule, so that a chunk is at the same position in every replica's history.

On five real nodes at peak, on an overloaded machine, a backlog of 45 s (29,000 messages) cleared in 0.7 s with spilling and in 2.9 s from the log, in one run each.

The scan of the log exists all the same, as `Backfill`: an upgrade needs it, and so does a destination that lost messages which it had acknowledged.

## Wrong guesses

- A reserved client ID for delivered records could collide with one that a 0.3.0 client already uses. A reserved range of epochs cannot.
- Waiting for a delivery at the destination, by pair number alone, is wrong after the source lost history: the number was already used. The call goes to the source, which knows the stream.
- State for every pair from the start would take 2.5 GB with 4,096 shards, so it is created on first use.
- A probe that reached the new leader through the placement was answered, but the deliveries still went to the old one, for good. Three of 18,500 seeds found it, all with
  shards that shared no node. The leader now names itself in answer to a probe.

## Implementation in 0.5.0

On a busy node, a message waits up to 0.25 ms to share a frame with other traffic, and about 1 ms at most to share an entry with a client's command.
After 250 ms without a receipt, a source sends only probes until the destination says where to continue. The first batch of a pair, and the last of a stream, needs its receipt before the next is sent.
A pair that was ever used takes about 190 bytes of heap per replica, and no traffic while idle.
When a pair sends while its backlog is 2 s old, or while its shard's backlog exceeds 4 MiB or an equal share of 16 MiB, its messages are **spilled** into the source's history, in chunks of about 16 KiB, of which the heap keeps about 100 bytes each.
