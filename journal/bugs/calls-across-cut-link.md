# One cut link failed calls between shards

Models found this, by independent tests of keys and credits, of recorded client histories, and of cases that a review suggested. With one link cut between two leaders,
a paid transfer had `credited: false`, the audit reported a stopped pair, the search for orphans called a serving shard unreachable, and `unsafe-recover` never ended.

Only deliveries and grant checks were relayed. `ShardCalls` now relays every call that a node sends to another shard. The audit also took any failed confirmation
for a stopped pair. It now needs the source's report that the hashes differ, and otherwise fails with the error.

A grant check asks about 60 nodes. Thousands of waits for credits may target a shard that is down, so the other calls share one search per 300 ms, and then use the node
that answered. The first call after a cut can still fail, and its caller repeats it. While the link is cut, each call is sent twice.

`ShardCallRelayScenarioTest` and `OrphanScenarioTest.recoveryNeedsNoLinkToTheLeaderOfAnotherShard` show it, as does `tools/reproductions/run` with
`credit-wait-fails-across-cut-link`, `cut-link-causes-false-audit-violation`, `cut-link-blocks-orphan-search` and `cut-link-blocks-unsafe-recover`.
