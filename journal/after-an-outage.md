# The seconds after an outage

## Problem

On 8 cores, `chaos random` at full size stalled writes for 8.2 and 10.2 s, and `chaos wiped-disk --scale 0.2` for 5.8 to 6.2 s. The
simulator passed, because processor time is free there.

## Evidence

I killed all five nodes for 10 s at peak, with nodes and `bench` on 8 cores of a busy machine, and sampled every process. The stall was 12.3 s:
about 4 s until the elections, and 8 s from there to the first commits. I had expected the load to dominate.

| Cause | Evidence | Change |
| --- | --- | --- |
| The compilers of five JVMs | 30 to 50% of all samples, for 25 s | A local cluster with under two processors per node uses only C1. Its cost to a warm node was not measured |
| Reads and Resolves ahead of writes | By calculation: a client sent up to 20,000 calls at once, and a node took 128 per iteration, so the writes behind them timed out | [Flows per shard and kind](share-by-cost.md). The client resumes 256 tasks per shard at a time, sessions first |
| Every session retried by itself | By calculation: 200,000 sessions send 400,000 attempts a second | After 250 ms of `NO_QUORUM`, a shard gets one probe per 50 ms |
| The application's Resolves ahead of the sessions' | A trace showed the latter waiting up to 1.7 s, and 850 of them refused | After a failure, the former start at 16 per shard instead of 512 |

The one `STATUS_AVAILABILITY` report was a gap of 4 s in which `bench` sent no probe. Its probes shared the JDK's timer thread with the retries of
900,000 transfers, which is the likely cause; the retries now have their own. Also, the end of a fault waited for another fault's choice of a leader, which could hide a stall.

## Results

These are single runs, and the changes were not timed one by one.

| Longest stall, s | Before | With the first three changes, four clusters on one disk | With all four |
| --- | --- | --- | --- |
| All nodes killed for 10 s | 12.3, on a busier machine | 3.7 | |
| `random`, seed 273157385 | 10.2 | 4.8 | |
| `wiped-disk` | 5.8 | 5.3 | |

After 7 s without a majority, 5,000 clients that resolve had their first commits within 264 ms and normal latency after 3 s, with 1 million accounts on 32 cores. The goal is 1 s.
The backlog is 175,000 transfers, most of which need a Resolve and a new append, and as many reads. It drained at 45,000 to 128,000 transfers a second.

## What remains

The margin on 8 cores is small. Five nodes that start together take 3.5 s to load, and half of the loading threads' time is in `LongTable.restore`.
A snapshot that kept the table's layout would remove that. Recovery then waits up to 1 s for a silent peer.
