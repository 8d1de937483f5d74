# A slow replication link shrank the budget of appends

A model found this in full-size `chaos paused-leader`, which stopped finishing once [replies waited for a majority's results](diverged-leader-answers.md).
Its leader reached 5,103 and 3,420 of the required 50,000 uncommitted records.

Flow control took every wait for results beyond a round trip for the followers' backlog. Heartbeats measure that round trip on the CONTROL connection,
but reports travel on REPLICATION, which the scenario delays by 1.8 s. A trace showed a wait of 1.7 s beside idle followers, and a budget of 58 KiB.

Each `ResultReport` now says for how long its sender has had unanswered queries. The wait counts only up to that time of the fastest majority, and the traced budget grew to 22 MiB.
A report has four more bytes. `SlowReplicationScenarioTest` fails without the fix: 1,748 of 10,000 calls were answered.

**Wrong guess:** that the wait beyond the commit latency is the backlog. Saturated loops lengthen a commit too, so both tests of `BacklogScenarioTest` failed.

On 8 cores, the scenario then passed four of four runs, with stalls of 0.8 to 1.1 s.
