# `ledger transfer` printed committed for a transfer that a recovery had discarded

A model found it, by an independent test of the clients. The command waited for its credit while the payer's shard was restored without the transfer. It then reported a committed transfer with a pending credit.

It treated every failure of that wait alike. For `HISTORY_LOST` it now prints the error and the outcome `unknown`. The exit code stays 4, so no script sends the payment under a new key.

`LedgerCommandTest` shows both cases. On processes: `tools/reproductions/run cli-reports-discarded-transfer-as-committed`.
