# Release 0.4.0 on separate machines

**Problem.** The write path, the key index and the delivery of credits are new, and killing a process on one machine keeps its unsynced writes.

Five virtual machines with 4 cores each ran the nodes, without TLS and with a class archive. `bench --servers` ran on a sixth with 8 cores.
[scale.md](scale.md) describes their noise. A power loss drops the writes that were not fsynced, but keeps direct writes and tears no 4 KiB block.
So it cannot reveal a missing fsync after a direct write. The nodes started again 1 s after each loss. Times are milliseconds unless stated.

## Power loss of all machines

No run lost or repeated a transfer or a credit, or changed a verdict, and every audit passed. No node logged a copied, restored or damaged directory.
**Three of the four runs failed** the 5 s of `WRITE_AVAILABILITY`. In each of the first three, one loss came during the recovery from another.

| Commit | Load | Losses | Transfers; credits, millions | Balances checked | Longest stall with a majority | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| `dcf71cc` | peak, sessions | 5 | 2.25; 2.20 | all 12 million | 5,671 | **8** |
| `dcf71cc` | peak, random keys, 5% duplicates | 4 | 2.50; 2.44 | all 12 million | 3,947 | 0 |
| `836c2d0` | 300,000/s, sessions, 8 MiB of retention | 4 | 18.7; 18.3 | 45% of 1 million | 7,904 | **30** |
| `836c2d0` | 80,000/s, random keys, 5% duplicates, 8 MiB of retention | 3 | 7.58; 7.39 | all 1 million | 11,738 | **19** |

- In the first run, the printed violations followed a double loss, with 300,000 transfers pending. Counted from the start command, the slowest node
  had loaded after 4.5 s, the last election ended after 5.7 s, and the last shard committed after 7 s.
- In the heavy runs, the clients' buffers filled at 1.4 million pending transfers, and refused 7.8 and 0.14 million. The third run's unchecked balances are those that the checker cannot replay from a trimmed log.
- With sessions, commits resumed and then stopped again for 2 s, without an election. By then every pending transfer is unknown, and `bench` resolves each one
  although its session resolves the same sequences. In a reproduction on one busy machine, callbacks took 47% of the client's I/O threads. That is the likely cause; it is not fixed.
- With keys, the last backlog took 22 s to drain after the load ended, and some shards acknowledged nothing for 11.7 s of that. This was not traced.

A fifth run, at 300,000/s on `dcf71cc`, ended before its faults began. It passed with 30.8 million transfers, but committed only about 220,000/s for 20 s, for an unknown reason.

**A false alarm.** That reproduction reported 1,822 `LEDGER` violations, which began exactly at a shard's first retained offset. Retention can overtake the
final scan, and the checker then took the gap after the records that it had already read for lost credits. `CreditCheckTest` gives the same two messages for such a history;
the original history was not kept. Those credits now count as trimmed.

## Faults under the fleet workload

`836c2d0` and 0.3.0, which delivers no credits, ran alternately, three times each, for 90 s on a new cluster. Each run had a kill for 3 s, a pause for 4 s,
60 ms of delay on one machine's packets for 8 s, and a power loss. None had a violation, or an election that a kill, pause or power loss did not cause.

| Measure | 0.3.0 | `836c2d0` | Goal |
| --- | --- | --- | --- |
| Median healthy second: p50 | 12, 15, 17 | 16, 17, 19 | |
| Its p99 | 23, 30, 38 | 33, 36, 46 | |
| Its longest wait | 79, 101, 123 | 109, 114, 132 | |
| Kill: longest wait | 173, 184, 216 | 442, 164, 328 | 50, **missed** |
| At the node's return | 1,523, 1,306, 1,993 | 164, 383, 268 | 50, **missed** |
| Pause: longest wait | 260, 278, 319 | 136, 383, 248 | 100, **missed** |
| After its end | 503, 400, 609 | 213, 293, 247 | 100, **missed** |
| Slow link: p99 of the median second, after the first | 243, 187, 173 | 38, 35, 48 | twice the healthy p99, met |
| Of the worst such second | 283, 246, 220 | 52, 57, 78 | the same, met |
| Its longest wait, the first second included | 1,019, 905, 907 | 389, 663, 678 | |
| Power loss: seconds from the start command to the end of the first second with a commit | 4.0, 5.0, 4.9 | 4.8, 4.5, 5.4 | 2.5, **missed** |
| Its longest wait | 6,296, 8,217, 8,004 | 8,790, 8,790, 9,200 | |

A healthy second already exceeds the goals for a kill and a pause here. Returns and slow links improved; the kill itself was worse in two pairs of three, and the
longest wait after a power loss in all three. [slow-nodes.md](slow-nodes.md) and [restart.md](restart.md) divide these times into phases.

## A destination that is down for ten minutes

Ten nodes of `dcf71cc` with 40 one-replica shards, 512 MiB heaps and 16 MiB of retention shared 8 cores with `bench`, at 25,000/s. Fourteen `hotAccounts` made all debits, to uniform
payees among 12 million. A node with four shards and none of those accounts was killed for 607 s, which gives four times the backlog of one shard. This ran once.

| | Before | During | While it cleared |
| --- | --- | --- | --- |
| Undelivered credits | 735 | up to 1,524,415 | |
| Live heap of the node with most sources, MiB | 121 | 123 to 128 in ten samples, with no trend; it held 314,000 of those credits | |
| Most unacknowledged messages of any other pair | | 56 to 63 in five samples; a pair carries 45 a second | |
| Commit p50 and p99 of the median second | 7.5, 28 | 5.5, 27 | 11, 56 |

The backlog cleared about 8.6 s after `cluster start-node` returned, and 12.6 s after that command began. All 17.1 million credits and all balances were right.

## 400 shards

At peak, five nodes and `bench` shared 8 cores, alternately, for 30 s after the warm-up. Every credit and balance was right, and there was no election.
But **latency regressed**: 0.3.0 nearly fills these cores, and credits overload them.

| Version | p50 | p99.9 | Server cores | Live heap, MiB |
| --- | --- | --- | --- | --- |
| 0.3.0 | 4.9, 9.6, 7.3 | 73, 84, 81 | 5.2 to 5.5 | 650 |
| `836c2d0`; the third run had a profiler for 8 s | 278, 527, 269 | 1,314, 3,045, 1,169 | 6.8 | 704 |
| With heaps of 2400 MiB: 0.3.0; `836c2d0` | 21; 397 | 197; 2,619 | 4.7; 5.5 | |
| `836c2d0` with C2; the first run **failed** with two write stalls of up to 5.2 s | 340, 170 | 2,363, 1,199 | 6.7, 6.8 | |

**Two wrong guesses.** The collector had a third of a node's samples, but a larger heap did not help. On 8 cores, `cluster up` now uses only C1, unlike 0.3.0, but C2 did not close the gap either.
The event loop's profile is flat: applying takes 28%, ticks 22%, of which two fifths are the delivery's, and input 21%. With 160,000 pairs, nearly every
credit needs its own delivery, receipt and logged acknowledgement. No fix was tried.

On the five machines, one run of 20 s per version gave a p50 of 31 against 9.4 for 0.3.0, and a p99.9 of 157 against 89. All 997,000 credits were right, with a p99 lag of 186.
