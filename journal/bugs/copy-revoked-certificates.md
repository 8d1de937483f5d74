# A copy of a node revoked certificates on the original

A model found this in an independent test of the [sharing of revocations](revocations-were-forgotten.md), which caused it. No release had it.
A staging copy with its own `tls.crl` was refused as a peer, and yet all nodes of the original refused the client that it had revoked.

A node applied revocations from any process with a node's certificate, also during the address check. It now holds them until it accepts a message from a member,
or, on an empty directory, the cluster's metadata. This has no cost.

Test: `MutualTlsTest.takesRevocationsOnlyFromMembers`. Script: `copy-revokes-certificate-on-original`.
