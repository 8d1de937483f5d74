# The replay of a missing debit charged the payer again

A model found this in an independent test of recoveries. A restore brought back a transfer that an earlier recovery had orphaned. The operator replayed every answered request, which included that orphan's missing debit.

Nothing checked that the credit in the key was an orphan in the current history. The replay of an absent key that is the request ID of one of the shard's own messages now gets `INVALID_REQUEST`, unless the shard has lost
that message and has found, or may have skipped, its orphan. A plain append is not checked, because a caller may use such a key for another purpose.

`RepeatedRecoveryTest.replayOfAMissingDebitIsRefusedOnceItsTransferIsRegained` fails without the fix, as does `tools/reproductions/run replayed-missing-debit-charges-payer-again`.
