# Open: a result that ends with its own CRC32C hides a diverged leader

A model found this while it looked elsewhere for [the mistake in the votes on queries](bug-leader-answers-query-alone.md). A diverged leader returned 0 for an append, although both followers had computed 100.

`ShardState.hashResults` adds the CRC32C of a batch's results to the hash that voters compare. That CRC is the same for all results of one length that end with their own little-endian CRC32C.
By the code, `RunningHash` has the same gap for messages; that was not run. It takes a custom state machine with such results. A hash check still halts the leader if `getStateHash()` differs.

No fix was tried. Both hashes are cumulative and stored in snapshots, so replicas that replay from different snapshots would disagree under a new rule. A fix needs a logged command that starts it, and a flag in the snapshot.

Expected failure: `checksummed-result-hides-divergence`.
