# One node's revocation list stopped a majority, and a starting node executed revoked calls

A model found the first in an independent test, and suspected the second. No release had either.

A delayed follower with 10,000 new entries made both other nodes refuse every call for 15.8 s. Any node refused calls while any peer had a larger count, which also missed different sets of one size.

A restarted node committed the deposit of a client that its peers had revoked. It accepted calls before any peer had spoken, and only the connection checked the certificate,
so the HTTP gateway's retries and queued calls outlived the revocation's arrival.

`RevocationBarrier` now blocks calls only from a node's start until it has the sets of a majority, which it compares by digest, and then stays open. It probes members that share no shard with it.
The node's own set counts only after 1 s, since it may be wiped. From then on, only a connected peer with an unfinished exchange blocks calls, because a shard can have its majority while most members are down.
`CallAuthorizer` checks the caller's certificates at each attempt of each call.

Cost: with TLS, a node that starts in a bare majority refuses calls for 1 s. A serving node accepts a certificate until it has fetched that entry, which takes a round trip for each 256 newer ones.
A starting node in a bare majority still waits for the whole set of a slow peer, which may be the only one to know a revocation.

Test: `RevocationExchangeTest`. Scripts: `revocations-of-one-node-stop-majority` and `restarted-node-accepts-revoked-certificate`, also with `--early-calls`.

A [queued call](queued-call-of-revoked-certificate-commits.md) still passed this fix.
