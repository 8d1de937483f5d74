# Independent check

The server, the simulator and the Java checker come from one design, so they can share a wrong assumption. This check was
made apart from them: a black-box history check ([tools/promise-check](../tools/promise-check)), a trial of the commands
and calls from the manual, and a review of the `raft`, `replica` and `node` packages.

## Promises

| Promise | Checked by |
| --- | --- |
| An acknowledged write survives a minority's crash or loss of data, and a SIGKILL of all nodes | `check_durability` |
| Resolve answers committed or never, and the answer survives late duplicates, trims and restarts | `check_final_verdicts` |
| A request ID is applied at most once, in sequence order | `check_sequence_order` |
| A payment sent again after never moves money once; no record is invented or altered | `check_payments` |
| Offsets are dense; every replica, also a wiped or new one, holds the same retained records | `check_single_log` |
| Reads are linearizable, and see a request that they settle | `check_linearizability` |
| A node without a majority refuses; an empty or restored disk completes no majority | `check_minority_refusal` |
| A new epoch fences the earlier process | `check_fencing` |
| A retry with another payload gets `PAYLOAD_MISMATCH`; other errors are 503 | `check_errors` |
| No trim passes a checkpoint, and nothing is deleted without a trim | `check_trims` |
| No overdraft; each cross-shard transfer is credited once, in pair order | `check_ledger`, `ledger audit` |
| Writes resume within 5 s; status answers within 1 s | `check_write_availability`, `check_status_latency` |
| Command names, options, JSON keys, exit and status codes; clear errors; `Host` and `Origin` checks | one-off commands |
| TLS set-up and roles, the guards of `init`, a lost disk, node replacement, finding a slow disk | one-off commands |
| After a majority's loss, shards stay down and say why, until `unsafe-recover` | one-off commands |

Not checked here: power loss, a full disk, damaged files, certificate rotation, upgrades, latency and throughput, the three
failures at full size, and the Java client beyond its use by the commands, the relay and the engine example. The two time
limits were checked at about 600 calls a second only.

## Runs

Five nodes, 8 shards, 256 MiB heaps, on 32 shared cores with a load average of 33 to 98.

| Run | Calls | Records | Result |
| --- | --- | --- | --- |
| seed 1, 170 s | 116,788 | 33,916 | passed |
| seed 2, 300 s | | | not checked: the tool killed all nodes before its relay had connected. It now waits |
| seed 3, 300 s | 194,727 | 53,209 | safety passed; **one status reply took 1.46 s** |
| `--control`: all disks rolled back | 15,118 | 877 | failed as it must: 643 lost acknowledgements, 891 wrong verdicts |
| seed 2, 300 s, after the fixes | 249,710 | 72,843 | passed |
| seed 4, 240 s, commit e4a704b | 193,105 | 61,399 | passed |
| seed 58213, 240 s, commit 4b2c23f | 207,150 | 65,017 | passed |
| seed 90467, 240 s, commit 4b2c23f | 214,737 | 69,366 | passed |

## Findings

No run and no part of the review showed a lost write, a changed verdict, a stale read or two leaders in a term.

| Finding | Evidence | Fix |
| --- | --- | --- |
| Reads alone ended a node with `OutOfMemoryError`. Reads in flight were bounded by count, but their pages queued without a byte limit for the slower HTTP thread | 1,000 pipelined reads of a 1 MiB record on one connection per node | `ReplyQueue` bounds the bytes. `ThrottledExecutor` bounds the similar queue from the storage reader to the loop. Five nodes then survived the same input three times; the two were not tried separately |
| A `StackOverflowError` in a custom machine's `query` ended the node. `apply` caught it, `query` did not | a recursive machine and a 900 kB query | It fails that query only |
| Long polls could take every waiting-call slot, and so keep out the appends that they wait for | 8 polls with `maxWaitingCalls: 8` | They get half of the slots |
| A JSON `key` was decoded as base64, so `"1001"` hashed to another shard than its digits and `"order-17"` was refused | curl | `key` is text; binary keys use `keyBase64` |
| The examples could not connect with TLS, and the engine's relay needs the identity `ledger-relay` | the TLS trial | They read the command line's variables, and their README names the identity |
| `consumer delete` reported success for a mistyped name; several invalid arguments exited with 1, not 2 | one-off commands | Corrected |
| Of several new directories above a data directory, only the last had its parent fsynced | review; not reproduced and without a test, as it needs a power loss | Each parent is fsynced |

