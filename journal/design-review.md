# Design review

## Problem

The modules were written in parallel against agreed interfaces. That invites logic written twice, one name for two things,
and a request path that nobody has read from end to end. The review was made by a model that had written none of the code.
It read the path of a transfer, elections, recovery and the manual, and searched the rest for repeated lines, repeated idioms and
unused methods. It did not read most of the segment, snapshot, client and checker code, nor changes after commit 79ca5bd.

## The path of a transfer

The path has [eight steps](../docs/architecture.md#the-path-of-a-transfer) and two thread hand-offs on each replica, and the
reply returns through the callback that came with the call. No verdict is produced outside applied state. Its structure was left
alone.

## Changes

A search for repeated lines reported 205 pairs, of which 7 had equal text and one, in `ClusterConfig`, was merged. The other
duplicates were a few lines each or spelled differently, and were found by searching for their idioms.

| Finding | Change |
| --- | --- |
| Five classes in four modules computed offsets in the layout of results | `protocol.Results` |
| Five modules compared a replica's role with string literals | The enum `ReplicaRole`, with the same JSON |
| Six copies of control-character replacement, four of the port limit, ten of the ledger's name | `Texts`, `Limits.checkPort`, `LedgerStateMachine.NAME` |
| The HTTP layer repeated the client's unwrapping and collecting of futures | `Futures` moved below both. `ArchitectureTest` forbids its blocking method in deterministic code |
| Four polling loops, one without a timeout | `Polling` |
| Two recursive deletes | Commons IO |
| The HTTP API and the command line each rendered a record as JSON | `RecordJson`. The command line now prints `timestampMillis` last |
| Six methods of `ClusterConfig` each listed its ten components | One copy method |
| `BenchResult` and `ClusterHealth` computed figures and laid out tables | `TextReport`, `StatusTable` |
| `Router`, `Role`, `Route`, `ShardLog`, `ClientSocket`, `LongTable` and `HistoryWriter` each named two unrelated classes | One of each renamed |
| Two public methods had no caller, and one served only the simulator | Deleted; moved |
| Three pages of the manual had figures from a loaded machine | They are in this journal only |

## Left as it is

| Candidate | Why |
| --- | --- |
| `JsonBody`, `JsonSection` and `YamlSection` | Their rules differ. A request refuses `1.0` as an amount, a workload accepts it as a count, and the configuration reports line numbers and keeps `007` as text |
| Separate ledger models in the checker, the simulator and the promise check | A shared model could share a defect |
| `StatusClient` and `ClusterStatusFetcher` | One blocks and reads PEM files once. The other runs on Netty with the node's reloadable certificates |
| Five binary searches | They differ in index type and bounds, and one is in the checker |

## Second pass

Another model that had written none of that code read the snapshot and checker packages, the client except its sockets, the relay,
and most of what had changed after 79ca5bd. It also read the archives and the later changes to recovery.

| Finding | Change |
| --- | --- |
| `Replica` replayed, applied, saved snapshots and drove Raft | `Applier` and `SnapshotSaver` |
| `node` reached through `getRaft()` to the log and the leader | Methods of `Replica`, the interface `Leadership` and `ReplicaStatusCollector`. `ArchitectureTest` enforces it |
| Status types were in `server.http`, and operator procedures in `harness` | `server.status` and `cli.admin` |
| Two peer scripts shared most of their lines | `run-common.sh`, tested with a mock `java`; neither peer was run again for it |
| Ledger operations were encoded in three places and decoded in a fourth | `OperationLayout` does both |
| Two tests each defined a faulty state machine | `FaultyStateMachineTest` |
| An exception from a state machine's `snapshot()`, `writeTo()` or `getStateHash()` stopped the node | A failed snapshot is reported and retried while the shard serves: its log holds the same state, so halting it would gain nothing |
| A state machine that caught a disk error in `writeTo()` could have a snapshot with missing pages published | The stream remembers the error |
| The checker accepted a committed verdict for a request that was neither sent nor logged | It is a violation |
| Queues without a bound | [state-limit.md](state-limit.md#queues) |

## Review for 0.3.0

| Finding | Change |
| --- | --- |
| A checkpoint deletion was retried like an idempotent call | [delayed-changes.md](delayed-changes.md) |
| An exception from `restore()` of a node's own snapshot failed the node's start | The replica starts halted. Its log is still recovered whole, so storage discards nothing |
| Seven `catch` clauses listed the failures of a state machine | `MachineFailures.rethrowIfFatal` lists them. A wrapper that takes a lambda could allocate for each entry |
| `ShardHistory` buffered writes, ran reads and quarantined files | `HistoryAppender`, `HistoryReader`, `Quarantine` and `SegmentTasks` |
| `Replica` also ran transfers; `Node` also interpreted heartbeats | `CatchUp`, `ReplicaRaftOwner` and `RaftDispatcher` |
| Grant relays and metadata polls had special cases for up to 12 nodes, and larger clusters missed replaced voters | A node asks 144 / nodeCount arbitrary nodes, at least one. A replica with an empty log, which is evidence of a membership change, asks all. If no such replica is reachable, a large cluster can still miss those voters |

## Weaknesses

- The server archive ships the fault injection, because `chaos` and `bench` are commands.
