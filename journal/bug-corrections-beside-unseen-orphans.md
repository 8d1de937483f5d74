# Partly open: an operator's correction repeats an orphan

A model found three cases, by an independent test of the [fixes of repairs](bug-repaired-orphan-is-paid-again.md).

**A refused repair admitted a correction.** A shard logs a repair before its deposit, which a closed shard can then refuse. `RepairCheck` took that entry for a payment, and admitted a transfer under `repair:GENERATION:`.
A third recovery brought the orphan back beside it. A logged repair now exempts no orphan. The cost: such corrections stay refused for that pair of shards, and other transfers need a new key once the shard is open.
`RepeatedRecoveryTest.repairedOrphanIsNotPaidAgainAfterItsSourceHasLostItsKey` fails without the fix. On processes: `tools/reproductions/run refused-repair-admits-correction`.

**A missing debit was posted twice.** That has [its own entry](bug-missing-debit-under-two-keys.md).

**Open: a correction is paid beside an orphan that no search saw.** The skipped shard returns on a copy without the credit, and later on a copy with it. When the correction commits, no running node has that credit or its transfer,
so the disks are those of a cluster in which the payee was never paid. The later audit lists the orphan. Expected failure: `correction-repeats-unseen-orphan`.