Wrong guess: that Netty's HTTP aggregator, which requests more input in the middle of a body, would defeat backpressure. A
client that pipelined 3 kB or 100 kB bodies and read nothing was blocked after 2,291 and 1,081 requests.

## Second check, at commit 4b2c23f

The last two seeds above ran once each, and each injected all 15 kinds of fault. No product code changed as a result.

### The guarantees page

The tool covers eight of the nine promises in [docs/guarantees.md](../docs/guarantees.md); it has no subscriber. That promise
and the page's limits were tried with one-off scripts on three nodes.

| Statement | Trial | Result |
| --- | --- | --- |
| A subscriber sees every record once, in order | `tail` and a `waitMillis` reader through 3 leader kills, 3 leader pauses and a SIGKILL of all nodes | Held: both saw exactly the 1,783 records |
| A node without a majority answers `NO_QUORUM` | Nine kinds of call to a leader, right after pausing its followers and 2 s later | **Corrected.** At first it repeated a final verdict, and served committed records to a `waitMillis` read, as the limits allow. Later it refused all nine |
| An open session needs only its own shard | Calls while the home shard is down | **Corrected.** True where the session was opened; a shard from `pendingShards` answered 503 to Append and Resolve |
| An exception in `apply` stops the shard on every replica | A machine that throws, then a fixed jar | **Corrected.** Two replicas halted and the third reported no leader, so two nodes answered `NO_QUORUM`. The other shard served, and the fixed jar applied the record |
| Restoring every node is a rollback; `COPIED` needs all voters | Three restored directories | Held. Two of them refused to serve without the third, so the limit on the 5 s now names restored nodes |
| A credit is not compared with its transfer | A credit of 31 for a transfer of 30 | Held, and `ledger audit` exited with 1. The page now says that this creates money |
| A refused transfer commits; a trim keeps the verdict, but neither result nor payload; a cross-shard amount is in transit | HTTP calls | Held |

Every check name on the page exists in the checker or the simulator. The statement on locks was compared with the source of
`ArchitectureTest`. Not tried: a damaged last WAL frame, a rollback with three faults, clock jumps and heap exhaustion.

### Late changes

| Commit | Review |
| --- | --- |
| cccb587, replication from segments | No safety bug found. Only consecutive applied entries are read, a result for another index is discarded, and the follower still verifies the previous index and term. Review only: the runs above are not known to reach this path |
| edd61f9, Resolve ranges | No safety bug found. A range has one shard and session, and ends at a gap or a repeated sequence. After a restart, 4,000 concurrent Resolves from the Java client over 2,800 committed, never and unsent IDs gave the expected verdicts and offsets, and the next sequence of each session still committed |
| fe4e822, the delay in `compaction-race` from 50 to 190 ms | As strict as before. No threshold, timeout or check changed, and the delay ends after the first trim. A round trip now carries 2 MiB, not 256 KiB, so the computed limit is 11 MB/s where it was 5 MB/s. Deletions still count only while records are missing |

Before and after that change, the first trim alone can satisfy the scenario's two thresholds on compaction. A pass therefore
does not prove that the later, unthrottled trims overlapped the transfer.

## Third check, for release 0.2.0

