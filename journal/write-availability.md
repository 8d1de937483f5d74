# Write availability under overlapping faults

**Problem.** One hour of `chaos random --scale 0.1 --seed 2701` (6071cba) failed: 13 shards acknowledged nothing for 5.2 s although
three nodes were healthy. A simulator with a `writes-resume` check had not predicted it.

## The incident

Node 5 was wiped, and node 4 had just restarted, so it was needed for a majority. Node 1, the former leader, had 512 ms of delay each way
and the longest log. Node 4 had to copy that tail before it could vote. It gave a donor 1,000 ms, and then asked again under a new nonce,
so every chunk arrived 24 ms too late. `SlowPeerScenarioTest` reproduces it.

**Two wrong guesses.** A late peer does count as an answer, so the wait for silent peers was not involved. And there was no second stall
of 4 s in the client: a violation's time counts from the start of the history, which includes funding, and a fault's time does not.

## Why the simulator missed it

| | default mix | `chaos random` |
| --- | --- | --- |
| delay | random, under 200 ms | constant, up to 512 ms, and additive; a new connection first takes a round trip |
| duration of a fault | at most 4 s, which is below the limit | up to 8 s |
| liveness is checked | after the faults, with a minority that is dead or cut off | throughout, with a minority that may be slow or lossy |
| result | from the start of a new client | from the moment at which three nodes are healthy, while they still load |

`MIX=chaos` now has the right column. Half of its seeds combine restarts with only two other kinds of fault, and half double the rate, so
overlaps are several times as frequent as in a real run. 6,000 seeds are 100 hours of faults, and take two minutes on 16 cores.

## Causes

Each row has a directed scenario, except the handshake.

| Cause | Effect in its scenario or seed | Change |
| --- | --- | --- |
| The donor timeout ignored the round trip | no recovery | A chunk is overdue when the donor answers a probe sent 1 s after the fetch |
| The whole backlog came from the peer with the longest log, however slow | over 5 s | Copy from the fastest peer that is ahead, until none is |
| A donor sent only what its probe answer had named; its replication connection was not open yet | one more round trip each | It sends its whole tail; a loading node opens the connection |
| Candidates start 30 ms apart, which is less than a slow round trip | three elections at 32 ms each way; over 5 s at 48 | A candidate that wins its PreVote first waits for preferred rivals. This replaces `PreVoteReservation` |
| Repairing a lost entry takes two exchanges, each retried after 100 ms | 2.5 s without a commit at 32% loss | An unanswered empty message is retried after 20 ms |
| A leader that lost its majority had the longest log, campaigned first and won again | over 5 s | It waits 300 ms |
| A peer that failed just before the load ended was awaited for 2 s more | load + 2 s | Probes are answered during the load |
| Without enough answers, the copy started only 1 s after the load | up to 1 s | It starts once a majority reports no leader |

| `MIX=chaos`, seeds 1 to 6,000, by their longest stall | 2.5 to 3 s | 3 to 4 s | 4 to 5 s | over 5 s |
| --- | --- | --- | --- | --- |
| 3cd9960 | 302 | 217 | 29 | 11 |
| 4d056db: the first six rows | 276 | 201 | 38 | 4 |
| probes during the load, first version | 404 | 187 | 16 | 1 |
| 5e1e570: all rows | 205 | 107 | 3 | 1 |
| 0244693: the same rules, other schedules | 201 | 102 | 5 | 0 |

The rows were not measured one by one over these seeds.

| Tried and dropped | Why |
| --- | --- |
| Any probe shows that its sender runs, as in that first version | A loading peer then never counted as silent, which cost up to 1 s |
| Repeating a fetch only after two round trips | One lost chunk on a slow link cost 2 s |
| Treating a slow donor, or a closed connection, as a fault at once | Not built. It may hold the only reachable copy of what a rolled-back disk lost |
| Taking the peers' word for how long a node has been silent | Not built. It saves at most 2 s minus the load, and real loads take 1 to 2 s |

The faster retries broke `OneWayPartitionScenarioTest`: followers ignored a withdrawn leader for only 150 ms, and its next retry cancelled
their election. They now ignore it for the quorum timeout, or until its heartbeat lists the shard again.

## What remained in 0.3.0

**Chains.** A restarted node waits 2 s for a peer that has just failed. If another node fails as that wait ends, and a further one has
just restarted, the next wait begins. The history checker sees three healthy nodes throughout, though never the same three.
Seed 1749 failed so on 5e1e570, at 5.0 s. Only a shorter wait would remove this, and the wait is what protects against a rollback without evidence.
I also ran the 6,000 seeds on 5e1e570 counting only while the same three nodes were healthy: 37 had a stall of 3 s or more, and the longest was 3.7 s.

