# Partly open: a leader alone rebuilt the messages that a destination had lost

A model suspected this from the code, and a directed simulation confirmed it. A leader whose `recoverMessages` found nothing skipped five credits that the other replicas would have rebuilt.

`Backfill` delivered without the confirmation that other messages have. It now waits until a majority has the leader's results, and sends each page to the voters [like a query](bug-diverged-leader-answers-queries.md).
They rebuild its messages and report their hash. If a majority has another hash, the leader delivers nothing and transfers its role. No replica halts.

Each page crosses the network to every voter, and takes one or two more round trips. That was not timed. `PairRecovery` still calls `recoverMessages` on the leader alone.

`BackfillFailureScenarioTest.leaderThatRebuildsOtherMessagesThanTheMajorityDeliversNone` failed without the fix. There is no script.
