# Leaders in a preferred zone

## Problem

With regions 20 ms apart, a commit takes one round trip, and a caller whose leader is in another region waits for a second. On nine machines,
[p50 was 61 ms](regions-first-run.md) at 100,000 transfers/s. If all callers are in one region, the limit is 20 ms.

## Design

[Regions](../docs/regions.md) has the rules. The setting changes the order of the placement, so elections, returns and handovers need no second mechanism.

| Choice | Reason |
| --- | --- |
| The zone is a key of the settings, `preferredLeaderZone.NAME` | A setting's value is a number, and clients of wire version 4 must read the same layout |
| The zone gets two of five replicas | The round trip is the same with one. But after the loss of one machine, a third of the shards would be led from elsewhere |
| Only while its nodes then hold at most 1.5 times the mean | Three equal zones need 1.2. A small zone would otherwise hold 40% of all replicas |
| A leader outside the zone skips a node of the zone that has no headroom | The general rule waits for the first choice, which a slow machine would block for minutes |
| A node of the zone takes a shard back if its delay is negligible | It leads three times as much as its peers, so it never is as fast as they are. With that comparison, a cold zone got 10 of 12 shards back in the simulator |
| It tries twice beyond the rate of its backlog, then stays a quarter below | Without a trial, a rate that was measured on cold code would hold for good. Without a limit, a shard would come and go every 256 s |

## Checks

`RegionScenarioTest` runs nine simulated nodes in three zones, with five seeded bugs. A reply costs 2 ms there. p50 is 27 ms with callers in the zone, and 35 ms without one of its machines.

One local run had six nodes in three zones behind the proxy, on 14 processors of a busy machine, at 25,000 keyed transfers/s without TLS. The seconds' p50 was 31 to 39 ms before the fault, and 27 to 43 after the leaders' return.
Pausing the preferred zone for 10 s stopped no shard for more than 423 ms, and p50 was about 50 ms meanwhile. The leaders were back 10 s after the pause, no wait of the return exceeded 262 ms, and no node handed a shard over.

## What remains

- **The goal of 30 ms is not shown on nine nodes.** `benchmarks/targets.py preferred-region` measures it; its only run was cut off after 95 s on an overloaded host.
- A node that settles just below its capacity can hand a shard over tens of seconds later. Nine nodes moved their last shard 57 s after a step of the load.
- The random mixes of the simulator have no zones.
