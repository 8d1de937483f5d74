# A revoked certificate was accepted

Models found this in independent tests of access control, and by a review of the code.

A revoked client deposited money in four ways: while the node's own certificate failed to load; after an older `tls.crl` replaced a newer one; after a second
CA's list replaced the first one's during a rotation; and on a wiped node without the file. `cert revoke` also fsynced nothing.

The cause was that revocations were a property of the current set of PEM files, which loaded all or nothing.

Now a process has one `RevocationSet`, which only grows. `tls.crl` and `tls.ca` each apply by themselves when a reload fails. A node stores the set in
`revocations.txt`, and sends it on each peer connection before any other message. A wiped node learns its cluster's instance ID from a peer, so it has that
peer's revocations by then, and it executes no call earlier. The CA's files are fsynced with their directory.

Requiring `tls.crl` on every node would have stopped each existing TLS cluster at the upgrade, and would not have covered an older list. Storing the set in the
metadata shard would have made a revocation wait for a majority.

Cost: a revocation or a hold cannot be lifted, so its holder needs a new certificate. The wire has the message `Revocations`, and each new peer connection carries the whole set.
A node whose data directory and `tls.crl` were both rolled back accepts the certificate until a peer's first message.

Tests: `RevocationTest` and `RevocationDurabilityTest`. Scripts: `failed-certificate-reload-ignores-revocations`, `older-crl-accepts-revoked-certificate`, and `cert-revoke-omits-fsync`.
