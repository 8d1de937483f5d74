# Refused sessions made other calls of their transport fail

A model found it in an independent test. Beside 500 sessions that waited for a closed shard, a checkpoint failed after 10 s, and the retry of a settled key took 7 s.

Only `RetriedCall` moved to the queue of refused calls. A `SessionWriter` stayed in the shard's main queues, whose refusals limit them to one probe
per 50 ms. A writer now moves too, until its next successful reply. Each waiting session therefore sends one attempt before it is limited to probes.

A shard that cannot check a grant, because the client's home shard is down, had the same effect on a healthy shard. Its refusal now has the details of a selective one.
That test had a delay of 7 s in one of three runs; only directed tests cover that case.

Tests: `SelectiveRefusalTest.refusedSessionsDelayNoOtherCall`, `PartialPartitionScenarioTest.outageOfTheHomeShardIsASelectiveRefusal` and the script
`blocked-sessions-starve-other-calls`.
