# The plain retry of a skipped orphan pays again (open)

A model found this by an independent test of recovery, in two drills under load. The payee's shard had trimmed an orphan, so the operator passed `--skip-orphans`. The transfer's caller had no answer, so nobody replayed it.
After the opening, the caller's retry paid the payee a second time.

No surviving file has the key: the source lost the transfer, the destination trimmed the credit, and there is no `lost-history` file. The shard cannot tell the retry from a new transfer.
Refusing every absent key would stop all payments to that destination for good.

Two partial fixes were considered, and neither was built. The destination could index the request ID of every credit, so that it outlasts a trim. That adds an index entry to each transfer between shards, and does not cover credits that are already trimmed or come from 0.4.0.
Or the source could refuse keys whose own time precedes the recovery, which covers only UUIDv7s and ULIDs, and depends on the callers' clocks.

An operator avoids it by replaying the unanswered requests too. `tools/reproductions/run retry-pays-skipped-orphan-again` shows it, and is expected to fail.
