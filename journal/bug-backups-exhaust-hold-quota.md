# Open: a consumer's backups exhaust its quota of holds

A model found this in an independent test of limits.
With a round trip of 560 ms, the fourth consecutive backup of a `consumer` failed after 172 s.

The quota, which is new in 0.5.0, charges each requested hold in full, and a backup doubles its hold after each failed round. It stays, because without it a consumer can hold back all credits. Not tried yet: refund the unused time.

Expected failure: `consumer-backups-exhaust-hold-quota`.
