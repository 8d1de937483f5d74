# The checks of queries stalled writes

A model found three regressions of [confirmed queries](diverged-leader-answers-queries.md) on real processes. A leader repeated each check to every voter from 100 ms on, also to congested ones, with a window above the congestion threshold. Followers ran every copy, however old, before they replicated.

- A check is repeated after 750 ms to voters without a vote, and to all only if a majority has voted without agreement. No client's query goes to a congested peer.
- A shard's leader runs no further query while one has waited 100 ms for votes, or while its share of 512 KiB of queries is in flight.
- After a query of 2 ms or more, it pauses queries for up to seven times that duration, at most 2 s. Without this, the second script still stalled for 5.5 s.
- A voter drops a check 750 ms after its receipt.

| Script | Longest stall before | After |
| --- | --- | --- |
| `balance-queries-stall-writes-on-slow-link` | 14 to 20 s | 2.3 s |
| `repeated-query-checks-stall-writes` | 10 to 12 s | 1.4 s |
| The same with 400 queries of 3 ms | 9.4 s | 0.5 s |
| `lagging-follower-runs-stale-queries` | 9.5 s | 0.0 s, measured without the pause |

Each time after the fix is from one run on a busy machine.

## Cost

Queries are slower under overload, and some fail. The scan on the slow link had 724 answers and 447 failures in 20 s; 1e01aa45 had 186 answers per second and no failure. Queries of 3 ms had 1793 answers and 227 failures, against 9816 answers.
A lost check can pause its shard's queries for 750 ms.

## Tests

In `QueryConfirmationScenarioTest`, `voterThatHasVotedRunsNoRepeatedCheck` and the smaller window of `unconfirmedQueriesAreLimitedAndDelayNoOtherCall` failed without the fix. `repeatedSlowQueriesPauseLaterOnes` covers the pause, and `laggingFollowerRunsNoExpiredCheck` the expiry.
