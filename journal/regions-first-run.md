# Nine machines in three regions

## Question

On nine 8-core machines in three regions 20 ms apart, 0.5.0 had a p99 of 3.3 s at 100,000 keyed transfers/s, because shards starved. One machine cannot show whether
[budgets](budget-follows-throughput.md) and [handovers](leaders-follow-backlog.md) have ended that: its nodes share their processors, and none has a slow machine of its own.
Does a shard still starve there, and what limits the rate next, with one node on each machine and with three? Nine servers and three generators are the smallest cluster with that layout.
