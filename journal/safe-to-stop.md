# Deciding from status

With the disks of nodes 4 and 5 hung, `safe-to-stop 3` said yes. It looked only at each replica's own role and term, which a hung
disk does not change.

| evidence | what it alone misses |
| --- | --- |
| The node's `healthy` flag | Too strict: a node at its state limit is unhealthy, and the remedy is a rolling restart |
| The node's disk lag | An idle node has no pending write, and so no lag |
| The leader's view of its followers | Idle followers lack nothing. And it says nothing of the links that remain when the leader stops |
| Each node's unreachable peers | Heartbeats continue on a hung disk |

The decision uses the last three, after asking every node for one write. Writing once a second at all times would have saved that
request, but an idle node would never leave its disk alone. The limit for a follower's lag is one to two seconds, not the 50 ms
that a leader transfer needs, so that a distant replica counts.

`MembershipChecks` moved into the core. After its other checks, a simulator seed may start lasting faults, stop nodes that are
declared safe, and require a commit on every shard.
