# Fault scenarios on real processes

## Problem

A scenario that injects a fault and finds no violation proves nothing if the dangerous state never occurred. The system
works against the test: the client leaves a silent node at once, and a leader without acknowledgements steps down in
about 600 ms. So each scenario measures the state that it reached, and fails below a required size.

## Decisions

| Question | Rejected | Chosen |
| --- | --- | --- |
| Send a request to a faulty node | The Java client, which routes around it | One HTTP attempt to a selected node |
| Show that a stale entry exists | `uncommittedRecords`, which counts the background load too | Search the killed node's WAL for the payload |
| Hold 50,000 records uncommitted | Drop the acknowledgements: 600 ms for the burst and for a status that shows it | Delay them in 12 steps of 150 ms, so that replies never stop |
| Get never verdicts from a pause | Client timeouts: the retry commits elsewhere first | Abandon one client and resolve its requests |
| End a proxy rule | A delete call, which a crashed tool never sends | A rule lasts as long as its control connection |
| A Hello during an isolation | Drop it, which TCP cannot do to the start of a stream | Hold it until the rule ends |

## Sizes reached

One run each at full size: 5 nodes, 40 shards, 12 million accounts, 25,000 transfers/s. The 32-core machine had a load
average of 45 to 105 from other work, so the times say little about the system. None of these runs had a violation.

| Scenario | Reached | Checked operations | Slowest status |
| --- | --- | --- | --- |
| `ghost-write` | Both ghosts never; the control run's double payment reported | 775,601 | 117 ms |
| `paused-leader` | 68,450 uncommitted records; 14,202 resolved as committed, 20,798 as never | 843,096 | 198 ms |
| `compaction-race` | 2.71 GB fetched in 78 s; 25 donor segments deleted meanwhile; at most 1,262 MiB resident | 4,079,454 | 122 ms |
| `lock-stall`, after the fixes below | 32,081 waiting requests; 4 membership and 39 configuration changes while at least 5,000 waited | 2,046,284 | 184 ms |
| `random`, 60 s | 41 elections; 1,461,417 credits by the relay; audit passed | 4,633,555 | 121 ms |

## Bugs found

| Found by | Bug | Fix |
| --- | --- | --- |
| `lock-stall`, full size | **Leader balancing livelock.** The preferred node had a round trip of over 400 ms, above the election timeout. It lost each election that a transfer started, and each new leader transferred to it again within a second. Two shards reached terms 98 and 160, and 450,000 transfers were pending after 110 s. The small version did not show it. | A leader balances only after it has led for `warmUpMillis`. Without that, a simulator test uses 44 terms in 30 s. An idle shard still attempts the transfer every 5 s |
| `lock-stall`, full size | The `reconfigure` fault ended in its second iteration, because `replaceNode` refuses a listed node. | Add and drain instead |
| `compaction-race`, required sizes | The scenario assumed that the gap starts where the replica stopped. It starts earlier, so no trim was issued. | A first trim gives the gap a known start |
| `FaultProxyTest` | Held frames were never released once their sender had closed. | Both sockets receive rule changes |

## Write availability without enough CPU

One small `wiped-disk` run, at a load average near 100, acknowledged no write for 14 s after the intact node answered
status. That node's log shows 5 s from its start to its first election, and its peers then had no input from it for over
2 s. No answer was wrong.

Three runs on ten shared cores passed. One on two contended cores failed the same check, with 5.7 to 5.9 s in the printed
violations. Its event loops spent 83 to 89% of their runnable time waiting for a processor, so CPU starvation reproduces the
failure. The margin is small by design: one peer is down, so recovery waits 2 of the 5 seconds for it. That wait protects
against an undetected rollback and was not shortened.

## Two faults that only the full size showed

On `4b2c23f`, `lock-stall` failed twice at full size, while its small version passed. The scenario was not changed.

1. **The client allowed 512 calls per shard**, a limit added against retry storms. Only 1,117 requests waited, against the 5,000
   required. The limit now grows with each success and falls back to 512 on a failure.
