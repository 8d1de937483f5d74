# A catch-up from disk read too little to gain

The simulator's seed 63335 found this, in a run by a model. With small chunks and a slow disk, two followers received 55 to 90 entries a second while the log grew by 128, and never caught up.

A leader read twice as much as the log had grown during its previous read. That estimate omits the growth between two reads, and entries that have left the cache.
Once a follower's lag has grown, each read now has the largest size that the memory limit allows. That limit is unchanged.

This is a partial fix. In that seed, the later rate rose from about 88 to between 125 and 160 entries a second, but the first 30 s stay near 55, for an unknown reason.
The seed passes only because its appends also pause near the end, which was not traced either.

Test: `RandomFaultTest.seedThatOnceFailedPasses`. It has no directed test yet.
