# Refused calls failed settled ones

Models found it, by independent tests of the clients. On a full disk, 20 committed requests failed to resolve beside an unsettled one; so did delivered messages beside an undelivered one.
On a closed shard, lookups of absent keys made balance reads and other lookups reach their deadline.

The client took the refusal of one request for a refusal of others. It sent consecutive Resolves as one range, and after 32 refusals it sent only probes from the whole queue.
A closed shard now marks its refusals. After such a refusal or `DISK_FULL`, a range is split, and a call is retried from a separate queue. Resolves of messages are never merged.
An application's Resolve does not join that of a session whose range is being refused.

The cost: each call to such a shard gets one attempt before it waits for a probe. The wire has a new failure detail.

`SelectiveRefusalTest` and `ClosedShardReadTest` fail without the fix. On processes: `tools/reproductions/run resolve-batch-fails-settled-verdicts closed-shard-lookups-starve-client-reads`.
