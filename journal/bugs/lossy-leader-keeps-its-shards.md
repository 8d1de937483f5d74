# A leader that lost 90% of its input kept its shards

**Found by** `tools/reproductions/run rejoin-waits-for-lossy-node`, at 62b2266b, on a machine with a load average of 70 to 90. No release had it in this form.

**How it showed.** Node 5 was down, node 1 received a tenth of its frames, and node 3 restarted. Some of node 1's shards acknowledged nothing for up to 13 s, because most calls to their leader were lost.

**Cause.** Node 1 still heard a majority, so only the verdict that it is [slow](../slow-nodes.md) could move its leaders. That verdict needed three peers of normal health, and node 3 was warming up.
It also ignored losses while the peers' delay was 10 ms or more, because a stall looks like a retransmission.
In 0.5.0 the first silence after continuous traffic had hidden both gaps, by making the leader withdraw its shards. Since e443e6c8, a leader waits for the whole failure timeout.

| Variant, side by side on that machine | Longest stall of each round, s |
| --- | --- |
| 62b2266b | 3.2, 4.9, 5.8 |
| The leader withdraws its shards early again | 2.3, 2.0, 2.0; 2.6, 2.2, 2.2 |
| The fix below, in later runs at a higher load | 2.2, 2.5, 2.6; 4.4, 2.3, 2.0; 3.1, 3.1, 3.2 |

**Fix.** No stall can skip a heartbeat's sequence number. Once half of the last 64 are missing on a node's median link, neither its peers' warm-up nor their delay excuses it.
One outage counts as at most 8. Its losses must still be four times those of its peers, so a loss on all links moves no leader. Unlike the early withdrawal, this needs no traffic before the fault.

**Test.** `ImpairedNodeScenarioTest.nodeThatDropsMostHeartbeatsLosesItsLeadersWhileAPeerWarmsUp`, and the seeded bug `warm-up-excuses-severe-loss`.
