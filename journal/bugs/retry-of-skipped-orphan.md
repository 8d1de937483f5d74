# Partly open: the plain retry of a skipped orphan paid again

A model found this by an independent test of recovery, in two drills under load. The payee's shard had trimmed an orphan, so the operator passed `--skip-orphans`. The transfer's caller had no answer, so nobody replayed it.
After the opening, the caller's retry paid the payee a second time. A Resolve would have answered never.

No surviving file has the key, so the shard cannot tell the retry from a new transfer. But it knows that such a key exists, and to which shard its message went. It now logs that as `RecordKeyLoss`.
An absent key whose append sends to that destination, or that a plain Resolve names, is then stored as `HISTORY_LOST`. Sessions, keys with a time more than 60 s after the recovery and keys with that recovery's repair prefix still commit.
The setting `acceptedKeyLossMillis` ends the refusals, once the callers have retried.

Rejected: indexing the request ID of every credit at its destination. That adds an index entry to each transfer between shards, and covers no credit that is already trimmed.

The cost: until the acceptance, new transfers to that destination under other keys are refused for good, as are Resolves. The first retry after the acceptance still pays again, and so does a key whose clock was ahead by the whole outage plus 60 s.
Format 4 has the new command and an optional snapshot section.

`OrphanScenarioTest.retryAndResolveOfASkippedOrphanAreRefusedWhileNewRequestsCommit`, `retryOfATrimmedOrphanIsRefusedAfterItsDestinationReturns` and `orphanAtAnUnreachableDestinationIsNotResolvedAsNever` fail without the fix,
as does `tools/reproductions/run retry-pays-skipped-orphan-again`.
