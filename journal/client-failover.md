# Client failover

**Problem.** A client that waits for its 2 s timeout makes every pause a 2 s outage, however fast the election is.

| decision | the failure that it prevents |
| --- | --- |
| Connect to every node in advance | a handshake during the failover; missing the first report of a new leader |
| Resend on a closed connection, a higher term, or 150 ms of silence | waiting for the timeout |
| A superseded attempt's verdict still counts; only its failures are ignored | a false suspicion costs a duplicate, and no latency |
| Silence is counted per tick, at most 25 ms each | a pause of the client itself would mark every node silent |
| The round-trip estimate rises by an eighth and falls at once | one long pause would delay the detection of the next |
| A session uses one node at a time, and drains before it returns to the leader | two paths reorder batches and cause `OUT_OF_ORDER` |
| After a refusal the window is one batch, and doubles per round trip | resending 16 MiB for each `OVERLOADED` |
| Records expire only while their session is stalled | under steady load the front of an old backlog expires during each Resolve, so the session would resolve forever and never append |
| A fence covers only a prefix of cancelled, overtaken or expired requests | fencing a cancelled request would also end the earlier ones in flight |

These were chosen by reasoning and are pinned by `RoutingTest` and `SessionTest`; their gains were not measured one by one.

**Measured.** One run: five processes, 40 shards, 25,000 evenly spaced transfers/s over 100,000 uniformly chosen accounts,
with the relay running, on a 32-core machine with a load average of 30. The longest wait in the ten seconds before the first
fault was 31 ms. It was 187 ms after SIGKILL (60 ms during the node's return), 205 ms in a 6 s SIGSTOP and 31 ms after SIGTERM.
One second before the pause had an unexplained 169 ms. The kill misses its goal of 100 ms; its time was not broken down.

**Known limit.** A frame that is lost on a connection that still answers pings is noticed only at the request timeout.

[The client's backlog](client-backlog.md) has since replaced the round-trip estimate and the order of Resolve and append.

## Implementation in 0.5.0

The client waits for one attempt of a request at a time, and accepts a late success of any earlier one. A timeout or a closed connection
is `UNAVAILABLE`; only a node reports `NO_QUORUM`. `Unknown.cause()` has the last failure.

Where any node would do, the client avoids those that are not ready or have owed a reply for 20 ms, unless they are over half. A node that
returns gets its full share of calls after 4 s.

| event | the client resends what is unacknowledged |
| --- | --- |
| the connection closes | at once, through another replica |
| a node reports a leader with a higher term | at once, to that leader, unless a working follower holds the call |
| a node reports that it is [not ready](../docs/architecture.md#health) | at once, through another node, unless the first one leads the shard |
| a follower owes a reply and sends nothing | after 20 ms and two mean round trips, to the leader, unless that is quiet too |
| a node owes a reply, and neither sends nor receives data | after 150 ms and two mean round trips, or five times that while another link carries a slow frame, through another replica |
| a frame to or from a node is slow | after 150 ms in transit, through another replica, unless more links were slow in the last 30 s than a shard tolerates faults, which indicates a shared bottleneck |
| a node answers pings but not the call | after the request timeout, through another node. A page of records that may be queued on a slow connection is awaited until a later ping returns, also past the deadline |
| a retriable refusal | twice at once, then after 4 to 512 ms; a new leader ends the wait |
| 32 consecutive refusals or timeouts from a shard, in one window | one request probes the shard every 50 ms. The others follow after a success or a new leader. Calls that were refused for a closed shard, a full disk, or missing keys or records wait apart from new ones |
| `OVERLOADED` or `DISK_FULL` | after 4 to 512 ms, starting with one batch |

After a reconnection, each window starts at 16 KiB and doubles per round trip.
