# Shards that stall under overload

## Problem

At 1,000,000 transfers/s from 4 clients, with 32 MiB of retention, one run in seven of 0.3.0 reported a violation whose kind was not
recorded. It could have been a wrong answer.

## Evidence

Six further runs of 25 s on an idle 32-core machine used 0.3.0 with one addition: a leader printed each period of over a second in
which it refused every append of a shard.

| Run | Committed/s | Longest stall, ms | Periods over 1 s | Longest period, ms | Its refusals | Of those, with nothing uncommitted in the shard |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 782,000 | 3,091 | 16 | 2,050 | 29 | 29 |
| 2 | 850,000 | 2,452 | 17 | 1,773 | 26 | 21 |
| 3 | 814,000 | 2,348 | 27 | 1,936 | 23 | 23 |
| 4 | 845,000 | 2,544 | 24 | 2,482 | 29 | 26 |
| 5 | 992,000 | 104 | 0 | | | |
| 6 | 923,000 | 4,558 | 25 | 4,340 | 54 | 51 |

No run had a wrong answer or a violation, and the slowest status took 51 ms. The stalls reach to within 10% of the limit of 5 s, so the
violation was very probably `WRITE_AVAILABILITY`. That is an inference: the violation itself did not recur.

## Cause

Once the disk falls behind, a node admits 2.4 MB of uncommitted records for all its shards, in order of arrival. A session that has
just been answered sends again at once and takes the freed bytes. A refused session backs off for up to 512 ms and finds the limit
reached again. With four clients, all sessions of a shard can lose for seconds. The limit on the disk's backlog, the other suspect,
ended none of the 109 periods.

## Decision

A shard without an uncommitted record is admitted beyond the shared limit, up to a further `maxUncommittedBytes`. So admission delays it
by one backoff at most. A fixed share per shard was not built, because it would cap a hot shard while the others idle.

This shares the disk among shards, not among the sessions of one shard. The overload itself begins when the disk's rate into new blocks
halves, and the runs had 64 to 197 leader transfers each.
