# Reporting lost history

**Problem.** After a rollback beyond the tolerated faults, the two nodes that still held a committed entry dropped it without a message.
A restarted replica knew as committed only what its segments held, so the entry looked like an uncommitted tail.

| Question | Chosen | Rejected |
| --- | --- | --- |
| How does a restarted replica know its commit index? | One node value for all shards, at most every 100 ms. Without it, 7 of the 11 directed cases fail | A write after each commit, which would put an fsync in front of the next entry |
| Both histories can use one term. How are entries told apart? | The checksum of the preceding entry, until a follower has matched one. Barriers carry the leader's boot ID, since empty ones were equal | Random or clock-based jumps of the term, which are only probably unique, and make terms unreadable |
| Who yields? | A replica, to a leader that a majority confirms in a read round | See below |
| How does an operator clear the report? | By moving the file away | An administrative call, which would either delete the evidence or need a second stored flag |

## What the simulator corrected

The first version failed 3 of 11 directed cases, and the second 17 of 100 random forks.

- **Wrong guess: a serving leader has a majority.** A paused leader of the lost history woke up, still serving, and three replicas emptied
  themselves for it. It must now confirm its role first.
- The two holders had the higher term, and won elections in turn for good: each inherited the other's last term, which ended the voters' refusal.
- A donor with a later term but a log shorter than the commit index sent empty chunks, and recovery never ended.
- A follower whose memory began after the leader's last entry accepted any prefix, and showed no problem. It now compares a digest from storage.
- Every shard reported a loss, because each had lost a term fence. Entries that no caller requested now produce no file.
- A follower that stops within 20 ms of a commit has not heard of it. That remains, and docs/guarantees.md states it.

Three more seeds failed in later, larger runs. Two were further matches on an evicted entry: in the copy during recovery, and under a leader with the same
node ID and term as the lost one. In the third, a rebuilt replica filled its gap from the other holder, which had not yielded yet, and stored the lost
records as if they had survived. A replica now offers history only while it matches a leader.

Stored commit indexes also exposed a gap: entries that were applied just before a snapshot was installed stayed unsynced after the history was
complete. Filling the last gap now syncs them.

## Implementation in 0.5.0

`ConflictResolver` handles [lost history](../docs/guarantees.md#lost-history). A leader sends the checksum of the preceding entry until a
follower has matched one. Where that entry is no longer in memory, and before a snapshot is fetched, the two compare digests
from storage. `TailSaver` saves uncommitted entries of a lost history, and the replica accepts no replacement until that file is durable.
`CommitMarks` stores each replica's commit index every 100 ms, so that a restarted replica knows which entries were committed.
