# Idempotency keys and their index

## Problem

With three stateless engines whose caller retried through another after 2 s, 52 of 53 retried payments were paid twice. A client ID
per payment avoids that, and would fill the heap in about 11 s at peak.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Log format | A new command; or a batch of one record under a reserved epoch | The batch. Readers of 0.3.0 parse it, and their Resolve settles it. It costs a header per record |
| Store | RocksDB, 3.0 µs per insert in a prototype with 100 million keys; own sorted runs, 0.7 µs | Runs, which also work on the simulated disk |
| Order in a run | By keyed hash, with computed page positions; or by time and digest, with page directories | The second. Chosen keys cannot skew it, peers can exchange entries, and it gives time ranges. A hit reads one more page |
| Catch-up | Append all runs to the snapshot; or number the keys, and fetch missing ranges | Ranges. A lagging replica fetches only what it lacks, votes meanwhile, and repair is the same code. File names replace a manifest |
| Expiry | The logged timestamp; or a clock that gains only leaders' loop time | The second, since all wall clocks can jump together. Downtime lengthens the retention |
| Keys dated in the future | Refuse them, which would make the exception after a loss of history exact; or accept them | Accept. About 1% of random 26-digit hexadecimal keys parse as ULIDs, and would fail at random |

Only the stores were both built; the other choices were made by reasoning.

## Measurements

Five nodes with 1712 MiB heaps on one idle 32-core machine, 40 shards, 1 million accounts, 1% repetitions, and 100 million random keys
stored. Runs with and without keys alternated on the same cluster, each after a restart. They are short: 15 s measured at peak.

```sh
benchmarks/keys/short-workloads.py
benchmarks/keys/run /data/keys store 100000000 random
benchmarks/keys/run /data/keys measure 384 random-peak.json random-kill.json
benchmarks/keys/run /data/keys measure 19 repeat random-peak.json
```

| Figure | Without keys | With keys |
| --- | --- | --- |
| p99.9 at 25,000 per second, ms | 7.0, 6.2, 6.8 | 4.9, 8.4, 24.1 |
| The same with a twentieth of the memory | | 9.5, 7.1 |
| Longest wait after a kill, ms | 91, 76, 74 | 87, 94, 96 |
| Repetition of an old key, p99, with a twentieth of the memory; one run | | 5.1 ms |
| Largest resident size at peak, MiB | 1936 to 2002 | 1941 to 1959 |
| Transfers per second under overload; one run each | 839,000 of 1,400,000 offered | random 167,000 of 800,000; ordered 274,000 of 900,000 |

The index took 48 bytes per key. The keys were stored at 387,000 deposits per second, in a closed loop; the first 10 million, in another run, at 535,000.
With a twentieth of the memory, the other filters came from the page cache. The cause of the 24 ms run is unknown. HTTP with keys is not measured.

**Capacity misses its goal** of half, or three quarters with ordered keys. All three overload runs also failed the checker, with 2,740, 1 and 11
violations, whose kinds the script did not print; it does now. One keyed overload run on a busy machine had none.
In 25 later overload runs on 8 cores, none gave a wrong answer. One history had 2,397 `LEDGER` violations without the checker's fix in `d447126`,
and none with it, which probably explains the 2,740. Three of eight runs with keys, and one of ten without, had 1 to 16 `WRITE_AVAILABILITY`
violations, with stalls of up to 12.1 s and no election. Their cause is unknown.

In the closed loop, the event loop was saturated. Lookups took 21% of it, half of that in filter probes, and validation with SHA-256 6%.
Most of the rest is per call, and a keyed call carries one record where an overloaded session batches many. Batching keyed calls is the untried next step.

## Changes after the first run

With 10 million keys and 1 MiB of memory, p99.9 was 24.5 ms against 4.0 without keys (one run). Then the runs of leaders got the filter budget first,
uncached filters were read once into the page cache, and seven readers replaced one. Only their sum is measured, in the second row above.

## Wrong guesses

- A seed in which a keyed payment never settled looked like retries outrunning a slow disk, so waiting repetitions now share one lookup. The seed
  still failed: its simulated client stood for release 0.3.0, which cannot send a key.
- Three of twenty seeded bugs survived the first scenarios. An automatic snapshot had flushed the keys before one test's fault began, and no scenario
  had runs that outlived their log.

## Implementation in 0.5.0

Every replica adds each settled [idempotency key](../docs/idempotency-keys.md) to a memory table, and writes that as a sorted **run** when it is full and before each snapshot.
Runs are merged in the background. They are sorted by time first, so a new UUIDv7 or ULID is compared with the newest runs only;
a random key is tested against each run's Bloom filter. Lookups, merges, the scrub and `inspect` verify each page's checksum.

- Only the leader looks a key up, after its term fence, and an answer ends with its term. The key is reserved from before the lookup until the index has it; repetitions and Resolves wait meanwhile.
- An entry has 128 bits of its payload's SHA-256 digest, of which the letter case of a [padded counter](../docs/idempotency-keys.md#rules) replaces 16. One from before replicated format 4 has two CRCs, so its repetition is compared with the record while that is retained.
- Lookups search memory tables too, and a run replaces its sources in one step.
- A snapshot holds the number of keys, and takes effect once they are durable. Start-up deletes later runs and replays the log.
- Each run covers a range of that count. With a range missing or damaged, a replica never answers "absent": it transfers its leadership, and fetches the range from a peer.
