# Sharing a node by cost

## Problem

In 0.3.0, a client with 200 writes a second had a p99 of 3.7 to 5.7 s beside one that sent 1 MiB records, Resolves of 4,096
sequences or history reads. The limits counted calls, and three resources served their work in order of arrival: the event loop, the
WAL and the reader thread.

## Options

| Option | Verdict |
| --- | --- |
| Stop reading a connection that has a fixed cost in flight | Not built. One shard without a leader would block the others, and unanswered pings would make the client resend everything through another node. A fixed window also limits throughput over long round trips |
| A rate per connection, lowered while light callers are slow | Not built. It reacts only after the first burst is in the WAL, and it would throttle a cluster that is slow for lack of processors |
| **Keep each resource's queue short, and queue fairly in front of it** | Chosen, because it holds a call back only while that resource is busy |

## Design

- `CallScheduler` starts calls for 1 ms per iteration, by start-time fair queueing. A call costs its measured time and 1 ns per byte.
- Within a connection, each shard has four flows: writes, Resolves, log reads and queries. A flow has about 1 MiB of lookups in flight.
- While 1 MiB waits for the WAL, a connection has at most 512 KiB of writes in flight.
- A flow that is 250 ms behind refuses new calls. The client then resends only the refused batch and those after it. A call that has
  waited 1 s, or whose connection has closed, is dropped. Calls carry no deadline, so a shorter request timeout is not seen.
- Polls may wait for records, so they cannot hold a window. A shard reads two pages at a time from the disk instead.

## Measurements

`benchmarks/greedy-client/run`, one run of 8 s per row on an idle 32-core machine. No run had an election or a failed call of the light client.

| Greedy client | Its calls/s | p99 of the writes, ms | p99 of old Resolves, ms |
| --- | --- | --- | --- |
| 100,000 Resolves of 4,096 sequences | 2,417 | 19.7 | 168 |
| 40,000 reads | 455 | 13.0 | 20 |
| 40,000 polls | 4,703 | 7.0 | 6 |
| 1 MiB records of zeros, disks delayed by 5 ms | 58 | 153 | 38 |

The last row was a mistake in the benchmark: entries are compressed, so it now sends random bytes. That version also let every connection have
one write in flight, so five leaders put 5 MiB ahead of each small write. Now a write above 512 KiB waits for an idle WAL, and then for a random
part of the busy period, so that the leaders do not start together. At a load average of 60 to 95, with both versions running at once, that moved p50 from 215 to 52 ms
and p99 from 655 to 485 ms, at an equal rate of large records.

## What remains

A small write still waits for a whole large record, and for several when leaders start them together. All HTTP calls of a node share one queue.
A forwarded call takes its turn at the node that received it, not at the leader. The simulator does not run the scheduler.