**Catch-up at full size.** A node that is needed for a majority, and is behind the log cache, loads for 2.1 s and then fetches the snapshots of
all 40 shards. That took 2.7 s beside a wiped node that did the same, in the run with 4,803 ms below.

## Real processes

All ran on one virtual machine with 32 cores, often beside simulator runs at the lowest priority. Runs at scale 0.1 had 16 of the cores.

| Commit | Scale | Seed | Minutes | Longest stall, ms | Result |
| --- | --- | --- | --- | --- | --- |
| 3cd9960 | 1 | 3101 | 6 | 5,668 | **failed** |
| an early version of 4d056db | 0.1 | 3103 | 4 of 15 | 4,110 | ended by a fault of the harness |
| an early version of ab1cf27 | 0.1 | 3103, 3104 | 8 each | 2,520, 3,331 | passed |
| a later one | 1 | 3101 | 6 | 4,803 | passed |
| 5e1e570 | 0.1 | 3105, 3106 | 15 each | 2,884, 2,381 | passed |
| 5e1e570 | 1 | 3107 | 6 | 3,625 | passed |

An hour at full size does not fit that machine's 24 GB. The scenario trims nothing, so that every record can be checked; the nodes
wrote 38 MB/s and the history 5 MB/s, or about 155 GB an hour.

## Found on the way

- **A wrong answer.** A Resolve found a damaged segment and read again, with that segment as a gap. The repair ended before the read did, so
  the missing record looked trimmed, and the verdict lacked its result. Seed 3789 of the default mix found it when the schedules shifted. Such
  a read now starts again.
- Nodes that stopped together transferred each shard back and forth, for 70 terms in 0.8 s.
- The harness restarted a spare node that had been removed during its fault, and ended with an error.

## Shorter waits in 0.4.0

**The wait for a silent peer is 1 s, not 2 s.** No length makes a third fault safe; the wait only has to tell a fault from a healthy peer. It is now
[counted only while a majority is in contact](stale-acknowledgements.md#a-second-fault-of-the-same-kind), which protects more than the second second did. I did not try 500 ms,
which a handshake on a cold JVM could exceed. A peer that is known to be ahead keeps its 2 s. So does one whose other messages arrive:
with 1 s, a recovering replica skipped the tail of a running peer at a round trip of 1,024 ms. The table predates that exception.

| `MIX=chaos`, seeds by their longest stall | Seeds | 2.5 to 3 s | 3 to 4 s | 4 to 5 s | over 5 s |
| --- | --- | --- | --- | --- | --- |
| 0244693, from above | 6,000 | 3.4% | 1.7% | 0.1% | 0 |
| just before 28120ca5 | 500 | 1.2% | 0.4%, at most 3,150 ms | 0 | 0 |
| 9adc90e7, other seeds | 500 | 0.8% | 0 | 0 | 0 |

**A needed node that is far behind** could lose its snapshot transfers. 150 ms of silence ended one, and the choice between two equal donors changed with
every probe. It also asked for the log again at each tick. Now a transfer stays with its donor, and the shards spread over the donors. These were not measured one by one.
Later, a leader whose majority awaits a snapshot stopped pacing that follower, and stopped offering snapshots to recovering ones meanwhile.

I ran one script per version: 12 million accounts, 25,000 transfers a second, on a machine whose load average was 20 to 45 on 32 cores. The two runs
did not get the same share of it, as their loads show. Times are seconds from the start of the server.

| Case | Version | Loaded | Last recovery or election |
| --- | --- | --- | --- |
| Node 5 misses 2 million transfers, then completes a majority | before | 3.1 | 11.7 |
| | 28120ca5 | 1.5 | 4.3 |
| All five restart | before | 4.3 | 6.8 |
| | 28120ca5 | 3.6 | 5.1 |
| Three of five restart | before | 2.6 | 5.1 |
| | 28120ca5 | 2.1 | 2.9 |

In the first run, nodes recovered up to 1.6 s after their load. I took the cause to be the silence of a peer between its last start-up poll and its first
answer, which restarted the wait, and that gap may now be 2 s.

## What remains

The load and the snapshot transfer both grow with the state and with the shortage of processors. The second run still violated the limit once, with
a stall of 5.8 s after all five nodes restarted. Most shards delivered their first writes about 1 s after their election, on cold code and behind a backlog of Resolves.

A far-behind replica could count toward a majority before it has the state, by storing the log after a snapshot that it has yet to fetch. That would remove
the transfer from the stall. It needs a manifest with a log base but no snapshot, and I did not build it.
