# A replay before a missing credit became a final refusal

A model found this, by an independent test of the operator's tools. The manual had replays precede `post-missing`. A posted transfer that a missing credit had funded then
got `insufficient_funds` for good, and the audit showed nothing.

The manual now posts missing credits first. The new `StateMachine.checkReplay` also lets the ledger refuse, without a verdict, a replayed transfer that lacks funds while its shard has a missing credit.
It reads applied state, so it is exact only for replays that are sent one at a time, as the manual requires.

`RepeatedRecoveryTest.replayThatAMissingCreditFundedKeepsItsKeyUnsettled` and `tools/reproductions/run replay-before-missing-credit-refuses-posted-transfer` show it.
