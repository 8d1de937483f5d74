# A diverged leader answered queries wrongly

A model found this in the manual, which admitted it. No hash covered the answer of a query. A leader with corrupt memory returned its own until it was outvoted, and one with a nondeterministic `query` did so for good.

`UnconfirmedQueries` now sends each query, with the hash of the leader's answer, to every voter. They run it at the leader's commit index, which none of them has passed, so they agree even on a value that every entry changes.
A voter whose answer differs sends that answer, and the leader returns whichever has a majority. It logs a warning if that is not its own.

## Options

| Option | Outcome |
| --- | --- |
| Followers pause their apply for each check, and report only a hash ([patch](../../experiments/majority-confirmed-queries.patch)) | Run. A wrong leader answered nothing, and two tests of large results failed |
| That, and an outvoted leader steps down or halts | Not built. Balancing would bring it back, and a reader could depose leaders with a query that returns the time |
| Queries in the log | Not built. Each read would need an fsync and disk space |
| Followers run checks between two entries, and send an answer that differs | Kept. No apply pauses, and no leader changes |

A shard holds at most 4 MiB of queries and answers, and all shards of a node 16 MiB, plus one query each. Further queries wait in a queue of their own, and expire after 1 s. That second now includes stalls of the loop.

## Cost

Every voter runs every query, so a slow one now delays all nodes of its shard, and each query takes another round trip. A query whose answers have no majority gets `UNAVAILABLE`. Later fixes [pace the checks](query-checks-stall-writes.md) and [vote on exceptions](leader-answers-query-alone.md).

Five nodes and a Java client shared three cores of a busy machine, with one shard, the C1 compiler and no writes. The client read one balance in a closed loop for 3 s. These are two alternating runs of each version, so they show only the rough size:

| | Before | After |
| --- | --- | --- |
| One call at a time, median | 0.46 and 0.58 ms | 0.86 and 0.91 ms |
| One call at a time, p99 | 1.6 and 2.5 ms | 3.3 and 3.9 ms |
| 256 at a time, queries per second | 86,000 and 38,000 | 35,000 and 28,000 |

An earlier run of the old version alone had 1.3 ms, 3.8 ms and 39,000.

## Tests

In `QueryConfirmationScenarioTest`, the cases of a wrong leader and of no majority failed without the fix. The simulator's `ReplyChecker` no longer exempts a diverged leader's answers.
`QueryResultScenarioTest` now orders replies by request, because an expiry can overtake an answer that waits for its votes. `diverged-leader-returns-wrong-result --query` shows the bug on real processes.
