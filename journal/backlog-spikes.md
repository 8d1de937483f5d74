# Backlog spikes moved leaders and starved catch-up

Default seed 63335 timed out: two wiped replicas did not recover within 60 s under load. The other three held every record and key.

The storage backlog of all three complete nodes briefly exceeded twice `maxUncommittedBytes` every few seconds. One such sample
degraded the leader, which transferred its role to an equally loaded peer: 19 times in 41 s. A new leader requires a snapshot from each
follower that is behind its log cache, and forgets its `CatchUpTrend`. So the followers kept installing snapshots, each with a new gap.

Lost data and a throttle that is too weak were wrong guesses. Once the workload stopped, the replicas recovered in 13 s. Under load, with
the backlog rule disabled, they took 28 s.

The backlog must now stay above the limit for `failureTimeoutMillis`, as the disk's lag must. A disk that is too slow keeps its leaders
that much longer. `BacklogSpikeScenarioTest` covers the rule.

A new leader could also resume such a follower from its segments. That was not built: it cannot tell a short lag from a long outage, after which
a replay takes much longer than a snapshot. So leader changes that are more frequent than a catch-up still delay it.

## The same failure through the backlog balancer

Once [leaders followed the backlog](leaders-follow-backlog.md), this seed failed again. Serving two followers from its segments delayed the leader's appends, and an idle peer looked faster. So the shard was handed over 9 times in 70 s,
the work moved with it, and each new leader sent both followers another snapshot. A leader now hands over no shard that has a live, lagging voter. In the same run, the shard then stays, and the followers catch up.
The cost: while a wiped node recovers, the shards that it still lacks do not follow the backlog.
