# `postCredit` confirmed a session's deposit that a recovery had discarded

A model suspected it from the code, and a test on an embedded cluster confirmed it. `postCredit` promises that the payee has the money,
but checked a deposit or a transfer within one shard only if it had a key. It now resolves a session's request too, and fails with `HISTORY_LOST`.
The cost is one call where there was none; `transferAndCredit` and the benchmark do not make it.
That call outlives the session, but fails on a closed transport, as the wait for a credit does. An answer from cached metadata could confirm a discarded deposit.

Test: `PartialRecoveryTest.postCreditFailsOnlyForTheLostDepositOfASession`.
