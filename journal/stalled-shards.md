# Stalled shards: their backlog, and their neighbors

**Problem.** In [the national workload](national-run.md#the-third-run), slow disks under a bare majority cut some shards' throughput. The client refused 0.4% of the transfers, while 5.7% waited for over 2 s, and some for 64 s.

## The client held the backlog

[Its rules](client-overload.md) exempted a shard for one deadline after each stall of a second, and after a fall of its rate. A shard on a slow disk stalls every few seconds, so its exemption never ended.
A shard that committed nothing could not become overloaded either, and its mean rate left out the stalls.

| Option | Verdict |
| --- | --- |
| Send the newest append first once the queue is old | Not built. A session cannot reorder. And after an outage, old appends would reach their deadline, where they all commit in order of arrival |
| Refuse as soon as the oldest unsent append has waited for 2 s | Not built: a restart of all nodes within the promised 5 s would refuse transfers |
| Tolerate a backlog of one deadline at the present rate | Not built: the first rates of restarted nodes are too low, and a shard at a third of its load would still make 5 s of transfers late |
| **One grace period until the shard has caught up, of twice its outage.** An outage of over 5 s gets none, and later stalls count as a low rate | Chosen. A failover of a second gets 2 s, and a restart up to one deadline |
| **Exempt a slowdown only while the records in flight grow** by a fifth every 1.25 s | Chosen. That was the exemption's purpose, and such growth ends by itself |
| **Limit all pending appends to 2 s of the rate**, with a floor of 64 | Added. A slow shard's calls also wait in the node's window, which the limit did not cover |

In a run at twice the capacity, the hottest shard's limit was lifted once, and its next backlog took 8 s to drain. So while one shard is overloaded, another needs no further proof that the load is open,
gets no time for its window, and is limited at once if it was overloaded within one deadline.

Five nodes and `bench` shared 14 processors of a busy machine, with 50,000 keyed transfers/s on 40 shards. Two nodes were killed, and a third had the fault for 25 s. Each row is one run, without a violation.

| fault | rules | later than 2 s | refused | longest wait, s | normal after the fault, s |
| --- | --- | --- | --- | --- | --- |
| stopped for 92 of every 100 ms | before | 993,000 | 468,000, for a full buffer | 30 | over 10 |
| | now | 149,000 | 1,040,000 | 25 | 1 |
| 500 ms for each disk write | before | 1,104,000 | 480,000, for a full buffer | 33 | over 10 |
| | now | 223,000 | 1,043,000 | 28 | 3 |

The late transfers are those of the 3 s before an overload differs from a failover, or of the 5 s of an outage: in the second fault, the shards committed almost nothing.
**The longest wait remains that of the fault.** `bench` repeats every transfer that was accepted until it commits, also after the client's deadline.
`chaos paused-leader`, for which the exemption of a slowdown was built, passed one full-size run with 54,052 uncommitted records and no refusal.

## A stalled shard took its leader's budget

A node's budget and a connection's window serve all shards of that leader, and a stalled shard's calls fill both. Beyond them, another shard had one call per connection, and a 41st of the budget on the node:
by calculation 600 transfers/s across regions, where it needs 7,500.

| Option | Verdict |
| --- | --- |
| Do not count calls above some age | Not built: a stalled shard could then start calls without bound |
| An equal share among the shards with calls | Built for the window. In the flood of `BacklogScenarioTest`, calls then expired in the node, and 100,000 appends were sent 110,000 to 121,000 times instead of 101,000 to 104,000. On the node, four stalled shards of five would leave the fifth 60% of its need, by calculation |
| **The same, up to what the shard answers in 250 ms** | Chosen for the window |
| **A share in proportion to the shard's recent answers** (`AnswerShares`) | Chosen for the budget. It doubles with each round trip, and the shares add up to one budget |

Under an even overload, each shard has its share already, so nothing changes.

In `StalledShardScenarioTest`, two shards of one leader get 1,000 calls/s each, and the followers of one become 300 ms slower. After 4 s, the other has 22 to 26 pending calls on four seeds.
On one seed, it has 106 without its share of the budget, and 1,509 without that of the window. No run on real processes has shown the effect: in one attempt, the leaders moved away from the slow node, and no shard stalled.
