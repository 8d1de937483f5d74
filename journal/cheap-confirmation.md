# Confirmation with fewer hops and rows

## Problem

Release 0.5.0 confirms every result and every answer with a majority. A profile of `production` attributed 30% of its median to the confirmation of queries,
and 12 of 19.5 rows per transfer to both. It also put 89% of the followers' entries back on the event loop. A loop is 95% busy even at 25,000/s,
so a request waits for its number of hops times the length of an iteration, and the reads' rows lengthen the writes' iterations.

## A query's votes are its ReadIndex round

A query waited for a round, possibly behind the one in flight, and then for its votes: four to six hops, and 16 rows. It now takes two hops and four rows.

ReadIndex needs the leader's commit index at the query's arrival, and then a majority that was still in the leader's term after that arrival.
A check leaves after its queries have arrived. A follower runs it only if it would acknowledge a round at that moment: it follows the sender in that term,
has recovered, and has no conflict with the leader's log (`Raft.canConfirmLeader`). So a majority of votes is such a round. A recovering replica used to vote; it may have
forgotten a later term, so it no longer does. The metadata shard takes no votes, and keeps its rounds. A refusal of a fenced reader needs neither, since a session never reopens.

Running the round beside the votes would have saved the same hops without this argument, but none of the round's eight rows.

The queries of one flush share a check and a SHA-256, up to 64 of them. If the leader's hash gets no majority, each query gets its own check, so one nondeterministic query
fails no other. A query that threw, or that has 2 KiB with its answer, starts alone.

## The leader asks only a majority

`VoterSelector` takes the followers in the order of their IDs from the leader's on, and passes over one that is late, copied or has computed other output.
Late means 1 ms more than twice the delay within which a majority last answered. A request that is itself that old goes to all voters.
A follower that is passed over gets a request every 20 ms, or every 100 ms while it is silent, for which nothing waits.

| Option | Why not |
| --- | --- |
| Ask the followers whose acknowledgements committed the entry | The pair would change with most entries. A follower that is asked now and then has often lent its state to a worker, and must first apply a tick's entries. Not built |
| Exclude a late follower for a fixed time | A lasting fault would cost a timeout per period, and false alarms would soon exclude all four. Not built |

A late check goes out with the current commit index, because the further voters may have passed the first one.

## Awaited entries go to workers at once

Workers used to start only at a tick, so an awaited follower applied on the loop. Now the loop applies the first 16 KiB of awaited entries of an iteration, and lends the other states
at the end of the flush. A worker takes those first, and wakes the loop when it has finished them.

## Each step by itself

A switch chose the variant at random for each second of a run, on 32 idle cores with a million accounts. The hand-off began at 2 KiB. All variants have the keyed append without `CheckSession`.
Cells are the median of the seconds' p50 in ms, for three runs with two to five seconds per variant. The host withheld 31, 20 and 1 s of processor time from them.

| | `production` with TLS | `peak` | random keys, 150,000/s |
| --- | --- | --- | --- |
| 1e01aa45, in alternate runs | 2.9, 2.8, 2.2 | 1.3, 1.8, 1.0 | |
| none of the steps | 8.2, 7.2, 5.0 | 1.6, 1.5, 1.6 | 17, 17, 8.5 |
| **all steps** | 7.7, 8.6, 5.1 | 1.8, 1.6, 1.7 | **11, 11, 6.1** |
| but queries wait for a round | 7.5, 6.7, 5.3 | | |
| but all followers are asked | 8.0, 7.3, 5.1 | 1.8, 1.5, 1.7 | 9.6, 9.3, 5.6 |
| but the loop applies awaited entries | 7.7, 6.5, 4.6 | 1.8, 1.8, 1.7 | 14, 15, 6.1 |
| but workers take every awaited entry | 7.6, 7.3, 5.5 | 2.1, 2.3, 2.1 | |
| no confirmation and no round, as a bound | 3.7, 3.5, 2.8 | 1.2, 1.1, 1.2 | |

**The steps did not lower the median of transfers at 25,000/s.** They gain near capacity, mostly through the workers. A hand-off of every entry costs `peak` 0.5 ms.

## What stands in the way of `production`

A profile of the loops at 12,000/s on a busy machine was flat: socket writes with TLS 20%, reads and decoding 15%, apply 12%, confirmation about 10%, ticks and status 10%, and nothing else above 7%.
With a fixed cost `F` per iteration and a share `u` of the loop for work per transfer, an iteration lasts `F / (1 - u)`. At 25,000/s `u` seems to be near three quarters, which would explain why confirmation doubles the median with only two more hops.

The same method, with seven to nine seconds per variant and later features in the build. The host withheld 37, 1 and 1 s; 1e01aa45 had 3.6 ms in one run, with 12 s withheld.

| `production` with TLS | p50 | median of the seconds' p99 |
| --- | --- | --- |
| none of the steps | 12.4, 6.3, 6.2 | 25, 17, 18 |
| the steps above | 10.3, 7.4, 6.4 | 23, 14, 13 |
| and a hand-off only from 16 KiB on | 10.4, 6.8, 5.5 | 20, 14, 12 |
| **and credits wait for the entry of a busy shard (kept)** | **9.6, 6.0, 5.2** | **16, 13, 10** |
| that, but all followers are asked | 11.0, 6.7, 5.9 | 21, 15, 15 |
| that, and forwarded calls share the replication connection | 10.1, 6.4, 5.5 | 19, 13, 16 |
| that, and a polling thread makes the `send` calls | 9.5, 6.7, 6.4 | 18, 14, 14 |

At 150,000/s with random keys, the larger threshold cost 0.5 to 3.7 ms of 9 to 12, and with the credits' wait the medians were 15, 8.6 and 9.7 against 12, 9.0 and 9.4.
The credits' wait lowered entries per transfer from 0.75 to 0.61 in a trial on a busy machine. A credit waits until its shard has had no command for 10 ms at most; its lag was not measured.

**The goal of 1e01aa45's median is missed by a factor of about two.** The last two rows, which are in [send-variants.patch](../experiments/send-variants.patch), cut `F` and gained nothing: presumably shorter iterations only make more and smaller entries.
That leaves `u`, the work per entry and per call on each loop. More loops per machine divide it, and so would batches of keyed calls and decoding off the loop.

## Wrong guesses

- Fewer rows were to shorten the iterations. In one run on a busy machine, rows fell from 20.6 to 12.1 per transfer, but the socket writes that carry them only from 1.73 to 1.60.
- The selector first limited each measured delay to 25 ms and a round trip, so that an outage would leave no long timeout. Once the majority needed over 12 ms, no follower
  could then count as late, and every call waited for the slow one. Only the timeout is limited now.
