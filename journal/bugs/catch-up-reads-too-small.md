# A catch-up from a slow disk never gained

The simulator's seed 63335 found this, in a run by a model. Two followers received 55 to 90 entries a second while the log grew by 128. There were two causes.

A leader read twice as much as the log had grown during its previous read. That estimate omits the growth between two reads, and entries that have left the cache.
Once a follower's lag has grown, each read now has the largest size that the memory limit allows. In that seed, this is still only about four entries per read of 40 to 90 ms.

So only the throttle could help, and it had no effect. It limits appends in every other phase, but callers that do not wait for replies lose nothing by that: the deferred appends go out in the next phase.
While a follower still falls behind, that phase is now limited to the mean rate, which about halves the throughput every 5 s. The floor of 8 MiB/s per shard is unchanged.
In the seed, the lag now peaks near 1,400 entries and then falls; before, it reached 2,800.

The cost: a follower with a slow disk can hold a flooded shard at 8 MiB/s until it has caught up, instead of at half of the flood.

Tests: `DiskCatchUpTest` and `AppendThrottleTest.slowsDeferredAppendsUntilASlowFollowerGains`.
