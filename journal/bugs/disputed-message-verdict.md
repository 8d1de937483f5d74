# A dispute turned a delivered message into never

A model found this, by an independent test of cases that the manual suggested. After `messages resume`, Resolve of a delivered credit changed from committed to never.

The inbox stored a dispute like a skip, and forgot how far it had applied the stream. Format 4 stores that count, so the record keeps its verdict, and a later search for orphans sees it.
`awaitDelivery` asks about the source's message, which may have arrived under any number, so it fails with `HISTORY_LOST`. So does Resolve within a dispute of an earlier format, whose count is unknown.

`ShardMessagesTest.disputeKeepsTheVerdictOfAnAppliedMessage` and `tools/reproductions/run resume-changes-verdict-of-delivered-message` show it.