The tool gained two subscribers (`check_subscriptions`) and large records, so that it covers all nine promises and
[archives](../docs/storage.md#the-pool). Wrong guess: that one writer of large records would keep archives in use. In 90 s they
were written during only 2 kills and no wipe, so each run now starts with a trim, a SIGKILL of all nodes and a wipe under heavy load.

Two new seeds ran once each at commit e08a102, with `--duration 150`, on 32 shared cores at a load average of 19 to 28.

| Seed | Kinds of fault | Calls | Records | Kills, wipes and trims while archives were written | Result |
| --- | --- | --- | --- | --- | --- |
| 73129 | all 15 | 183,441 | 59,928 | 4, 1, 10 | all 14 checks passed |
| 26854 | all but `kill_minority` and `replace_node` | 140,954 | 44,364 | 4, 1, 8 | all 14 checks passed |

At 436eb8a, `--control` failed as it must, with 618 violations of durability and 8 of subscriptions. The last two fixes (a190c8e
and e08a102) concern a power loss and a full disk, which this tool does not inject.

### Upgrade from 0.1.0 and the state limit

These one-off trials used 860fb59 as the old build and a6f5b51 as the new one, and were not repeated on the final commit.

| Trial | Result |
| --- | --- |
| Five nodes upgraded in turn under the tool's load and the old relay. While mixed: wipes of old and new nodes, a SIGKILL of all, and both command lines | 272,695 calls, no safety violation. **Five status replies exceeded 1 s**, at a load average of up to 195. The three printed took 1.39 to 1.46 s and began within 16 ms on three nodes, which suggests the machine or the client; the cause is not established |
| The same with large records, so that an old node catches up from nodes with archives | 73,927 calls. **An old node answered one status call with 500** during SIGTERM, as its executor stopped before its connections. By review, the new build had that race for metrics; 55c8264 changes the order. Every other check passed |
| The old build on an upgraded directory | Refused, with both format versions in the message. After a wipe it caught up |
| New Java client and command line against old nodes | 10,000 deposits with the expected verdicts and balances |
| Both Java clients at a state limit of 1.5 MB, while nodes are killed | 157,600 deposits with the expected balances; every refused one resolved as never. A higher limit lifted the refusal |
| The old client at the limit | **It gets `INVALID_REQUEST` for a whole batch**, which failed 26,607 deposits to existing accounts. Later batches without a new account commit. Now documented |
| The new client at the limit | It fails only the refused records, but 200 appends, half of them refused, took up to 2 s. Now documented |

Not checked: the heap at the default state limit, its thresholds other than 100%, a failing `snapshot()`, the space that archives
free, their reuse, damaged archives, and every claim about speed.

### Changes to existing tests since 860fb59

No threshold or timeout was raised, and the 0.1.0 fixture and its test are unchanged.

| Change | Review |
| --- | --- |
| 300 to 2,000 simulator seeds (31c2d41, before the release) | The safety checks run on a superset. The coverage assertion is easier to meet with more seeds, but still requires each state, and now has no exception |
| New random draws in the simulator | They add faults, but change every seed's schedule. **The older seeds in `failed-seeds.csv` no longer replay their failures**; only directed scenarios and mutants guard those bugs. No seed reaches the state limit |
| `ClientProcess.replaceObsoleteAddresses` | Weaker, and accepted: under random faults, a client whose known nodes are all decommissioned gets new addresses, as no system could serve it |
| `ThreadAffinityTest` (added after the release) | Weaker than its first version: it no longer starts or closes `ThreadAffinity` |
| `StatusMonitor`, `Reconfigurer`, `ObservedLog`, `CrashRecoveryTest`, `MemoryDisk`, five mutants, and the tests merged into `FaultyStateMachineTest` | As strict or stricter, by review |

## Fourth check, for release 0.3.0

The tool gained three clients that change checkpoints and a setting (`check_delayed_changes`), and `--upgrade-from`. As a control, eight
such clients ran while three nodes were paused in turn: 0.2.0 gave 6 violations in 259 changes, and 6ca1c45 none in 257.

Each run below was made once at commit ac682f0, with a new seed, on 24 of 32 shared cores at a load average of 10 to 40.

| Run | Kinds of fault | Calls | Records | Result |
| --- | --- | --- | --- | --- |
| seed 18307, `--duration 150` | all but `pause_majority` and `isolate_minority` | 166,815 | 51,682 | all 15 checks passed |
| seed 85523, `--duration 150` | all 15 | 196,935 | 60,873 | all 15 checks passed |
| seed 64951, `--duration 30`, `--upgrade-from` 0.2.0 | 5 | 95,018 | 31,125 | all 15 checks passed |
| `bench` of 0.2.0 at 25,000 transfers/s and 12 million accounts | rolling upgrade of five nodes | 1,921,222 | 1,746,991 | no violation; slowest write after the warm-up 55 ms |

Not checked: power loss, full or damaged disks, TLS, a downgrade, custom state machines and their size estimate, and clusters large
enough to close idle connections or to delay grant relays. Only unit tests cover the Java client's trims and the retry after 64 changes.

### Findings of the review

| Finding | Evidence | Change |
| --- | --- | --- |
| A trim that was refused as past the end could still delete later records, if its first attempt arrived after the log had grown. A checkpoint could move likewise | By reading; tests show that such a trim was sent | 2dfd741 checks the offset before sending |
| A node could miss that an HTTP caller had left, if its read ended before the next socket poll | `RetentionRoutesTest` | 2dfd741 |
| An administrative call applied twice if its retry followed 64 other changes, and so could turn retention on again | `MetadataMachineTest` | e3c860d |
| **A client of 0.2.0 that half-closes its HTTP connection now gets 400** for checkpoints and all administration. A node cannot tell it from one that timed out | By reading | Accepted, and listed under Upgrading |
| A delayed trim can continue to its requested offset after a checkpoint has moved | By reading | Accepted, as it deletes only what its caller named and every consumer has passed. The guarantees state it |

| Change to recovery or to a test | Review |
| --- | --- |
| ab1cf27: answers that arrive during the load count toward recovery | As safe as before. The old rule also kept any answer of the same boot; the nonce excludes earlier boots; terms and evidence of a rollback are applied; a donor that is ahead and falls silent still gets 2 s |
| `peerThatAnsweredDuringTheLoadGetsTheWholeWait` was replaced | As strict: the same steps and limits, for a peer whose probe replies are lost. Two new tests cover rollbacks |
| 4d056db: the fastest donor instead of the most up-to-date | Recovery still ends only when no answer is ahead |
| The simulator builds no `StartupMonitor` for a load time of 0 | It was unused, and its new random draw would have changed every schedule. With that draw `evictedEntriesAreSentAgainAfterPacketLoss` failed its count of messages, so that test depends on its schedule |
| `maxWriteStallMs` in the checker; removal of spare nodes in `chaos random` | No limit or rule changed |

### Earlier upgrade runs

| Run | Result |
| --- | --- |
| `--upgrade-from`, seed 41177, `--duration 30`, before ab1cf27 | **Did not finish.** The three paused nodes resumed and shut down in the second in which the shell that had started the run in the background ended. The probable cause is the SIGHUP for orphaned process groups; it was not confirmed |
| The same in the foreground, at 6ca1c45 | 97,096 calls; all 15 checks passed |
| `bench` of 0.2.0 at 25,000 transfers/s and 12 million accounts, while five nodes were upgraded to 6ca1c45 | 1,751,537 commits, no violation, slowest write 58 ms |
| Ten commands of both releases on old, mixed and new nodes, at 6ca1c45 | All succeeded |

## Open

- **The status reply of 1.46 s.** Two nodes were paused right after their start. After SIGCONT, at a load average of 98,
  neither answered any HTTP call for over a second. Eight repeats of that fault at about 60 gave at most 0.15 s. The cause
  is not established. Status then shared its threads with other HTTP calls: during the 1,000 large reads it took up to 0.49 s.
- **A moderately slow disk gets its leaders back.** With 40 ms added to each write and sync, a node gave up its leaders,
  received them 10 s later and gave them up again after 0.24 s. `status` names the disk only while a write is over 150 ms
  old; `DISK_LAG_MS` and the fsync histogram did show it. A stricter `canLead` would also stop transfers away from a hung
  disk when every disk is slow, so it was unchanged in 0.1.0. The fix in 0.2.0 was not tried here.

## Assumptions

| Assumption | Source | In the code |
| --- | --- | --- |
| `fdatasync` persists a changed file size, but not timestamps | fsync(2) | Data uses `force(false)`; the identity file, whose ctime matters, `force(true)` |
| A creation or rename is durable only after an fsync of the directory | fsync(2) | A WAL file is synced, renamed, then its directory is synced. See the last finding |
| Direct I/O needs alignment to the file store's block size, which can exceed 4 KiB | JDK-8264821, open(2) | Pages are 4 KiB; the deployment page now states that limit |
| Closing any channel of a file can release the process's lock on it | `FileLock` Javadoc, LUCENE-5738 | A held lock file is never reopened |
| Netty's water marks only change `isWritable`, and refuse no write | `WriteBufferWaterMark` | Connections count their bytes, then pause, refuse or drop |
| Messages can still arrive after `setAutoRead(false)` | netty/netty 4895, 9252 | `MessageChannel` queues them and counts their bytes |
| TLS checks host names and client certificates only if configured | not looked up | `TlsContexts` sets both explicitly, and relies on no default |
