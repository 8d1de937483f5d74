# Polls of closed HTTP connections blocked other calls

A model found this, by an independent test of the limits. Consumers that polled with `waitMillis=30000` and closed their connections early used up the port's
connections and the reads that all HTTP calls share, for up to 30 s.

Nothing ended a poll when its caller left, and a node cannot cancel one that it has forwarded. `Gateway.readPage` now waits in polls of at most 1 s, and stops once
the caller's side of the connection is closed. So an idle HTTP consumer costs one call per second. TCP does not tell a close from a half-close, so a caller that
shuts down its output gets its empty page after about 1 s.

`HttpLimitsTest.renewsLongPollOnlyWhileItsCallerIsConnected` and `tools/reproductions/run closed-http-polls-block-calls` show it.
