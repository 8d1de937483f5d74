# The audit listed the credit of a debited transfer as orphaned

A model suspected this from reading the code, and another showed it in an independent test of recoveries. After two recoveries, the source had a session's transfer and the destination the credit of its replay, or the reverse.
Once the source had trimmed its record, the audit listed that credit as orphaned, and its missing debit charged the payer twice.

The two have different request IDs, which only the source's record connects, and `OrphanReader` took "unknown" for "not debited". If a disputed transfer of the pair is trimmed, a credit that may be its counterpart is now
left out of `orphanedCredits`. A violation names it, and leaves the decision to the operator's records.

The cost: a real orphan of such a pair can be reported in that way too.

`RepeatedRecoveryTest.creditOfATrimmedSessionTransferOrOfItsReplayIsNoOrphan` fails without the fix, as does `tools/reproductions/run trim-lists-debited-session-transfer-as-orphan`.
