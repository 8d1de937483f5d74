# Open: a stale round trip delays the snapshot that a majority needs

**Found by** seed 23603 of the simulator's default mix, at 518e6da7. The rule is older than 0.5.0.

**How it shows.** Of three replicas, node 1 needs the leader's snapshot. The leader's messages to node 3 are dropped, while those of node 3 still arrive. The shard commits nothing for over 5 s.

**Cause.** A follower installs an unconfirmed snapshot only once the leader calls it urgent, which it does when the other followers are no majority. `Progress.isInContact` waits for a quorum timeout plus two round trips.
The last round trip with node 3 had the maximum of 2 s, after a pause and replayed heartbeats, and no later one is measured over a link that drops. So node 3 counts as in contact for 4.5 s.

**No fix was run.** A sample could expire once no heartbeat has been answered for that long. Or urgency could use the shortest recent round trip, which risks only an unconfirmed install.

**Test.** None but the seed, which later commits shift.
