# An operator's correction repeated an orphan

A model found three cases, by an independent test of the [fixes of repairs](repaired-orphan-is-paid-again.md).

**A refused repair admitted a correction.** A shard logs a repair before its deposit, which a closed shard can then refuse. `RepairCheck` took that entry for a payment, and admitted a transfer under `repair:GENERATION:`.
A third recovery brought the orphan back beside it. A logged repair now exempts no orphan. The cost: such corrections stay refused for that pair of shards, and other transfers need a new key once the shard is open.
`RepeatedRecoveryTest.repairedOrphanIsNotPaidAgainAfterItsSourceHasLostItsKey` fails without the fix. On processes: `tools/reproductions/run refused-repair-admits-correction`.

**A missing debit was posted twice.** That has [its own entry](missing-debit-under-two-keys.md).

**A correction was paid beside an orphan that no search saw.** The skipped shard returned on a copy without the credit, and later on a copy with it. The correction was due when it committed, but its source then delivered it again,
because the review of the pair took the orphan's lost key for proof that nothing repeats it. `CorrectionCheck` now stores a marker of the corrected request and of each predicted message's destination and key.
A review that finds the marker of an orphan disputes the later messages, as for a replay, and `CreditMatcher` counts the orphan as the correction's credit.
The cost is one more index lookup per orphan, and `post-missing` for the pair's other disputed credits.
`RepeatedRecoveryTest.regainedOrphanDisputesOnlyACorrectionThatPaysItsPayee` fails without the fix, as does `correction-repeats-unseen-orphan`.

**A correction that followed the review was paid too.** The model that wrote the last fix named this limit, and another reproduced it. The operator's comparison was right when it was made, but the correction or its retry arrived after the credit had returned.
The payee had 2,500 instead of 1,250. A review now stores a marker of each orphan before it looks for a correction's, and a correction that would send to the same shard and key gets `INVALID_REQUEST`. The missing debit still commits.
The cost is one more log entry per orphan of a review. By the code, a correction can still slip through if a whole review runs between its last lookup and its append; nobody has shown that.
`RepeatedRecoveryTest.correctionIsRefusedOnceItsOrphanHasReturned` fails without the fix, as does `correction-repeats-unseen-orphan --delayed`.
