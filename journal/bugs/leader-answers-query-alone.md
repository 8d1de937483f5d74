# A diverged leader still answered some queries alone

A model found two gaps in [confirmed queries](diverged-leader-answers-queries.md). Votes compared a CRC32C, which is the same for all answers of one length that end with their own CRC32C. And a query that threw on the leader failed without a vote.

Votes now compare 62 bits of SHA-256, and the leader returns its exception only if the query fails on a majority. A failed query thus takes another round trip. The cost of the digest was not measured.

`diverged-leader-answers-query-alone` shows the first gap, and with `--exception` the second. `QueryConfirmationScenarioTest.exceptionOfTheLeaderAloneIsOutvoted` failed without the fix, and `answersThatEndWithTheirOwnCrcAreDistinguished` covers the digest.
`ReadLimitScenarioTest.errorInAQueryFailsOnlyThatCall` expected the exception of the leader alone, so its query now throws on every node.
