# Uncommitted tails of a lost history

## The problem

Beyond the tolerated faults, a replica reported only entries that it knew to be committed. A commit index reaches the disk up to 120 ms after
the acknowledgement. `ForkedTailScenarioTest` forks a shard so that both histories use one term, and returns the holders of the first without
that index. All 15 of its first cases failed, for five reasons. Only the first was known.

| Path | Result |
| --- | --- |
| A leader's or donor's entries conflict with the tail | It was truncated without a file |
| The committed entries conflict too | Those were saved, and the tail after them was deleted with the replica. This needs no crash, only a lost commit notice |
| The tail reaches the peer's base, of which the peer knew only the term | The terms matched, so the replica committed its own history below the base and the peer's above it. The state hashes then halted it |
| A recovering replica's log ends at its own base, and the donor has not committed that index | The same, and it was the correct replica that joined the histories. This appeared once the first three were fixed |
| A snapshot lists the tail's term, but ends it before the tail's first entry of that term | The installation dropped the tail |

A random seed later found a sixth path, for committed entries. A leader that had filled a gap without records stored no entry at the replica's commit index, and an unknown
digest counted as a match. The replica installed the new generation's snapshot over four lost entries, and as a leader served two records at one offset.
`SnapshotReceiver` now looks that entry up in the snapshot's table of terms.

## What can be proved

Two logs that both hold entries of a term are equal through the first of those. So a term that occurs in both logs after their first conflict
had two leaders. Comparing only entries with one index and term is weaker: it misses histories whose runs of that term begin at different indexes.

A replica sees the terms of the entries in one message and of the peer's last entry, or the table in a snapshot. It misses a shared term that
lies beyond those, which requires a tail that is replaced by a whole message or snapshot of earlier terms. A search of the peer's log would add round trips to that path, and was not built.

Without a shared term, no protocol can tell. Take a leader and one follower that store an entry and crash. The entry was acknowledged if a third
replica stored it and was then rolled back, and otherwise it was not. All five disks are the same in both cases.

## The choice

`ShardContext.tryMergeEntries`, `TailResolver` and `ConflictResolver` ask one `TailSaver`, and discard nothing until its file is durable. On a full disk the replica waits.

A match of logs never rests on a term alone. The log keeps the checksum of its base. After a load it lacks that checksum, so the peer commits the entry, which
is in a snapshot, and compares digests from storage. Any other entry without a checksum waits for the leader's retry, which has one.

Alternatives, none of them built:

- Saving every truncated tail would raise a critical alert after most failures of a leader under load.
- Storing the commit index on a majority before the acknowledgement would close the gap, for a second round trip and fsync in every commit.
- Committing the tail, so that `ConflictResolver` handles it, deletes the replica. The majority may need that replica, whose committed entries are right.
