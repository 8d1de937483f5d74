# Keeping replicated state within the heap

Figures are from Java 17 on a 32-core machine with a load average of 20 to 35.

## Problem

About 140,000 new client IDs ended four of five nodes with 1 GiB heaps ([scale.md](scale.md)). A connect opens a session on each of
40 shards, at 65 bytes each, and verdicts never expire. Every command-line write took a new ID. New accounts could do the same.
Replicas hold the same state, so they fail together, and again after a restart.

## Smaller sessions

| Option | Decision |
| --- | --- |
| Delete the row of a session that closed without a write | Not built: a delayed `Open` could reopen it, so it needs a new command and format version |
| Intern client IDs per node | Not built: shards restore in parallel, and would share a mutable table |
| Open every first epoch lazily | Only as `sessionsOnDemand`, which the command line sets. A first write to a shard would need the home shard, which a long-lived client should not |
| **The same rows in a smaller representation** | Chosen. State hashes and snapshots stay as they are, so nothing is migrated |

`SparseArena` stores 0, 1 and -1 in masks, and `RowIndex` stores a 4-byte address in place of a 16-byte entry.
`StateBenchmark sessions 16` puts 4 million closed sessions into one shard; each row has three runs.

| Version | Bytes per session | `snapshot()`, after the first | Restore | Open, p99.99 |
| --- | --- | --- | --- | --- |
| 0.1.0, in six runs alternating with the next two rows | 72-73 | 0.04-0.12 ms | 0.18-0.29 s | 0.06-0.10 ms |
| Sparse blocks in one list; restore looks each row up | 25-26 | 2.8-4.3 ms | 3.0-3.4 s | 1.2-1.9 ms |
| Blocks in pages; restore uses the stored hashes | 25-27 | 0.04-0.18 ms | 2.9-4.1 s | 1.4-2.5 ms |
| **Rows written in the order of their addresses** | 25-28 | 0.06-0.21 ms | 1.3-1.6 s | 1.9-3.0 ms |

Wrong guess: I blamed the restore time on the lookups alone. Without them, 2.2 s of the profile were cache misses on keys that were
read in hash order. IDs of 36 and 64 characters take 45 and 80 bytes, against 91 and 126.

The costs are a restore that is six times slower, and a pause when one of the index's 1,024 partitions grows. Both are proportional
to the sessions of one shard, of which 40 shards on the default heap admit about a tenth of these.
Apply did not change beyond the noise: 181-236 ns a record before and 180-240 after in batches of 1,000, and 1.2-2.3 µs
against 0.9-2.6 µs with one record an entry.

## The limit

| Option | Decision |
| --- | --- |
| Measure the heap after collections | No: it includes queues and floating garbage, so an overload would look like full state |
| Refuse during apply | No: all replicas would need one limit and a new format version |
| **Each node adds up the sizes that its tables report, and leaders refuse before they propose** | Chosen. A heartbeat carries what its sender refuses, so a follower with a smaller heap counts too |

- Four thresholds keep one kind of growth from blocking the others.
- A ledger credit is exempt until the last threshold: its money has left the debit account, and later credits wait for it.
- A refusal names the records of the batch that add state, and the client sends the others again.
- My first client reported the error at once. But a deposed leader can refuse a record that its successor committed, and a script
  would then pay twice. The client now resolves the record first.
- A new enum value would close the connection of a 0.1.0 client, so `STATE_FULL` travels as `INVALID_REQUEST` with a flag. That client printed the message.

## On five processes

`benchmarks/sessions/FillState.java` ran once in each row. Then all nodes were killed and restarted. Resolve, a balance, a trim call, a
write of a known client and the audit succeeded each time, and no node exited.

| Heap | Input | Result | Reported state | Live heap | Ready after the kill |
| --- | --- | --- | --- | --- | --- |
| 1 GiB | new client IDs | 331,000 accepted, when I stopped it after 115 s | 384 MiB | 534 MiB | 8.6 s |
| 512 MiB | new client IDs | refused after 179,252 | 208 MiB | 278 MiB | 12.1 s |
| 1 GiB | new accounts | refused after 18.3 million, 1% above the limit | 465 MiB | 632 MiB | 5.9 s |

One upgraded node beside two of 0.1.0 opened its old snapshots, and had their state hashes on all four shards after 6,000 more
client IDs and 22 s of hash checks.

## What still escapes

