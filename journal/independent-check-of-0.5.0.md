# An independent check of 0.5.0

The [promise check](../tools/promise-check/README.md) was compared with the [guarantees](../docs/guarantees.md), extended, and run.
It found no violation of safety. In [the last run](#the-final-code), one status answer was late.

## Promises

| Promise | Checks, without the prefix `check_` |
| --- | --- |
| Acknowledged writes survive minority crashes, old and empty disks, and a full restart | `durability`, `single_log`, `key_verdicts`. New fault: a wipe while two replicas lag |
| A request ID is applied at most once, in order | `sequence_order`, `payments`, `fencing` |
| A key is applied at most once | `keys_applied_once`, `key_lookups`. New: UUIDs and ULIDs in lower, upper and mixed case |
| Verdicts are final | `final_verdicts`, `key_verdicts` |
| Reads are linearizable, and a minority refuses | `linearizability`, `minority_refusal` |
| Writes resume in 5 s, and status answers in 1 s | `write_availability`, `status_latency` |
| Subscribers see each record once | `subscriptions` |
| Payees are paid once, and money is conserved | `ledger`, `credit_origins` |
| Late changes undo nothing | `delayed_changes`, `trims` |
| A backup restores whole, and its shards stay closed until `keys reconcile` | `restored_records`, `restored_ledger`, `restored_verdicts`. New: `reopened_keys` |
| Data and backups of 0.4.0 open whole | All of them, with `--upgrade-from`, which now restarts all nodes together |

Not covered: fsync, full or damaged disks, `unsafe-recover`, `confirm-copy`, replays and orphans, `lost-history` files, reader generations,
key expiry, TLS and the Java client. After an outage, this tool counts the 5 s from the first status answers; `bench` counts from the start of the processes.

## Runs

Each run had 16 of 32 cores, shared with other work, at a load average of 8 to 34.

| Run | Commit | Result |
| --- | --- | --- |
| Seed 601, upgrade from 0.4.0 | `4668e422` | No result: the edited tool used a removed attribute |
| The same | `9de3ad85` | No result: a timeout waiting for heavy load, although nodes filled a WAL file every 0.3 s |
| Seed 602, 220 s, all 16 faults | `9de3ad85` | The tool waited for a closed, restored cluster to be healthy. The saved history (272,011 calls, no restore) passed every check but `errors`: 3,243 headers with an unquoted comma got the documented 400 |
| Seed 601, upgrade, 60 s | `7613e3b0` | 120,631 calls, 2 restores, one of a backup of 0.4.0; all 23 checks passed |
| Seed 603, control | `7613e3b0` | 15 checks failed, so it exited with 1 as required |
| Seed 604, 90 s | `7613e3b0` | 103,700 calls, 2 restores; all 23 checks passed |

The first three failures were the tool's, and are fixed. The likely cause of the second is the GIL: listing a data directory took 2 ms in an
idle process and 0.6 s beside four busy threads, and a WAL file keeps its name for about a second. A child process now lists the files, with the same criterion.

## Review of the measuring code

No check is weaker, and the commit latency means the same. The stall check is stricter. Deferred history events take their times before
they are queued. These figures of `benchmarks/targets.py` at `4668e422` need care:

- `no-majority` has one read per write, not the six of its goal.
- `catch-up` wipes a node under 64 clients on all cores. The removed `fleet-catch-up` killed one for 40 s under 1,000 clients.
  `voterSeconds` omits the JVM's start, and would be near 0 if the node rejoined every shard at its first boot.
- `overload` offers 2,000,000 transfers a second for 8 s instead of 4,000,000 for 10 s. `callsPerCommit` averages the whole run.
- `healthyP99Ms`, `faultP99Ms` and `returnP99Ms` are medians of each second's p99.
- Each installation runs its own `bench`, so an earlier release needs a [pre-touched heap](generator-overhead.md) for a fair comparison.

## Review of the key index

Reading found no fault. The digit sort has the order of `compareIds`, equal IDs keep their insertion order, and `RunWriter` refuses an entry
that is out of order. The hash, the filter blocks and the run format are unchanged. A miss in the index of recent requests falls back to the store.

## Seeds and seeded bugs

| Commit | First seed | default | generations | rollback | chaos | Failed | Seeded bugs caught |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `78392302` | 300001 | 3,000 | 2,000 | 2,000 | 1,500 | 1 | 126 of 126 |
| `0eb67679` | 310001 | 5,000 | 3,000 | 4,000 | 1,000 | 0 | 129 of 129 |
| `dbadcd39` | 320001 | 4,000 | 2,000 | 3,000 | 1,500 | 0 | not run |
| `562ed7ff` | 330001 | 5,000 | 4,000 | 6,000 | 1,000 | 0 | 131 of 133 |
| `cec81df1` | 340001 | 3,000 | 1,500 | 2,000 | 600 | 0 | 132 of 133 |

Seed 300684 of `generations` was a bug of the test. The operator ran `unsafe-recover` 0.4 s after a majority stopped, the leader that had yet to step
down refused it, and the test took that leader for a recovered one.

Both surviving bugs are now caught. The test of `forked-tail-replaced-by-snapshot` no longer reached a snapshot. That of `key-of-lost-history-kept` no longer
reached the deletion of the keys, because the table of terms reveals the lost history first; it now runs in format 2 too.

## Tests that changed with the code

| Test | Verdict |
| --- | --- |
| `chaos backup-restore`, `survivesFailoversDuringHistoryAndSnapshot` | Weaker: both killed the leader only before the snapshot's lease. They now enlarge the snapshot, and kill it after the first chunk |
| `MutualTlsTest` | Weaker: it no longer truncated a revocation list in the CA file. Restored |
| The tie in `DivergenceScenarioTest` | It lost the order in which a replica diverges before another falls behind. That is now a test of its own |
| `ReadErrorTest` | The same weight. It now asserts that the competing work lasted |
| The hung disk of `CatchUpScenarioTest`, `holdSnapshotTransfer` | As strict: the first asserts its precondition, and each catches its seeded bug |
| `windowsStayFullWhileABacklogExpires` | As strict. It used to require that expired calls are sent |

## Scenarios on other seeds

Seven classes ignored `simulator.scenarioSeed`. With that fixed, all directed scenarios ran on seeds 8 to 32, after the others had run on 2 to 7. Six tests failed, none with a wrong answer.

| Test | Seeds | Cause |
| --- | --- | --- |
| `deferredKeysAndSessionRecordsCommitOnceAcrossALeaderChange` | 2 | The old leader applied every record before its transfer. Replication is now delayed |
| `pinKeepsEntriesInMemoryThatAreCompactedDuringTheTransfer` | 8, 18, 31 | An old snapshot's pin was already half used. The test now takes a new one |
| `leaderThatStartsWithAWrongClockWaitsForItsPeersClocks` | 10, 31 | It compared the record's timestamp with that of a later entry. Fixed |
| `voterOfANewGenerationKeepsItsKeysAlthoughItMissedTheStartOfThatGeneration` | 26 | It isolated one of the metadata shard's two voters. It now waits for four |
| `tailOfTheSameTermIsComparedByDigestBeforeAnInstall` | 18 | Its asserted precondition fails if a commit mark is stored just before the power loss. **Unchanged** |
| `followerCatchesUpDuringTheFlood`, with a disk three times as slow | 13, 14 | The follower needs 28 of its 30 s on seed 1, and more here. Meanwhile status says for 5 s that it cannot catch up. **Unchanged** |

`preferredNodeBehindSlowLinksGetsNoTransfer` and `busyDiskKeepsItsLeaderUnlessItHangs`, which once failed on seeds 2 to 4, passed seeds 1 to 200 and 1 to 400.

## Fuzzing

Each Jazzer target ran for 40 or 90 s.

| Input | Runs, millions | Finding |
| --- | --- | --- |
| Frames, with bundles and chunks | 2.6 | A chunk's next request was decoded only on the receiver's event loop, and threw there. The codec now refuses it |
| Record batches, now also with keys | 2.2 | |
| Pair ranges | 7.7 | Truncated input threw another exception than `IllegalArgumentException`, and either list could be empty |
| Manifests; sequences of WAL records; markers | 1.8; 0.7; 3.8 | |
| The paged table of a snapshot | 0.14 | Depths and entry counts were unchecked. An entry in a wrong slot is still found only by the checksums |
| The other new sections of a snapshot | 0.10 | |

All findings need a faulty peer, or damage with a valid checksum. `InvalidCallScenarioTest` sends a cluster requests of every type with extreme
values. In 440 runs of up to 5,000 calls, also on closed shards and earlier formats, each was answered and no replica halted.

## The final code

These runs are of `cec81df1`, once each. The power losses used [the earlier method](separate-machines.md): five virtual machines with 4 cores,
`bench` on a sixth with 8, and a start 1 s after each loss. They cannot reveal a missing fsync after a direct write.

| Load | Losses of all machines | Transfers; credits, millions | Balances checked | Violations | Longest stall with a majority | Longest wait of a transfer |
| --- | --- | --- | --- | --- | --- | --- |
| 120,000/s, sessions | 3, one during a recovery | 5.75; 5.61 | all 1 million | 0 | 3.4 s | 25.6 s |
| 60,000/s, random keys, 5% duplicates | 2 | 2.52; 2.46 | all 1 million | 0 | 2.9 s | 8.8 s |

A stall counts from the nodes' first status answers, about 1 s after their start. In the first run, the clients' buffers filled and refused 491,112 transfers.
No node logged a copied, restored or damaged directory.

The promise check still has a check for each row of the guarantees' table. It and `chaos` ran on the machine with 8 cores.

| Run | Result |
| --- | --- |
| Promise check, seed 701, 190 s, 15 of the 16 faults | 155,445 calls, 2 restores. 22 checks passed, but **`status_latency` failed**: one answer took 1.24 s, 0.9 s after its node had started together with two others. The cause was not traced |
| Full-size `chaos paused-leader` | **No result.** Three attempts reached only 31,750, 17,928 and 22,542 of the 50,000 records, and the run was stopped at a time limit of 135 s, before its history was checked |

No other `chaos` scenario ran on this commit.
