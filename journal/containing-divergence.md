# Containing a diverged leader

## Problem

The simulator's diverging replica only reported a wrong hash, so no test saw what a wrong *result* does to other shards. One flipped
balance on real nodes showed four faults:

- The leader acknowledged a credit on a pair that the correct replicas had never used, and all of them threw in apply.
- The wrong credit kept its pair number. The next real transfer was taken for a duplicate, and the wait for it, which asked only for
  the number, answered that the payee was paid. `messages resume` then dropped it. A credit that a client of 0.3.0 had posted without
  a transfer did the same, and did not even stop the pair, because an unknown hash matched any other.
- The balance reached snapshots and backups: table hashes are incremental, so a bit that flips in place changes none.
- Votes were kept for 16 reports, or 4 s. In seed 5444, two voters lagged by 12 s, and no check ever had a majority.

## Which messages to send again

| Option | Result |
| --- | --- |
| Continue after the destination's count, as 0.4.0 did | An extra credit loses the next transfer. A refused one shifts later credits down, and the last is paid twice |
| Send all unacknowledged messages again | Pays twice whatever the diverged leader delivered under another number |
| Dispute all of them, and let the ledger match by transfer offset | Chosen. The price is that the whole backlog of a stopped pair needs `post-missing` |

The first plan logged each disputed range on the source. It is not needed: a resume closes the stream, so its end is fixed, and its start is
the dropped count. The resume need not name pairs either, which matters when a destination is down. Leaders go on comparing the hashes of
a resumed stream, and dispute it whenever they find a difference. All of this is the leaders' decision, so old entries replay unchanged, and
no snapshot gains a section.

A destination without a hash adopts that of the next delivery, after which both ends agree for good. So it refuses a delivery that overlaps
such a position, and a source waits for one receipt after a pair's first batch and before a new stream. That is up to 50 ms, once per stream.

A wait for a message could use the receipts, but would take up to 50 ms longer; a second call for the pair's hashes would add a read
round. The destination now returns its position with the verdict.

A match lasts only as long as the records, so `post-missing` stores it in the ledger first. The audit stays a read.

At first `post-missing` paid any number that it could not match, as it must for a skipped credit whose transfer is trimmed. After a trim of either
shard it therefore paid a disputed credit twice. The ledger now marks disputed ranges, and pays those only on proof. Blocking trims instead would let
one stopped pair fill two disks, and would not cover abandoned records. The price is that an unpaid number without records stays in the audit.
The first proof needed a retained credit of an earlier transfer, so 3 of 3,600 seeds left a payee unpaid after a harmless trim. It also suffices that
the number before the first retained credit is undisputed. An earlier missing range whose transfers are all trimmed once blocked that proof (seed 940); it is now ignored. Its running hash proves that each trimmed credit of that stream is the transfer with
the same number. A credit of an earlier stream belongs to a transfer before that stream's end. Either way it belongs to no missing number.

## Throws in apply

Besides the unknown pair, one throw depended on another replica's state: a credit whose source shard is out of range, which is now
`malformed`. Control commands check their fields and answer with a failure. A key that is logged twice is skipped when its run is
written. An unsupported version still halts, on purpose; a leader takes it from heartbeats, not from its state.

## Votes by index

Keeping more reports only moves the limit. Each replica keeps the votes of 32 unconfirmed checks, and evicts the one whose neighbors are
closest relative to its distance from the newest. A voter that is 200 s late still meets a retained check.

## Snapshots

In seed 64741 a follower installed the snapshot of a diverged leader. Copies [add no vote](divergence-and-clocks.md), but with three
replicas one copy made a tie, which halted the correct replica. In seed 75573 the diverged leader lost its role and installed a correct
snapshot before any hash check, and later served its wrong stored results. The product was wrong both times.

