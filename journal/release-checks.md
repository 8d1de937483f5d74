# Checking 0.6.0 from outside

A model that wrote none of the product checked **59113b56**, the last commit that changes the product. The runs had 16 processors of a 32-core machine, whose other processors ran the simulator and `chaos`.
No run on processes had a wrong answer or a loss that is not a [known issue](../docs/known-issues.md). One script exceeded the 5 s limit, and one of three promise checks found two reads with an overdue hold. Both are now listed there.

## The promises, and their checks

The [promise check](../tools/promise-check/README.md) knew the promises of 0.5.0. These checks are new.

| Promise | Check |
| --- | --- |
| A transfer posts all of its legs or none, in one currency, and each leg is credited once | `check_ledger`, `check_credit_origins` |
| A debit stays within the available amount, and a frozen account pays nothing | `check_ledger` |
| A hold ends once: by a capture of at most its amount, a void, or its timeout. A void that overtakes it cancels it | `check_ledger`, `check_key_lookups` |
| A hold expires on an idle shard too | `check_idle_expiry` |
| All five fields of an account, a statement's first page and a long poll are linearizable | `check_linearizability` |
| A node without a majority also refuses long polls, the feed and the audit | `check_minority_refusal` |
| An audit is exact under load | `check_audits` |
| A statement has consecutive entries, and says where it is cut | `check_statements` |
| The feed has every record once, or reports the gap | `check_feed` |
| Another `createdAtMillis` is a mismatch. A key expires only after its retention, for a hold from its timeout, and then cannot commit | `check_key_verdicts`, `check_key_expiry` |
| With an archive, no read ends at a trim, also beside prunes, and a killed follower's last backup restores | `check_archived_reads`, the checks of a restore |
| Adding and removing several nodes loses nothing, also while one is killed | all checks, under the fault `grow_and_shrink` |
| The loss of a zone loses nothing, also where followers commit without their leader, and while the preferred zone changes | all checks, with `--zones` |

It does not check several nodes in one process, S3, the Kafka connector, the pruning of records, TLS or the Java client. Its load is closed-loop, and far below the brief's 25,000 transfers/s; `chaos` has that rate.

| Options of `tools/promise-check/run` | Calls | Records | Result |
| --- | --- | --- | --- |
| `--seed 21 --duration 300` | 641,218 | 231,347 | All 29 checks passed, under all 17 kinds of fault |
| `--seed 22 --duration 300 --zones --archive --key-retention 30` | 572,828 | 214,623 | All 29 passed, under all 18 kinds |
| `--seed 23 --duration 200 --upgrade-from` 0.5.0 | 472,073 | 169,908 | 28 passed, under all 17 kinds. **`check_linearizability` failed** for 2 of 37,145 reads of accounts |

Each ran once on that commit.

### Two reads with an overdue hold

Each of those reads had the balance after a credit, and still counted a hold whose timeout had passed at that credit's timestamp: by 0 ms and by 2 ms. The upgrade had no part in it.
`DeadlineSection` releases holds before a client's append and on `AdvanceTime`, but [not before other commands](ledger-holds.md#expiry), such as a delivered credit. The model followed the manual, and releases them before every record.
So neither read was stale, and no debit or capture can meet such a hold, but the manual promised too much. It now states the rule.

A copy of the check that also accepts a release after the credits found no violation in the same history, and needed that alternative for exactly those two reads. **The committed model lacks it**, so other runs can fail this way.

### Failures on earlier commits

- **On saturated processors**, with load averages of 80 to 200, six runs of earlier builds exceeded the 5 s limit, one of them also the 1 s limit, and passed the other checks. One lacked the heavy load and had longer client timeouts. Two more did not get past the heavy load, because most calls timed out.
- **`check_minority_refusal`** reported a hold that a node without a majority had answered never, at 94b230e2. A void had made that verdict final 18 ms before the fault, and a leader may repeat one. The check now counts a void as the first request of its hold's key.
- **Two false reports** came from the new checks. With `--zones`, a second thread reads the settings, and a read that overlapped a change counted as stale. The pause before the idle reads counted as a stall. The same history passes the corrected rules.

