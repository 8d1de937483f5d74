# One event loop per node

Apply has since moved to [worker threads](threads.md) under load.

## Problem

Forty shards per node can share one thread or be spread over several. The goals conflict: a p99.9 near 2 ms at
25,000 transfers/s on about one core per node, and 2,000,000 transfers/s at capacity.

## Estimate made before building

| | one loop | a loop per group of shards |
| --- | --- | --- |
| thread hand-offs in a commit | 2, to the WAL thread and back | 2, plus 6 between socket and shard threads unless connections multiply |
| frames per peer and iteration | 1 for all shards | 1 per loop |
| cost at 2,000,000/s, spread over 5 leaders | about 150 ns a record to apply (30% of a core) and 520 MB/s of socket copies (25%) | the same, divided |
| cost at 2,000,000/s on one shard | the leader sends 1.2 GB/s: about a full core | the same, since a shard has one loop |
| simulation | the node is one deterministic object | cross-loop queues need simulating |

Several loops help only above the capacity goal, and cost latency and CPU at peak.

## Decision

One loop owns every shard and every client and peer socket. A machine with more cores runs more nodes. Related choices:

- **Payloads are immutable heap arrays.** The log, the WAL queue, the segment writer and four followers share one array
  with no reference counts. This relies on a concurrent collector.
- **The Raft log is entirely in memory**, so consensus never waits for a read. A follower behind the cache gets a snapshot.
- **Only leaders serve reads.** A follower read needs a round trip to the leader for the read index anyway. Forwarding
  the read costs the same hops, and needs no second protocol. Leaders are spread evenly, so the load is too.
