# Statements and the feed

## The problem

A customer's statement meant scanning a shard, and a consumer got base64 from 40 subscriptions. The newest 50 entries of an account had to take 20 ms at p99 under load, however long the log is.
Plain transfers could lose 5% of their capacity, 12 million accounts had to fit the default heap, and a Java client of 0.5.0 had to get its old results and credits.
[docs/statements.md](../docs/statements.md) has what is built.

A balance stores the offset of its last entry, and each entry the previous offset and the new balance. That needs no index, no background work and no case in any recovery:
the links are results, so replays, backups and the comparison of replicas cover them.

## The last offset

The default state limit is 566 MB. These sizes are calculated for 12 million accounts on 40 shards.

| Option | Bytes per account | Share of the limit | Verdict |
| --- | --- | --- | --- |
| 0.5.0: 1,024 slots of 16 bytes per page | 28 | 59% | |
| A second table | 56 | 119% | Does not fit, and doubles the cache misses |
| A third word in each slot | 42 | 89% | The alert fires at 80%, and new client IDs are refused at 90% |
| The low 32 bits of the offset | 35 | 74% | They wrap in three days at 15,000 records/s. A reader could try each candidate, so old entries would cost more reads |
| A third word, in pages that grow in steps | 31.5 | 67% | Chosen |

Pages that only split are 44 to 87% full. A page now grows by 128 slots when it is 81% full, and splits at 1,152, so it is at least 65% full. That saves most of what the third word costs.
200 million accounts on five replicas and nine machines take 3.4 GB on each, by calculation, where they took 3.0. An upgraded table that was just about to split grows by 60%, which the changelog says.

The first version read a page's size from its header, so the prefetch of a slot had to wait for that miss. The guess was that 20,000 headers would stay in the cache; the wait for them took 7% of the apply.
The sizes now lie beside the directory. `ApplyCost 16 400`, raised to format 5, ran with all variants in one process, alternating for 25 rounds on a busy machine:

| Nanoseconds per transfer and credit | Median | Minimum |
| --- | --- | --- |
| Without links | 1,987 | 1,466 |
| With links, and the size in the header | 2,443 | 1,702 |
| With the size beside the directory, which is built | 2,289 | 1,672 |
| The same, with a third line prefetched | 2,215 | 1,680 |

The links thus add 0.2 to 0.3 µs on each of five replicas, which is about 3% of the 46 µs of a transfer by calculation. The third line was within the noise. Not tried: reading and writing a balance in one probe, where it takes two.

## The links

| Question | Choice | Reason |
| --- | --- | --- |
| Where | After an entry's last result, marked by a negative length | An old client never reads there, and the key index does not store it. Spilled messages, which may follow, start with a positive number |
| The balance in each link | Yes, about 5 of its 10 bytes | It could be derived from the current balance, but then `before` would have to carry it, and no statement could be checked against its amounts |
| Which link of a record leads on | The one with the account as its chain ID, or else the primary one | Only a payee on the payer's shard stores an ID. A link's index in the last offset would make it exceed 32 bits in snapshots 32 times earlier |
| Held credits | One entry for all that a debit pays | Their number has no bound, and a link for each could exceed a block |

The links put every changed balance into the hash of the results. A replica with a flipped balance therefore halts at its next write of it, not at its next snapshot.

## The read

The leader follows the chain in one task of the reader thread, also through blocks that are still in memory, so the event loop decodes no entry. It stops at a record that it lacks.
The caller then sends an ordinary read, which continues in the archive or says why the record is gone. So the archive and the handling of gaps needed no change, at the price of a round trip for each archived entry.

The credit of a plain transfer has no room for its key. A new type of credit would break old subscribers, and add 37 bytes to every message and to both copies on five replicas.
The reader looks the key up instead, with one call for each source shard. That is the larger part of a statement's wait. Under 25,000 keyed transfers/s on a machine with a load average of 90, the medians were:

| Call | Wait |
| --- | --- |
| The query for the last offset | 3.6 ms |
| One record | 3.5 ms |
| A chain of 50 | 5.8 ms |
| A statement, with the keys of 25 credits | 23 ms |

The guess that the 50 blocks would dominate was wrong. The statement waits for the slowest of about 19 calls. Those calls also waited behind the chain in the disk's queue of scans, so reads of up to four records now bypass it;
that machine's noise hid any gain. With one shard, 1.8 GB of log and no load, statements across 26 segments took 5.7 ms at p50 and 15 ms at p99.

