# Open: a stale round trip lengthens the timeouts for a node that has failed

**Found by** seeds 23603 and 27728 of the simulator's default mix, at 518e6da7 and 759a07f7.

**Cause.** Timeouts add the latest round trip with a peer, which is at most 2 s. In both seeds, that sample had its maximum when the peer failed, and no later one is measured over a link that drops.
Both had just delivered duplicates of old messages, so a replayed heartbeat is the likely source of the sample.

| Seed | How it shows |
| --- | --- |
| 23603 | Of three replicas, one needs the leader's snapshot, and the other stops receiving. The snapshot is installed unconfirmed only once the leader calls it urgent, and `Progress.isInContact` counts the failed follower for 4.5 s. The shard commits nothing for over 5 s |
| 27728 | A leader forwards the epoch check of a new session to the home shard's former leader. `Forwarder` waits three round trips, so 6.6 s, and the session's repeated `Open` calls join that check. Other clients commit meanwhile |

**No fix was run.** A heartbeat that is older than the last one could yield no sample, and a sample could expire once no heartbeat has been answered for that long.

**Test.** None but the seeds, which later commits shift.
