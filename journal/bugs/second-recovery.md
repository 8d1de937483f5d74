# A second recovery lost or repeated credits

A model found this, by an independent test of cases that the manual suggested. After a recovery that discarded an earlier recovery's generation, a payee was unpaid with
`credited: true` or was paid twice, the audit listed a debited transfer as an orphan, and a reader got too high a `survivingOffset`.

Pair numbers and offsets were taken to identify a transfer, but each history assigns them anew. Now a destination that is outside the source's streams accepts no new stream from a
delivery. The source first examines the orphans there, also while it is open, and then logs `RestartStream` at exactly the examined position. That disputes the messages that another history
displaced or may have applied. The ledger matches them by request ID. A reader of an unknown generation gets `survivingOffset` 0.

Refusing such a recovery was rejected, because its copy may be the only one. If a destination returns with an orphan that is unidentified or was repeated, all later messages of the pair are disputed,
and each unpaid one needs `post-missing`. A disputed session transfer that is trimmed had [a bug of its own](trimmed-session-transfer-listed-as-orphan.md). Format 4 has the new command.

`RepeatedRecoveryTest`, `OrphanScenarioTest` and `GenerationRulesTest` show it, as does `tools/reproductions/run` with the three scripts `second-recovery-*`,
`second-restore-of-payee-shard-pays-again` and `discarded-generation-overstates-surviving-offset`.