**The checker disables its garbage collector.** A full collection had paused all client threads, which counted as the nodes' status latency. No limit changed, and a pause of the checker can hide no violation.

## Upgrades

`tools/upgrade-check/run` passed twice on 59113b56, once as part of `.ci/run`. It upgrades loaded clusters of 0.3.0, 0.4.0, 1e01aa45 and 0.5.0, the last while its Java and HTTP clients keep running. Then it rolls a test build out, back and out again. Every payment was paid once.

## Reproductions

The scripts have 318 cases that are no known issue. They take 170 processor-minutes, and ran ten at a time. `chaos-fails-on-eight-cores compaction-race` ran only as that scenario, [below](#fault-scenarios).
Of the other 317, **314 passed, one failed, and two ended in their set-up.** `rejoin-waits-for-lossy-node` and `restart-copies-tail-from-delayed-node` ran apart from the rest, because they need spare processors.

| Script | Failure | Cause |
| --- | --- | --- |
| `uniform-link-delay` | **A stall of 6.5 s** | [Open](#a-second-election-at-600-ms) |
| `diverged-leader-delivers-wrong-message` | Set-up: another node leads | The logs show that the transfer had ended about 70 ms before. The script reads the nodes' status at once, and that is published only at intervals. A second run ended the same way. It now waits for the leader, and so kept the promise three times |
| `uncommitted-tail-reported-as-lost-history` | Set-up: no uncommitted tail | Of two concurrent deposits to a leader whose followers are paused, the WAL lacked one in 11 of 24 trials, and in 3 of 12 with 0.5.0. Neither was acknowledged. Why it is missing was not traced. A second run got past the set-up, and kept the promise |

The last script still has its race.

### A second election at 600 ms

The script adds 300 ms to every link at once, which is the longest round trip that the [limit](../docs/guarantees.md#time-limits) allows, and kills one node. The failed run kept no logs, so three builds then ran side by side.

| Build | Longest stall of each run, s |
| --- | --- |
| 0.5.0 | 3.65, 4.96, 3.61 |
| 62b2266b | 3.11, 3.22, **5.45** |
| 59113b56 | 3.25, 3.37, 3.34 |

In the runs of 4.96 and 5.45 s, the sudden silence made the followers drop a leader that still ran. The next term elected nobody, and the old leader won the term after it.
So this is no regression, and it is not fixed. That the run of 6.5 s had the same cause is a guess.

### What the first full run found

All 318 cases had also run on 62b2266b, at load averages of 90 to 200.

| Failure | Cause |
| --- | --- |
| `rejoin-waits-for-lossy-node` stalled for 12 s | **A regression**, [now fixed](bugs/lossy-leader-keeps-its-shards.md). It looked like a lack of processors, until 0.5.0 ran beside it. On 59113b56, the stalls were 1.5 to 2.4 s |
| Five set-ups in which a node did not answer | Probably its port: a `chaos` run beside them listened on ports of their range. All five passed on other ports. A failed set-up now prints the nodes' logs |
| `old-disk-and-slow-restart-lose-write --damaged-frame`, set-up | The script did not repeat a refused deposit, so its session had a gap. It does now |
| `restart-copies-tail-from-delayed-node`, set-up | The cold leader took too few records in the script's time. So did one of 0.5.0 |
| `large-query-results-block-reads`: 63 failed queries | The first 500 MiB of results took over 10 s. It passed at half of that load |
| `compaction-race` timed out after 900 s | It had about one processor. Its SIGTERM left the fault proxy running, which is fixed |

### Known issues

Each of the 29 regular cases of [known-issues.txt](../tools/reproductions/known-issues.txt) showed its bug on 59113b56. The three slow ones that are no `chaos` run showed theirs on 62b2266b.
Two regular ones needed a repair first: they had ended in their set-up, which the mark `race` accepts.

## Fault scenarios

All 15 `chaos` scenarios passed on 59113b56 [at full size](fault-scenarios.md), once each on 8 processors. The longest stall with a majority was 3.3 s.

## Seeds and seeded bugs

On 59113b56, the default seeds 1 to 100,000 had no failure, and reached every rare state. The slowest resumed writes after 4.8 s. All 276 seeded bugs were caught.
The first 5,000 seeds of `ledger`, 1,000 each of `generations` and `rollback`, 300 of `archive` and 200 of `chaos` passed too. Seed 6357 of `chaos` still fails there. Earlier commits had these:

| Mix | Seeds, on several builds | Failures |
| --- | --- | --- |
| default | 20,000, before 62b2266b | Fixed: [a tie](bugs/outvoted-replica-makes-tie.md), [a hung member](bugs/hung-member-blocks-digest-survey.md) twice, [a stale round trip](bugs/stale-round-trip-delays-snapshot.md) twice, and [a failed donor](bugs/comparison-waits-for-failed-donor.md) |
| default | about 31,000 later ones | None |
| `ledger` | about 23,000 | Three wrong results, all fixed: [a false expiry](bugs/incomplete-index-expires-hold-key.md), [a fenced void](bugs/fence-during-lookup-hides-void.md) and [a deposed leader's refusal](bugs/deposed-leader-refuses-settled-key.md). [One fault of the checker](bugs/key-scan-rejects-incomplete-index.md) |
| `generations` | 5,900 | Fixed: [an unsaved verdict](bugs/timed-resolve-is-not-saved.md). [One fault of the checker](bugs/uncommitted-entry-counted-as-copy.md) |
| `rollback` | 3,000 | None |
| `archive` | 1,600 | **Open:** [the followers fell behind](bugs/followers-fall-behind-in-small-chunks.md) |
| `chaos` | 1,200 | **Open:** [a stall behind a slow former leader](bugs/chaos-stall-after-election.md) |

All four wrong results came from the `ledger` and `generations` mixes, which `mvn verify` runs only briefly. Those deserve a long sweep first.

## Were checks weakened?

The changes since 0.5.0 to the history checker, the simulator's checkers, the recorder of `bench`, the upgrade check and the scripts' cluster classes were read for that, as were the replaced tests and the promise check's model of the ledger.

| Change | Finding |
| --- | --- |
| The scenario of a hot shard had been cut from 20,000 to 6,000 reads/s | **Weaker**: it needed room for 600 reads in flight instead of 2,000. Restored |
| The promise check accepted an account without a `balance` | **Weaker**, for the sake of earlier releases' replies. It now requires that field; the other four are compared only if present |
| `QuorumCheck` exempts a repeated verdict | Only one that a client had before the write was sent, as the manual allows |
| `ReplyChecker` measures a read against the leaders' commit index | As strict, because only a leader answers |
| `UnlinkChecker` [ignores entries that never committed](bugs/uncommitted-entry-counted-as-copy.md) | As strict, but beyond the tolerated faults it trusts the product's table of terms |
| `KeyScan` [repeats another inconclusive lookup](bugs/key-scan-rejects-incomplete-index.md) | As strict: an absent key still fails at once |
| `paused-leader` and the `reconfigure` fault set up differently | Their required sizes are unchanged |
| `bench --sample-check` | Checks less by design, and only on request. Its two checkers were not read |

## Formats

`tools/write-fixtures` wrote the fixtures of 0.6.0 with the formats of bb0f4176. A test that only opens old files would miss two changes.
A filter that is read with another hash function excludes stored keys, so `KeyFilterTest` has stored filters. Two fields that are swapped in both the encoder and the decoder keep a message's bytes, so `LayoutFixtureTest` also compares the decoded fields.
No test shows that 0.6.0 can read what a later build writes; the rolling check does that only for a build with the same code.
