# A posted transfer became a refusal when its funding was not replayed

A model found this in an independent test of a restore. A deposit committed without an answer, so nobody replayed it. The replay of the transfer that had spent it committed as `insufficient_funds`, for good.

The ledger refused an unfunded replay only while the shard had missing credits. It now refuses each with `INVALID_REQUEST`, which leaves the key unsettled. A lost refusal is replayed as a Resolve, so none needs to commit.

`RepeatedRecoveryTest.replayWithoutFundsKeepsItsKeyUnsettled` fails without the fix, as does `tools/reproductions/run unanswered-funding-refuses-posted-replay`.