`benchmarks/ledger.sh` ran once on an idle machine with 32 cores. Beside 25,000 keyed transfers/s, 1,000 statements at 40/s took 7.2 ms at p50, 18.9 ms at p99 and 23 ms at most, so the goal is met narrowly; in the 15 s of warm-up, p99 was 60 ms.
On 14 cores of a machine with a load average of 50 to 90, they took 19 and 97 ms, where a balance took 2.2 and 29 ms.

The idle machine also alternated three times with a build that has the old table and no links, at 100,000 keyed transfers/s on 12 million accounts. That is below the capacity, which was not compared.

| | Without links | With links |
| --- | --- | --- |
| p50 in ms | 4.16, 3.66, 4.48 | 3.95, 3.82, 3.45 |
| p99 in ms | 10.8, 10.1, 11.2 | 10.2, 10.0, 9.4 |
| State in MB, of a limit of 566 | 342, 345, 343 | 388, 390, 389 |

## The margin of a statement

Two changes followed. The leader opens each segment once for a chain, and decodes only the selected records. And the chain and the lookups no longer wait for a majority to confirm results that are later than their own records.
On the idle machine, one run of `d0a45d68` then had a p50 of 6.0 ms, **a p99 of 18.4 ms** and a maximum of 32 ms, where a balance took 0.66 and 3.8 ms. The earlier run had 7.2 and 18.9 ms, and other code changed between the two. So the margin did not grow.
The cause of that tail is unknown. Two suspects are code that 600 statements of warm-up leave uncompiled, and the scrubs and file closes that share the reader thread.

On a saturated machine, the medians of the three steps were 6.5 ms for the query, 6.7 for the chain and 13 for the keys, as if each cost only its rounds.
[records-without-round.patch](../experiments/records-without-round.patch) therefore drops the round of the keys, and of the record in a lookup. Its tests pass. It is not applied, because it [showed no gain](low-load-latency.md#where-the-time-goes) for lookups,
and it makes an exception to the promise that a node without a majority refuses every read.

## Capacity with and without links

`benchmarks/ledger.sh . capacity` saturates the nodes. [without-links.patch](../experiments/without-links.patch) is the control.
On an idle machine with 32 cores, `d0a45d68` and its control alternated three times. Five nodes shared ten cores, and were offered 300,000 keyed transfers/s among 3 million accounts; 12 s were timed after 16 s.

| Committed per second | Run 1 | Run 2 | Run 3 | Median |
| --- | --- | --- | --- | --- |
| Without links | 192,373 | 195,382 | 181,890 | 192,373 |
| With links | 192,015 | 189,093 | 204,056 | 192,015 |

The medians are equal, but the runs of one build differ by 7 to 8%, so this shows only that the cost is not far above the calculated 3%. The control keeps the currencies, settings and holds, [whose cost](ledger-version-2.md#the-cost-for-plain-transfers) is about 1%.
One earlier pair on 14 cores of a busy machine had 145,230 with links, and 11 elections, against 169,254. One run of the control on the idle machine had 12 elections too.

## The feed

| Option | Verdict |
| --- | --- |
| A subscription for each shard, merged on the node | State for each HTTP connection, which no budget covers and a failover loses |
| A poll on every shard, answered at the first event | A node cannot cancel the others, so each call would leave 39 behind |
| Reads on all shards, repeated with polls of 100 ms while there is nothing | Chosen. The cursor is all the state |

A page fails if any shard does. Returning the others' events would help little, since a credit needs its payer's shard for its key. The cursor has a checksum, because a damaged one would skip events silently.

The Kafka connector stores one offset for each shard, not the cursor, which would have to be encoded for every record. Its consumer's checkpoints follow the offsets that Kafka has committed.
It has no option to start at the end: a shard without an event yet would have no stored offset, and would start at a later end after a restart.

## Checks

The simulator compares the links of every record with its model's balances, and in the ledger mix reads chains under faults. `bench` follows the feed during card payments, and compares statements and holds with its events.
`CardRecoveryTest` replays lost payments after a restore, and after a lost majority with orphaned captures. Writing it showed two steps that the manual lacked.
A replayed hold cannot expire while its shard is closed, so it needs a void if it had expired. And a capture may exceed what is available, so the repair of its other legs may need a higher overdraft limit.

## Open

- A statement costs a query, a chain and the lookups in sequence. The leader could take the last offset from its own state, since the reply is confirmed anyway.
- Each entry costs a whole block, and in a sealed segment also its block table. A node serves one chain at a time.
- An expired hold and a paid held credit have no event.
- The ledger mix of the simulator has restores, but no lost majority.
- The sample check knows only plain transfers, so several generators cannot run card payments.
