# A large revocation list stalled writes

A model found this in an independent test of access control. The [sharing of revocations](revocations-were-forgotten.md) caused it; no release had it.
Each peer connection sent the whole set ahead of its next message, and the receiver copied its set for each addition.

A connection now sends at most the newest 256 entries, with a digest of the set. While its own digest differs, the receiver fetches earlier ones on the control connection, one message per round trip.
An addition takes time only for its own entries. An empty node drops its peer's metadata, and so executes no call, until it has them all.

With 600,000 entries, one run each on a busy machine, the longest gap between writes fell from 6.1 to 2.1 s after the installation, and from 1.6 to 0.2 s after a kill.
The cost: a node that lacks the list needs a round trip for each 256 entries. In the first version it accepted those certificates meanwhile, which a model showed in an independent test with `restarted-node-accepts-revoked-certificate`.
It now executes no call while a connected member has more entries. A difference of digests would not do, because it would stop the node with the larger set too.

A model also suspected that `PeerConnection.deferFirstMessage` passes metadata on before the revocations apply. It does, but only to a node that has an instance ID and so already executes calls.
An empty node takes nothing during an address check, which a test confirms on the code before and after this change.

Test: `RevocationExchangeTest`. Script: `REVOCATION_COUNT=600000 tools/reproductions/run large-crl-stalls-cluster`.
