# A recovery gave up records that a draining node held

A model found this in an independent test of the operator's tools. A recovery continued from a learner that lacked 29,000 records. The draining node ran and had them,
but status called them lost. After `--abandon-gaps`, that node deleted the only copy.

A generation starts with one voter and adds only placed nodes, so the draining node was neither a donor nor a possible holder. It also took a majority that
counts as complete, after an abandonment, for one that holds everything.

An unplaced replica already probes the placed nodes every second. While a leader lacks records or keys, `MembershipReconciler` now makes each such replica a learner, which is never
promoted. It donates once it has matched the leader's log, and must deny a range before that counts as lost. Preferring a complete replica in the plan would have covered only equal logs.
For a node that is down meanwhile, the leader's digest reply says whether the shard has abandoned anything, and a removed replica then preserves its files.

The cost is that an operator must remove those files after each move of a shard that has an untrimmed abandoned range.

Tests: `recoveredLeaderFetchesRecordsAndKeysFromTheDrainingNode` and `removedReplicaPreservesRecordsThatWereAbandonedWhileItWasDown` in `UnplacedReplicaScenarioTest`.
Script: `tools/reproductions/run recovery-abandons-records-of-draining-node`.
