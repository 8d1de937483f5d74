# A loss could never be settled

A model's review of the manual found this, where it was listed as a limit. A disputed credit whose records were trimmed could be neither paid nor removed, and after an orphan the audit
failed for good, which would hide the next violation.

No record decides these cases, and the ledger had no way to store an administrator's knowledge. `post-missing --disputed` now decides such a credit, once, and never against retained records.
`ledger accept-losses` stores each pair's orphan count and clearing difference, and the audit reports only a change. A snapshot holds these only once they exist.

`RepeatedRecoveryTest.administratorDecidesADisputedCreditWithoutRecords` and `auditReportsOnlyTheLossesAfterTheAcceptedOnes` each assert the unsettled state, and then settle it.
