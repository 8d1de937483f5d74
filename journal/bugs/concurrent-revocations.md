# Concurrent `cert revoke` commands lost a revocation

A model found this in an independent test of the operator's tools. Two commands for different names both exited 0, `tls.crl` had one serial number, and the other client deposited money.

Each command read, extended and replaced the list without a lock. It now holds a lock on `tls.crl.lock` meanwhile. The cost is that file in the CA's directory.

Test: `MutualTlsTest.keepsEveryConcurrentRevocation`. Script: `concurrent-cert-revoke-loses-revocation`.