| Option | Result |
| --- | --- |
| Install once a majority has confirmed the donor | Not built. Two receivers and one diverged follower of five never have that majority |
| Install once a second replica reports the donor's hash | Chosen. The donor logs a check when the transfer starts, so the wait is one report interval |
| On a difference, fetch another replica's snapshot | Not built. With three replicas, nothing says which of the two is right |
| On a difference, the leader sends its log from storage | Chosen. The receiver's state is then a third, independent vote |

If the majority needs the receiver, or the disputed log is trimmed, the snapshot is installed unconfirmed, and the rules for copies apply.
So is that of a sole voter. At first the receiver took the voters from the snapshot, which can predate a recovery from one survivor, and waited
forever in 2 of 40 seeds with generations. The donor now reports that it is the only voter.

A leader holds all entries of its term, and applies the committed ones before it installs a snapshot. So the snapshot's table of terms
also lists the hash of the results at each term's end, which the former leader can always compare. A follower may stop within a term, and cannot.

## Ties

An unconfirmed install still let one error halt a correct replica of three: by a tie with the donor and its copy, or by two other hashes once the copy
had diverged again. A wrong donor with a correct third replica gives the same votes as the reverse, so no rule halts only the wrong side.

| Option | Result |
| --- | --- |
| Never install unconfirmed | Not built. After a trim, a shard that needs the receiver would never write again |
| Copies abstain | Not built. A donor that diverges after two copies were made would confirm itself, and halt both |
| Halt the copy, so that it is recomputed | A wiped replica did not decide the tie in either direction. It has no entry for the stored log to continue, so it gets a snapshot again |
| Copies count only against copies, and a tie halts none | 3 of the first 3,000 seeds ended in a tie. In seed 2684 the wrong replica led indefinitely, which the halt had prevented |
| The same, and the smaller side's node is `degraded` | Chosen. Its leaders move, so one state serves, and it still stores and votes. The larger side may be wrong, as before. The smaller can still lead briefly after an election, or while no peer is normal, and donate records |

## A follower's unchecked results

A follower stores results for up to one check interval before they are compared. A snapshot replaces the hash that covers them, and so does a restart,
whose replay computes correct results but keeps the stored ones. A follower stops at any index, and the votes cover only the indexes of checks and the ends of terms.
These options were rejected at first; both cases are [fixed since](bugs/unchecked-follower-results.md).

| Option | Why not |
| --- | --- |
| Store the results' hash with each entry, and compare the donor's | No vote covers a donor's segments, which may be imported or unchecked themselves, so one error could halt a correct receiver. A trim removes the evidence, but not the receiver's keys. It misses the restart |
| Discard the unchecked records, and fetch them again | The follower may be one of the majority that acknowledged them |
| Send the log through the next check before the snapshot | Every snapshot would list every check, a trim removes that log, and it misses the restart |
| Send the leader's hash with each commit index, and compare before storing | Covers both cases under a leader. It adds to every row of a bundle, and delays a follower's apply, for a fault outside the fault model |

## What remains

- Streams that ended with a loss of history are not compared, and a credit that 0.4.0 has already dropped is not found.
- Matching reads both logs back to the disputed transfers, once per `post-missing`.
- A corrupt table stays unnoticed until it changes a result or a snapshot is written.

## Implementation in 0.5.0

A snapshot may hold its donor's error, so a replica installs it only once a second one has reported the donor's hash, to it or to the donor. While hashes differ,
a leader sends its log instead. An unconfirmed snapshot is installed only if the shard has no majority without the receiver, if that log is trimmed, or if the receiver is empty.

Until a majority has confirmed such a copy:

- A reply needs two states that are not copies, or else every voter that is caught up.
- The copy adds no vote to a hash that another voter has, and the majority is of the remaining votes. So two correct replicas halt a wrong leader and all recipients of its snapshot.
  If that halts most of the voters, the shard needs [`unsafe-recover`](../docs/recovery.md) from the correct ones.
- It never counts against a replica that computed its state, so one error halts no correct replica.
