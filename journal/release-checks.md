# Checking 0.6.0 from outside

A model that wrote none of the product ran these checks on a 32-core machine with a load average of 80 to 150. That left too few processors for a full sweep, or for any time limit.

## The promises, and their checks

The [promise check](../tools/promise-check/README.md) knew only the promises of 0.5.0. These are the new ones of the manual.

| Promise | Check |
| --- | --- |
| A transfer posts all of its legs or none, in one currency, and each leg is credited once | `check_ledger`, `check_credit_origins` |
| A debit stays within the available amount, and a frozen account pays nothing | `check_ledger` |
| A hold ends once: by a capture of at most its amount, a void, or its timeout. A void that overtakes it cancels it | `check_ledger`, `check_key_lookups` |
| All five fields of an account, and a statement's first page, are linearizable | `check_linearizability` |
| A statement has consecutive entries, and says where it is cut | `check_statements` |
| The feed has every record once, or reports the gap | `check_feed` |
| Another `createdAtMillis` is a mismatch. A key expires only after its retention, for a hold from its timeout, and then cannot commit | `check_key_verdicts`, `check_key_expiry` |
| With an archive, no read ends at a trim, and a killed follower's last backup restores | `check_archived_reads`, the checks of a restore |
| Adding and removing several nodes loses nothing, also while one is killed | all checks, under the fault `grow_and_shrink` |

It does not check regions, machines, S3, the Kafka connector, pruning, TLS, the Java client, or the expiry of a hold on an idle shard.

Four runs, one of them from 0.5.0 and two with an archive and expiring keys, passed every check but that of the 5 s limit. They had 22,000 to 46,000 records each.
The cold nodes committed nothing for up to 17 s on processors that other work saturated, so those runs say nothing about that limit.

A fifth run, of 94b230e2 on 14 processors of its own, had 312,574 calls, 110,078 records and every kind of fault. It met both time limits, and passed all other checks but one.
`check_minority_refusal` reported a hold that a node without a majority had answered never. A void had made that verdict final 18 ms before the fault, and a leader may repeat one.
The check now counts a void as the first request of its hold's key, and the same history passes it.

**The checker disables its garbage collector.** A full collection had paused all client threads, which counted as the nodes' status latency. No limit changed, and a pause of the checker can hide no violation.
Reference counting still frees each reply, so memory grows only with the history: in the first runs, the peak was 0.9 to 1.2 GB, of 97,000 to 187,000 calls and their analysis, and 1.9 GB in the fifth.

## Seeds

| Mix | Seeds | Failures |
| --- | --- | --- |
| default | 20,000 | [a tie](bugs/outvoted-replica-makes-tie.md); [a hung member](bugs/hung-member-blocks-digest-survey.md), twice; [a stale round trip](bugs/stale-round-trip-delays-snapshot.md), twice; seed 29136 |
| `ledger` | 2,000 | [a false expiry](bugs/incomplete-index-expires-hold-key.md) |
| `generations` | 400 | [an unsaved verdict](bugs/timed-resolve-is-not-saved.md) |
| `archive` | 300 | none |

The seeds were spread over five builds. One in about 3,000 default seeds failed, so 100,000 will probably find more.
Seed 29136 of 759a07f7 is the [known stall](../docs/known-issues.md) of a long transfer: the majority needed a replica that compared the results of 1,459 entries before an install, in chunks of 400 bytes, and was nearly done after 5 s.
The two wrong results both came from rules of key times that an older rule did not know of, and both within 1,400 seeds of the mixes that `mvn verify` runs only briefly. Those mixes deserve a long sweep first.

## Reproductions

Of the 295 scripts that are no known issue, 174 ran, most of them on cd3b9e24, and all at the lowest priority. `fan-out-batch-exhausts-heap` failed there, and passes since [its fix](bugs/pair-windows-exhaust-the-heap.md).
Twelve more exceeded a timeout. Seven of those passed on three processors at normal priority. `restored-cluster-cannot-be-backed-up` timed out there too, on a node that did not answer, and passed three runs that logged its state.
`node-add-blocks-event-loops`, `snapshot-refetched-in-partial-partition` and `balance-scan-starves-single-reads` need an idle machine, and have no result. Neither has `key-abandoned-on-second-replica-pays-again`, of which one node did not answer within 90 s.

## Formats

`tools/write-fixtures` wrote the fixtures of 0.6.0 with the formats of bb0f4176. A test that only opens old files would miss two changes.
A filter that is read with another hash function excludes stored keys, so `KeyFilterTest` has stored filters. Two fields that are swapped in both the encoder and the decoder keep a message's bytes, so `LayoutFixtureTest` also compares the decoded fields.
No test shows that 0.6.0 can read what a later build writes; the rolling check does that only for a build with the same code.
