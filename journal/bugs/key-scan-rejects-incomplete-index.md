# The final scan of keys did not wait for the repair of an old hold's key

**Found by** seed 10989 of the simulator's `ledger` mix, at 12ff44c1. The fault was the checker's.

**Cause.** At the end of a seed, `KeyScan` looks up every key on every replica. That found a flipped bit, so the replica dropped the run and began to fetch it.
The scan repeats a lookup that is `UNKNOWN` meanwhile. For a hold whose UUIDv7 precedes the retention, the answer is [`EXPIRED_OR_UNKNOWN`](incomplete-index-expires-hold-key.md),
which the scan took for an absent key. A caller gets `UNAVAILABLE` for both.

**Fix.** The scan repeats that lookup too, unless its model says that the key has expired. The replica must still return the key's verdict before the timeout, and does so in that seed.
