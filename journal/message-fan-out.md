# Bounding the messages of one entry

## Problem

One batch of 10,000 records, each of which sends 1,000 messages, ran every node out of heap, and again at each start. An entry is applied in one
step, holds up to 4,096 records, and could spill only 2 MiB of its messages. The leader cannot refuse it, because it learns the fan-out from `apply`.

## Options

| Option | Why not |
| --- | --- |
| Ask `predictMessages` before proposing | It is optional, cannot see the state at the time of apply, and does not cover messages that send messages |
| Only a limit per record | To bound an entry, it would have to be a few KiB. A record that exceeds it halts its shard, so the same batch would stop the shard for good |
| Spill everything, without a limit | The chunks are stored with the entry's results, which are one array |
| Refuse deliveries while the destination's own backlog is large | Two shards that send to each other would wait for each other |
| **Defer the rest of an entry once it has sent 1 MiB** | Chosen |

Deferral needed no new command or snapshot section: a skipped record already leaves its sequence unsettled, and later batches of its session
already get `OUT_OF_ORDER`. The leader proposes the batch again by itself. Answering `OVERLOADED` would add a client's backoff to each MiB.
An entry may now spill all that it can send, 6 MiB, so the heap keeps about 4 MiB per shard. Apply already waited for a saturated disk after large
results, and that is the backpressure.

Deliveries follow the client records of an entry. With one threshold, a steady fan-out of clients would starve them, so theirs is higher.

## Wrong guesses

- The position inside a deferred delivery seemed to need only a count. It needs the running hash too, and the first delivery of a stream has no hash
  to extend: a position without one stops the pair. The hash is a bijection, so the destination unwinds it from the end of the batch.
- Two readers assumed that a batch's applied records are a suffix of it. The lookup of verdicts then returned the offset of another record, which
  the first test of a Resolve between two parts of a batch found.
- An attempt counted every record above the shard's end offset before its first entry as its own. Concurrent attempts of a deferred batch interleave,
  so both reported the same records as applied. The fault was blamed on idempotency keys, whose reservation excludes it, and on deferral, but a partly
  new batch and its repetition in one entry had it too. An attempt now reads from the entry's results which of its records were not skipped.
