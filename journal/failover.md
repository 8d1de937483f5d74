# The longest wait when a node fails

**Problem.** Under the fleet workload, 0.4.0 made a transfer wait about 300 ms when a node was killed, and 200 when one was paused. The goals were 50 and 100.
All figures are single runs on 32 cores, in ms.

## The trace

Two runs of 2fab05c, with 12 and 1 million accounts, each killed a node, paused a second one 19 s later, and killed a third. I aligned the process's state in `/proc`, the
nodes' logs and the history.

| After the signal | First kill | Pause | Second kill |
| --- | --- | --- | --- |
| The first peer gives up the leader | 33, 42 | 62, 62 | 35, 58 |
| The last shard has a leader | 70, 110 | 103, 82 | 49, 85 |
| The longest append | 177, 182 | 129, 105 | 72, 120 |
| The longest transfer | 327, 286 | 129, 106 | 72, 159 |
| The longest transfer during the node's return | 96, 66 | 40, 34 | |

I expected the election to dominate, but it takes 14 to 27 in a process that has run one before. **The first failure is the expensive one.** After it, even the shards that kept
their leaders committed almost nothing for 20 ms, and too little for 100 more. Where the longest transfer exceeds the longest append, its client has probably
restarted, and waited for several calls in a row.

**Wrong guess: class loading.** The class archive covers a failover, and a node loaded five or six classes. But a profile at 1,000 transfers/s showed the compiler threads' time
quadruple, and a fifth of the loops' time in interpreted or C1 code: C2 leaves out every branch that it has not seen taken, and a failure takes many at once.

## Options

| Option, at 4be603b plus the last row | Longest wait after the first kill | Cost |
| --- | --- | --- |
| None | 181; 226 under a profiler | |
| `-XX:-C1ProfileBranches`, in nodes and client | 122 | not measured |
| `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`, in nodes and client | 76 | p50 1.05 against 1.05 at 25,000/s, 3.6 against 2.5 at 150,000/s, 31 against 30 at 500,000/s |
| The same in the nodes only, on a later build | 116 | |
| A timeout of 30 instead of 60 under traffic | not run; it would gain 30 at a pause and 3 to 28 at a kill | [4 elections](health.md#the-learned-timeouts-stay) instead of none on a simulated noisy machine |
| A replica that refuses a candidate for its shorter log campaigns at once | simulated: a leader within 15 instead of after 30, when the successor lacks the last entry | none seen |

The last one is kept. The trap limits are a switch in `server-jvm.options`, and off: they cost every transfer processor time to shorten one failure per process, and the client's
share of the gain depends on the application's JVM. An [earlier trial](slow-nodes.md#what-remains) had shown no gain from them.
The timeout stays at 60, because one false election delays more than the 0.1% of a minute's transfers that decide the p99.9.

**A kill cannot reach 50 by these means.** The sockets of a killed process close after 33 to 58, and a warm election and the resent call add 30 or more.

## Result

The same two runs at 46ce581, which also has bundles and the new client:

| | First kill | Its return | Pause | Its end | Second kill |
| --- | --- | --- | --- | --- | --- |
| The longest transfer | 155, 287 | 122, 118 | 101, 99 | 27, 20 | 82, 113 |

A pause is at its goal, and a kill misses it. The return got worse. Its longest wait comes 7 s after the restart, about when the warm-up ends and the cold process gets
its first leader and a fifth of all calls at once. That second had 88 and 66 before. I have not traced the difference.

On f97b9a7c, one run of `fleet-kill` with a million accounts on 32 idle cores had a longest wait of 156 after the kill, and of 151 after the return. Nothing above has changed.

## On eight cores

In one run of `fleet-kill` the machine was saturated: p50 was 76, and the longest transfer took over 1,500 both before and after the kill. So that row measures the backlog there.
The four survivors saw the closed connection within 25 of each other, and each needed 19 to 28 to give up its eight shards. Five shards had a leader after about 150,
two after 230, and one after 290, all without a split vote.

## Implementation in 0.5.0

- Failure detection is per pair of nodes. One heartbeat lists all shards that its sender leads and in which it hears a
  majority. A follower campaigns as soon as a shard leaves that list.
- A follower starts a PreVote when the leader's connection closes, or after `failureTimeoutMillis` of silence. If continuous
  traffic stops, two fifths of that suffice. Both timeouts are at least twice the longest recent stall of a peer that is as healthy as this node, up to
  `quorumTimeoutMillis`. A stall counts for a quarter to a half of the node's uptime, and for an hour at most.
- Replicas start 30 ms apart, by [health](../docs/architecture.md#health) and then in placement order, to avoid split votes. One that refuses a candidate for its shorter log starts at once.
  If they overlap, one that wins its PreVote first
  leaves about two round trips to each rival with a better log or an earlier position.
- Term and vote are fsynced before any message that depends on them.
- A new leader appends its **term fence**, and has no `LeaderService` until it has applied that entry.
- A leader steps down without replies from a majority for `quorumTimeoutMillis` and two round trips, and lets the others campaign first.
  It transfers its role when its health falls, and when the shard's preferred node is normal, has been in contact for `warmUpMillis` and stores entries about
  as fast as the majority. That node gets its shards one by one, over another `warmUpMillis`. If its health keeps falling soon after they return,
  they wait longer each time, for 256 s at most.
- A [slow](../docs/architecture.md#health) leader steps down if a transfer fails, or if its majority's round trip is at least half of `quorumTimeoutMillis`, provided that its healthy followers are a majority.
- Elections, forwarded calls and receipts of messages also add the measured round trip to their timeouts.
- A peer connection is reset if a message stays unanswered for four times `quorumTimeoutMillis`. Idle connections are probed, so broken ones time out together.
- While a WAL write has waited for over twice `quorumTimeoutMillis`, a node sends no Raft message, so its peers treat it as failed.
