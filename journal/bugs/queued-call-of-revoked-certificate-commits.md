# A queued call of a revoked certificate committed

A model found this in an independent test. A node that had missed a revocation, and reached no peer for 1 s after its start, authorized a revoked client's deposits.
They committed when its peers returned, although those knew the revocation.

The certificate was checked once, before four queues: the audit log, `CallScheduler`, the calls that `CallRouter` holds for a leader, and the buffer of a peer connection that is not yet open.
A model found the last one while fixing the others. It affects a node without a replica of the shard, which forwards at once. With only the first three fixed, 39 of 50 deposits committed in each of two runs.

The node now repeats the check (`ClientConnection.findRefusal`) when a call leaves the scheduler, and when it leaves the router.
From the timeout of `RevocationBarrier` until it opens, `PeerTransport` drops a call to a peer whose revocations this node lacks. That call times out and is retried, as for any unreachable peer.

Cost: one more set lookup for each call with TLS. A call that was forwarded before its node could know the revocation still commits, because the leader does not know the caller.
A node that reaches no peer with the revocation cannot tell that from a run without one, in which it must serve.

Tests: `RevokedCallerScenarioTest` and `RevocationExchangeTest.callIsNotForwardedAheadOfThePeersRevocations`.
Script: `queued-call-of-revoked-certificate-commits` failed in two of three runs before, and passed in six of six after. With `--single-replica` it passed in two of two.
