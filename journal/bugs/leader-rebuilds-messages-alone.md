# A leader alone rebuilt the messages that a destination had lost

A model suspected this from the code, and a directed simulation confirmed it. A leader whose `recoverMessages` found nothing skipped five credits that the other replicas would have rebuilt.

`Backfill` delivered without the confirmation that other messages have. It now waits until a majority has the leader's results, and sends each page to the voters [like a query](diverged-leader-answers-queries.md).
They rebuild its messages and report their hash. If a majority has another hash, the leader delivers nothing and transfers its role. No replica halts.
That hash is SHA-256, because a CRC is [the same](leader-answers-query-alone.md) for all payloads of one length that end with their own CRC.

`PairRecovery` had the same mistake when it [matched an orphan](audit-orders-redelivered-credit.md) with a record. Such a leader logged a paid transfer's credit as an orphan without a transfer, which the audit and the check of corrections rely on.
It now has the voters rebuild the messages of that record, and repeats the step until a majority agrees. An exception still means that the record has no messages, on every voter, so it blocks no recovery.

## Cost

Each page crosses the network to every voter, and takes one or two more round trips. So does the entry of each orphan whose key the source has committed. That was not timed.
A search with such an orphan waits while `recoverMessages` has no majority for one result.

## Tests

`BackfillFailureScenarioTest.leaderThatRebuildsOtherMessagesThanTheMajorityDeliversNone` failed without the fix, as did `OrphanScenarioTest.orphanIsMatchedAsByTheMajorityIfTheLeaderRebuildsOtherMessages`
and `orphanIsSettledOnlyOnceAMajorityHasRebuiltItsMessage`. There is no script.