2. **A leader kept its shards while it refused every append.** Because the first fault prolonged the run, a disk with 20 ms per
   write had time to fall 112 MiB behind with its segments. Its WAL lag stayed low, so the node never counted as impaired. A
   backlog of two thirds of the refusal threshold now moves leaders away.

`workloads/long-slow-disk.json` reproduces the second alone. One run each on 8 cores: before, there were 8 availability violations and the longest wait was
57 s; after, the longest wait was 183 ms. No test in CI covers that backlog rule.

## A slow disk that regained its leaders

With 40 ms per operation, a node's WAL lag is near the limit, so it was impaired only at times, and balancing returned leaders in
between. A lower limit would also stop transfers when all disks are slow. The balancing leader now compares instead: it skips a node
that, in the last half of `warmUpMillis`, lacked an entry 50 ms after its commit. In one run each of that workload with 40 ms for 45 s, the
node regained 8 leaders during the fault before, and none after. The machine was too busy to compare latencies.
`SlowDiskScenarioTest` covers one slow disk and five.

## Implementation in 0.5.0

The proxy learns the sender and traffic class of each connection from its Hello. A rule selects directed links, and
delays, drops, holds, stops reading or replays their frames. A close is passed on after the last frame, so a killed node
is detected at once. A rule ends when the process that added it exits. The proxy logs to `DIR/proxy/server.log`.

## Every scenario at full size before 0.6.0

Each ran on 8 processors of a 32-core machine whose other processors ran builds and clusters. The load average fell from about 130 during the first runs to under 90 during the last, so **a later pass does not by itself show a fix**.
The builds were 62b2266b and its successors. No run had a wrong answer. Times are the longest write stall with a majority.

| Scenario | First run | Cause | Later runs |
| --- | --- | --- | --- |
| `old-disk` | **5,047 ms**, without a class archive | See below | 5,113 ms with 2 million accounts, profiled and without the archive; 2,364 ms with it, on the quieter machine |
| `paused-leader` | **Size not reached** | [The scenario waited for the wrong signal](flow-control.md#the-tail-of-paused-leader) | 59,992 records at the first attempt; 1,240 ms |
| `slow-machine` | **3.9% of a shard's transfers refused** | [The busiest shard stayed on the slow node](slow-machine-scenario.md#the-failure-on-8-processors) | One traced run passed before the fix. After it, three in a row had a worst p99 of 244, 202 and 240 ms, and no refusal |
| `lock-stall` | **Timed out** | The `reconfigure` fault added a node and then drained one, which would have returned replicas to the delayed peer. The cluster refuses that, so the fault now makes both changes at once | One run ended with [an exhausted heap](bugs/slow-disk-exhausts-follower-heap.md) after 105 s of faults. The next reached its sizes sooner, and passed before that fix |
| `wiped-disk` | 4,513 ms, without a class archive | | |
| `cards`, `trimmed-verdicts` | 2,970 and 2,494 ms | | |
| The other eight | 188 to 498 ms | | |

In `old-disk` and `wiped-disk`, only the node that has just restarted has the latest entries, so it wins all 41 elections, and one cold event loop serves every shard while half of the processors idle.
In the profiled run, that loop computed for 2.7 s: 0.55 s applied the tails, 0.23 indexed them for Resolves, and 0.8 loaded classes and linked calls. The last shard committed 2.3 s after its election.
**That is not fixed.** Its warm peers count as warming up after their time without a leader, so they get no shard for 5 s. Handing shards to them at once was not built: each transfer needs further iterations of the same cold loop.

On 59113b56, all 15 scenarios passed one run each, on 8 processors and with the class archive. The longest stalls were 3,275 ms in `trimmed-verdicts`, 3,056 in `wiped-disk`, 2,663 in `cards` and 2,210 in `old-disk`.
`paused-leader` reached 60,952 records at its first attempt, and `slow-machine` had a worst p99 of 105 ms.