- A custom state machine without `getHeapBytes` that takes much more than four times its snapshot. The factor comes from object layouts,
  not from a measurement. Extrapolating between snapshots was rejected: an overestimate refuses records, and so prevents the snapshot that corrects it.
- `Open` and Resolve are never refused, so epochs that were granted below the limit can still add a row on each shard.
- A node that is down sends no heartbeat. If its heap is smaller than its peers', the state can outgrow it meanwhile.

## Queues

The queues between threads stay unbounded types. A bounded one would have to block the event loop or drop a storage
completion, so each is bounded where its work is admitted.

| Queue | Bound |
| --- | --- |
| Loop to WAL and segment writer | Leaders refuse records at a backlog of 3 `maxUncommittedBytes`, and followers drop entries at 6 |
| Loop to snapshot writer | One snapshot and one received chunk per replica |
| Loop to reader, for calls | `maxReadsInFlight` and `maxWaitingCalls`; 256 verdict lookups per shard; one log read per follower |
| Loop to reader, for peers | **Had none**: peers repeat a fetch every 0.2 to 1 s, and each queued a read behind a hung disk. Now 24 per replica |
| Storage threads to loop | One completion per task above; 16 unconsumed reads |
| HTTP to loop, and back | `maxCallsInFlight`; `maxConnectionBufferBytes` of replies |
| HTTP to status and metrics | **1,024 per connection**. Status now has no queue, and waiting scrapes share one rendering |
| Log events | 8,192, then dropped |
| A follower's committed, unapplied entries | **Had none**: it applied 256 per iteration, but could receive more. It now also applies as many as it received |
| Waiting calls | **200,000 on any heap**, and twice that for Resolve. Now at most one per 4 KiB of heap |

I found these by reading. None is shown to be the cause of the `OutOfMemoryError` in the hour of random faults, which left no heap dump.

With 18 million accounts at peak load, one node's disk hung for 60 s while another's took 100 ms per operation for 70 s. No node exited.
The highest of three samples of the live heap was 698 MiB and 818 MiB of 1,200, against 606 on a healthy node. The second
was still growing: a backlog is counted in encoded bytes, and small entries take nearly twice that.
The run had five violations, whose kind I did not record. Each sample stops its node, and the slowest status reply took 2.5 s.

## The backlog of a slow disk

I expected an unbounded queue behind the 818 MiB, which was wrong: in a longer run, 0.2.0 levels off too. A class histogram showed 1.07
million applied entries, at about 370 bytes each with their wrappers. Followers drop entries at a backlog of 225 MiB, counted in encoded
bytes, so that limit admitted nearly twice as much heap. The WAL and segment backlogs now add 144 bytes per entry.

Five local nodes with 1,200 MiB each ran 25,000 writes/s, while each write and fsync of one node took 100 ms. `jcmd GC.class_histogram`
sampled that node and a healthy one every 14 s. Each row is one run, in this order.

| Accounts | Version | Live heap of the slow node, MiB | Healthy node, last sample | Violations | Slowest status |
| --- | --- | --- | --- | --- | --- |
| 1 million | 0.2.0 | 137, 253, 341, 433, 467, 469, 451, 443, 437, 450 | 227 | 5 | 1.5 s |
| 1 million | c3fd2d9 | 144, 255, 337, 330, 331, 316, 291, 288, 298, 302 | 229 | 0 | 0.9 s |
| 18 million | 0.2.0 | 516, 606, 624, 722, 828, 863, 870, 870 | 610 | 10 | 2.1 s |
| 18 million | c3fd2d9 | 537, 607, 630, 717, 722, 740, 741, 742, 732 | 615 | 1 | 1.1 s |

Each sample stops its node for a full collection, which is the probable cause of the slow status replies.

## Release 0.4.0: results, and a quota of client IDs

The log cache counted entries but also held their results. With 1 KiB results for 1-byte records, one node and its client in a 512 MiB
heap had 377 MiB live after 300,000 appends and then ran out. They now have 59, 68, 93 and 79 MiB after each 300,000 of 1,200,000.
The cache counts results; an entry ends at 4,096 records; a proposal counts as its expected results; and apply pauses after 1 MiB of
excess results or on a saturated disk. These were measured only together.

One application that took a client ID per payment used up the state limit for everyone. A fixed quota would be too high for a small
heap or too low for a large one, so it is a quarter of the limit. Only the leader checks it, from counts that derive from the grants,
so it needs no format change. Without TLS a caller has no identity and the ID's leading letters stand in, which random letters evade.
