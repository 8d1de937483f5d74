# A budget that follows throughput

## Problem

At about half of its capacity, a cluster of 0.5.0 let 1% of the transfers wait for 10 to 99 s while the median stayed near 100 ms. That showed on 5, 9 and 100 machines.
One cause was the [budget](flow-control.md) of appends. It was 512 KiB plus what the node answers in 20 ms, and grew beyond that only while the node's queue delay
was under 4 ms or an eighth of a call's duration. That delay includes the wait for the followers' confirmation, which is a whole round trip. So with distant peers the budget stayed near its base:
572 KiB at 531 bytes per call and 97 ms per call is 11,400 calls/s, however idle the node is.

## Options

| Option | Verdict |
| --- | --- |
| Tolerate a queue delay of half of a call's duration | A trial lowered p99 from 13 s to 0.5 s. Rejected by reasoning: a larger budget lengthens the calls, which raises the tolerance, so nothing but the hard limit ends the growth under overload |
| Probe a larger budget, and keep it if the rate rises | Not built. Rates of 100 ms vary by more than the gain that has to be detected, and every probe of a saturated node delays its small clients |
| A multiple of the shortest recent call, as in BBR | Not built. Under a lasting backlog no call is short, so the budget must be drained at intervals, and each drain is a spike in the tail |
| The base plus what the node answers in six round trips of its heartbeats | Built first. In `BacklogScenarioTest`, saturated loops lengthened the round trips, calls expired in the queue, and the client sent 100,000 appends 140,070 times |
| The same, with the loops' delays weighted two instead of six, and no larger queue | 112,720 sends: in a saturated loop even the shortest round trip is long |
| **The larger of the old budget and what the node answers in six round trips**, with no larger queue | Chosen. That test passes, since a saturated node keeps its old budget |

Heartbeats pass both event loops and the network, but wait behind no call, and time slices bound an iteration. So they measure what a call needs on an empty node, also while
the node is full. While calls take less than the target, each answer adds more than its own cost, and the budget grows exponentially. Once throughput stops rising, calls take
longer, and the budget settles at throughput times the target. The target is at most 500 ms, half of a call's expiry.

A forwarded call needs three round trips: to the leader, for replication and for confirmation. Work is batched, so at a utilization of one half a call takes about twice its minimum. That gives six. Other factors were not tried.

## Result

Five nodes on 8 shared processors, 20 ms apart, 45,000 keyed transfers/s from 2,000 Zipf payers. The leader of the busiest shard was stopped for 40% of every 10 ms.
One run each, on a machine with other load; the figures are the medians of ten seconds.

| | p50 ms | p99 ms | the slow node's budget |
| --- | --- | --- | --- |
| 0.5.0 | 82 | 5,884 | not exported |
| the base plus six round trips | 60 | 162 | 1.7 to 3.0 MiB; its peers had 1.0 to 1.4 |

The chosen variant, on an idle 32-core machine with three processors per node, 60,000 transfers/s and the same fault, had a p99 of 69 ms against 52 without the fault. It moved no leader.

## Windows that outgrew the throughput

The flood of `BacklogScenarioTest` allows a tenth of its 100,000 appends to be sent twice. Release 0.5.0 failed that test on 5 of 12 scenario seeds.
The resends were calls that had expired in the queues of the two nodes with apply workers. Those nodes have no queue delay of their own, so within 300 ms their budget grew to 1.8 MiB and
their window to 2.3, while their followers could apply 0.8 MiB/s. The delay showed only once replies waited for the followers. The budget then collapsed, and what the window had admitted expired.

| Each row adds to the one above | Sends, on seeds 1, 2 and 7 |
| --- | --- |
| While calls queue, the window holds only 250 ms of throughput beyond the budget | 108,539; passed; 115,092 |
| That limit lasts for a second after the queue has emptied, since it empties whenever the budget grows | 103,199; 105,203; 107,888 |
| **While answers arrive, the base grows by at most 500 ms of throughput** | 101,105; 101,697; 101,398 |
| Instead, no growth of the base while answers arrive | 101,091; 101,432; 101,235. Rejected: heartbeats do not see a delay of the replication links alone |

The base grows as before without answers, and while calls take over 500 ms. The second exception was missing at first. `chaos paused-leader` delays acknowledgements by 1.8 s while other appends are still answered,
and reached under 8,000 of its 50,000 uncommitted records, although on a machine so busy that 0.5.0 might have missed them too.
**It is not shown to pass with the exception:** two attempts on 14 processors beside another loaded cluster reached 14,152 and 4,230. It needs a run on an idle machine, beside one of 0.5.0.

The test now passes on seeds 1 to 12. Before, two of six seeds also had an election. The simulator applies an entry of 512 records in 61 ms without interruption, and the shortest failure timeout is 60 ms. That is a likely cause, and it remains.
