# Polls of a closed connection continued behind a full pipeline

A model found this, by an independent test of the HTTP limits. Ten connections each pipelined 1,024 polls of 30 s and closed, and another consumer's polls were
refused 15 s later.

The node stops reading a connection at 1,024 unanswered requests, so it saw no EOF, and `Gateway.readPage` renewed every poll. It now renews none while a
connection that has pipelined long polls is not read. A caller that is still connected may then get an empty page after 1 s, before its `waitMillis`.

The first fix also ended a connection's only poll, whenever pipelined writes were queued behind it. `http-batch-overloaded-after-commit` then no longer reached its trigger, and was
changed to accept that, which a model noticed in a review. The script has its first form again, and a single poll continues, so a closed connection that is not read can keep one for 30 s.
`HttpLimitsTest.renewsTheOnlyLongPollOfAConnectionThatIsNotRead` covers it.

`HttpLimitsTest.renewsNoLongPollWhileItsConnectionIsNotRead` and `tools/reproductions/run closed-pipelined-polls-block-reads` show it.
