# Reads, Resolves, subscribers and HTTP beside peak writes

`benchmarks/other-paths.py` measures every path of this entry, [catch-up](catch-up.md) and [overload](overload.md).
[side-path-isolation.md](side-path-isolation.md) continues it, with deferred polls and the search of a block.

## First measurement

One run each, with 7 to 12 s measured: five nodes with 1 GiB heaps, 40 shards, 12 million accounts, 64 clients and
25,000 transfers/s. The nodes and the generator had 24 of 32 cores at raised priority, but other work kept the load average at
54 to 89. Peak alone had a p99 of 7.0 ms and a p99.9 of 9.9 ms under these conditions, so the tails are upper bounds.
Every `bench` run had 0 violations and no failed call. Times are in ms.

| path | load | goal | rate | p50 | p99 | writes' p99.9 |
| --- | --- | --- | --- | --- | --- | --- |
| linearizable reads | `"readsPerWrite": 1` | p99 of 2 | 24,970/s | 0.95 | 6.6 | 15 |
| | `"readsPerWrite": 40` | 1,000,000/s | 1,000,549/s | 12 | 530 | 31 |
| recent Resolves | `"resolvesPerWrite": 40, "resolveAge": "recent"` | 1,000,000/s | 1,000,549/s | 34 | 1,869 | 112 |
| old Resolves | `"resolvesPerWrite": 0.02`, after 8 s at 200,000 transfers/s | p99 of 10 | 504/s | 1.0 | 6.7 | 14 |
| subscribers | `"subscribers": 10` | p99 of 10 | 249,904/s | 5.8 | 14.8 | 14 |
| HTTP transfers | `benchmarks/http/run URL 25000 12` | twice the Java client's p99 | 25,000/s | 2.2 | 8.2 | 22 |
| replay | `benchmarks/replay/ReplayBenchmark.java` | 500 MB/s | 203 MB/s in a cold JVM, then 647 and 537 | | | no writes ran |

The old Resolves were drawn from all 1.9 million requests of the run. The log cache held under half of them, and the rest came from
segments in the page cache. The replay read 447 MB, also cached.

The profiles of those runs:

- **A million reads or Resolves a second** are answered, but with queues, and the writes' p99.9 rises 3 and 11 times, against a
  goal of 2. This is the worst gap. Each of the four client I/O threads takes 74 to 86% of a core for 250,000 calls/s, and
  each node's loop 68 to 77%, so a backlog drains slowly.
  - Reads: serving takes 24% of the loop, of which the balance lookup is 11 points, and `send` takes 17%.
  - Resolves: finding the details takes 37% of the loop, spread over the run index, the batch header and the session row. The
    nodes' collectors used a third as much CPU as their loops, and two nodes had a degenerated collection (67 and 143 ms) between the two runs.
- **Reads at 25,000/s** miss 2 ms by as much as at 2,500/s (p99 5.6 ms), so the tail does not come from their rate.
- **Subscribers** are answered at the next 5 ms tick, so that a reply carries several records. Their lag is the commit's latency
  (p99 10.1 ms in that run) plus that tick.
- **HTTP** meets its goal at 1.2 times the Java client's p99; the five to seven times in [http-gateway.md](http-gateway.md) were
  measured without raised priority. A request still takes about 93 µs on the HTTP threads: 23% in `write`, 23% in
  `select`, and 28% in decoding and dispatch.

## Method of the later runs

Builds kept the load average between 17 and 90, and the p99.9 of peak alone varied from 8 to 30 ms. Separate runs could not be
compared, so an instrumented build **switched variants every second within one run**, on the nodes and in the generator, and kept
a histogram per variant. Each variant got two to six turns, without the first 150 ms of each. A row below is one such run.
`benchmarks/calls/CallCost.java` gives the cost of a call without system calls.

## A million reads or Resolves a second

| per call, 0.1.0 | node's loop | client's I/O thread |
| --- | --- | --- |
| read | 0.7 µs, 288 bytes | 1.3 µs, 448 bytes |
| Resolve | 1.0 to 1.1 µs, 680 bytes | 1.7 µs, 680 bytes |

Five loops and four client threads therefore allow about 3 million reads or 2.3 million Resolves a second. In a real cluster, cache
misses raise the node's cost to 1.2 and 1.9 µs.

**The guess that calls need batching on the wire was wrong.** By estimate, a client's flush holds about one call per shard, so a batch
would need a delay. Reads take 28% of a loop, and system calls, which batching would not save, 37%. The tail had two other causes.

### The processor that serves the disk

One client thread at a time fell to a third of its speed for up to a second, while the others and the writes were unaffected.
Collections did not coincide. Logging each slow thread's processor showed that 7 of the 16 slowest intervals ended on CPU 31, and at most 2 on any other.
That CPU receives every interrupt of the disk and runs the kernel's block worker.

| 1,000,000/s, separate runs | p99 with CPU 31 | p99 under `taskset -c 0-30` |
| --- | --- | --- |
| reads | 213, 283 | 2.7 |
| Resolves | 564, 212 | 36, 105; 347 at a load average near 80, with 55,560 refused |

### No limit on one connection's share of an iteration

A socket read can deliver thousands of calls, and a commit needs several iterations on three nodes. A connection is now paused after
128 calls other than appends, until the next iteration. The writes' p99 / p99.9:

| flood | no limit | 256 | 128 | 64 or 48 |
| --- | --- | --- | --- | --- |
| reads, 18 cores | 26 / 47 | 17 / 22 | | 17 / 26 |
| reads | 9.5 / 16 | | 12 / 26 | |
| reads | 3.5 / 5.9 | | 3.3 / 5.3 | 4.7 / 17 |
| Resolves, 18 cores | 57 / 79 | 27 / 36 | | 18 / 24 |
| Resolves | 23 / 46 | | 18 / 32 | |
| Resolves | 9.7 / 19 | | 8.6 / 12 | 8.0 / 22 |
| Resolves | 7.1 / 12 | | 7.1 / 10 | 5.6 / 8.0 |

It helps when a node falls behind, and does nothing otherwise. A lower limit was not chosen, because appends wait behind the reads of
their own connection.

The first version **collapsed** in one run: after a 107 ms stall, one node stayed slow, reads waited up to 10 s, and 1.5 million failed.
Each reply summed the sizes of the connection's undelivered frames, and a paused connection has thousands. The sum is now a counter,
and the collapse has not recurred. The first two rows of each flood predate that fix.

### Other attempts

| attempt | before | after | kept |
| --- | --- | --- | --- |
| The client sleeps 250 µs between iterations (`experiments/client-linger.patch`): p50 of reads; of Resolves; writes' p99 beside Resolves | 1.4; 1.7; 18 | 2.6; 8.2; 21 | no |
| Three read rounds in flight (`experiments/pipelined-read-rounds.patch`): p50 at 25,000/s; at 1,000,000/s | 0.40 to 0.42; 1.40 | 0.41; 1.37 | no |
| Sessions are compared without allocation: node's ns per Resolve | 994, 1,027, 985 | 947, 907, 858 | yes |
| One session lookup per call instead of three | 1,489, 1,449, 1,183 | 1,392, 1,295, 1,171 | yes |
| A chain of the run index is walked by a 16-bit mask | 1,392, 1,295, 1,171 | 1,239, 1,299, 1,274 | yes; the gain is within the noise |
| The run index holds the exact session, so the stored batch is not read | 1,289, 1,468, 1,458 | 1,198, 1,249, 1,287 | yes |

The last three rows use one-record batches and the smaller session table, so they start higher. The unchanged client's cost moved
by up to 15% between the same runs, so none of these gains is precise. The batch header was 9 of the 41 points that Resolves took in
a cluster's profile, but skipping that read in a switched run changed no percentile beyond the noise. It costs 8 bytes per cached run.

**Resolves still miss the goal for the writes:** their p99.9 was 10 to 26 ms, against 5.6 beside a million reads. A Resolve allocates
550 bytes on the node, so a collection of 200 ms starts every 2.4 s. The leader of the hottest shards is then near
saturation, and four connections with 128 calls each make an iteration last about 1 ms. Decoding and encoding on other threads would be the next step.

## Subscribers

A waiting poll is now answered when its record is applied, unless the shard answered polls less than 2 ms before.

| polls are answered | lag p50 | p90 | p99 | writes' p50 |
| --- | --- | --- | --- | --- |
| at the 5 ms tick | 5.3 | 8.0 | 12.7 | 1.9 |
| 3.5 ms apart | 4.1 | 6.5 | 10.4 | 2.1 |
| **2 ms apart** | 2.7 | 5.0 | 13.1, with a 30 ms stall of the writes | 1.6 |
| at every commit | 2.3 | 4.7 | 8.6 | 2.2 |

Answering at every commit gains little more, and its cost grows with the product of commits and subscribers.

## Replay

A replay of all shards at once exceeds 500 MB/s once the client is compiled, but **it raises the writes' p99.9 to 57 to 68 ms**. Pages take
about a quarter of each loop: collecting and encoding 13%, and `send` 13%. They come in bursts, one megabyte for each of a node's eight shards.
The collectors and the compilers together use more CPU than the loops meanwhile.

| attempt | writes' p99 / p99.9 |
| --- | --- |
| 0.1.0's two binary searches per cached entry; a separate run | 43 / 68 |
| A sequential walk instead (kept) | 115 / 222 |
| and at most 1,024 cached entries in a subscriber's page | 42 / 57 |
| and at most 256 | 30 / 60 |
| A second run: at most 1,024 cached entries | 24 / 37 |
| and a page pauses its connection until the next iteration | 35 / 59 |
| and a subscriber's page ends at 256 KiB | 14 / 24 |

The 256 KiB limit was kept, and replaces the limit on entries; it was not measured alone. That run replayed 590 to 860 MB/s across its variants.
Over a real network, one shard's replay now takes four times as many round trips. The goal for the writes is still missed, and would need pages to be
encoded and sent by another thread.

## Results

The replay row predates the smaller pages. Single runs of `taskset -c 0-30 benchmarks/other-paths.py` while the changes landed, at load averages of 23 to 80. Peak alone had a
p99 of 3.0 and 3.4 ms, and a p99.9 of 8.1 and 6.8 ms. No run had a violation.

| path | goal | result | writes' p99.9 |
| --- | --- | --- | --- |
| 25,000 reads/s | p99 of 2 | 0.93 | 5.9 |
| reads | 1,000,000/s | p50 0.95, p99 2.7 | 5.6 |
| recent Resolves | 1,000,000/s | p99 36, 105, 347 | 14, 26, 21 |
| old Resolves | p99 of 10 | 11.7, 4.0 | 16, 8.7 |
| subscribers | p99 of 10 | p50 2.3, p99 5.8 | 5.7 |
| replay | 500 MB/s | 292, then 833 and 966; 307, then 664 and 689 | 68, 61 |
| HTTP | twice the Java client's p99 | 4.6 | 7.7 |

The warm-up of the first row had a stall of 1 s with 40 elections. Its cause was not found.
