# The audit and post-missing failed or misreported

Models found three faults, by independent tests of keys and credits, and of cases that the manual suggested.

With retention and load, both commands failed with `OFFSET_TRIMMED` once a credit was missing, because they scanned back to a trim offset that had since moved. `LogScanner` now continues at the new one.

`post-missing` with a mistyped account exited with 0, because another shard had credited the same pair number. It now compares a credited number with its records, and answers `disputed` if both
are trimmed. That costs a scan back to the record.

An orphaned amount showed as 0, because the counter derives it from the totals of the next credit, which a rebuilt credit lacks. The audit now sums the orphans' records. Without them, it names an amount only if the clearing accounts confirm it.

`RepeatedRecoveryTest` shows them, as does `tools/reproductions/run` with `retention-fails-audit-and-post-missing`, `post-missing-accepts-mistyped-account` and `audit-understates-orphans-after-backfill`.
