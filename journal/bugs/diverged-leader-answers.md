# A diverged leader answered before it was outvoted

A model found this in the manual, which admitted it. A leader whose state machine is nondeterministic returned its own result, and halted only at the next hash check.

`UnconfirmedReplies` now holds each reply with results until a majority has reported the same hash of all results at that index or a later one.
The query also announces the commit, and a follower applies up to 16 KiB at once on its event loop.
`ResultConfirmationScenarioTest`, `DivergenceTest` and `diverged-leader-returns-wrong-result` show it.
With the confirmation switched off, four of the six cases of `ResultConfirmationScenarioTest` fail, one of them with a wrong verdict.

Each write takes another round trip and the followers' apply. A bare majority with one diverged replica answers nothing. The first version had these faults:

| Fault | Change |
| --- | --- |
| In `BacklogScenarioTest`, flow control took the followers' backlog for network delay, and writes stalled for over 5 s | The wait counts as queue delay, which left 14% resends. Its mean also shrinks the budget from 100 ms on |
| A failover with round trips of 800 ms exceeded 5 s | A candidate opens its slow replication connections during the election |
| A leader that paused for its held bytes never reached the index of the followers' reports | It applies while such reports could complete a majority |
| Seed 25: a report carried a term that was not durable | Reports carry none |

[Queries](diverged-leader-answers-queries.md), [messages](diverged-leader-delivers-messages.md) and [copied states](copy-confirms-its-donor.md) have their own entries.

## Two tests that needed the wrong answer

The full CI found both. `FlippedBitTest` required that a transfer of 5,000 from a balance of 100 is answered as posted. It now requires `INSUFFICIENT_FUNDS`.

In default seed 57, `WrongResults` diverges the leader of three 0.4 s after a follower has installed a snapshot. That is a tie, and the test waited for answers before it
replaced the node, which only the diverged leader's own results could have satisfied. In a tie it now replaces the node first, and then requires every answer.
