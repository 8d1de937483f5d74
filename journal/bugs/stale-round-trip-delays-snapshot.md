# A stale round trip lengthened the timeouts for a node that had failed

**Found by** seeds 23603 and 27728 of the simulator's default mix, at 518e6da7 and 759a07f7.

**Cause.** Timeouts add the latest round trip with a peer, which is at most 2 s. In both seeds, that sample had its maximum when the peer failed, and no later one is measured over a link that drops.
Both had just delivered duplicates of old messages, so a replayed heartbeat is the likely source of the sample.

| Seed | How it showed |
| --- | --- |
| 23603 | Of three replicas, one needed the leader's snapshot, and the other stopped receiving. The snapshot is installed unconfirmed only once the leader calls it urgent, and `Progress.isInContact` counted the failed follower for 4.5 s. The shard committed nothing for over 5 s |
| 27728 | A leader forwarded the epoch check of a new session to the home shard's former leader. `Forwarder` waits three round trips, so 6.6 s, and the session's repeated `Open` calls joined that check. Other clients committed meanwhile |

**Fix.** A sample expires once no heartbeat has been echoed for as long as the sample itself, and for at least `quorumTimeoutMillis`. It then counts for at most half of that timeout.
A link that works echoes a heartbeat every 25 ms, however long its round trip is, so it keeps its timeouts. A stale sample now delays a timeout by at most 2 s.

**Rejected.** Ignoring a heartbeat that is older than the last one covers only replays. A connection that stalls for 2 s and then fails yields the same sample in order.
Falling back to the shortest round trip of the last minute failed the test: a link under 1 ms has no such value, and the heartbeats of a peer that no longer receives repeat the stale sample until it becomes one.

**Test.** `LongRoundTripScenarioTest.forwardedCallDoesNotWaitForAnOutdatedRoundTrip`, and the seeded bug `round-trip-never-expires`.
