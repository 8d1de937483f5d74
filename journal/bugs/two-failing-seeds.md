# Partly open: an upgraded replica discarded the last copy of a key, and a learner stayed empty

A model ran the default seeds 1 to 100,000 on d9ae68b5, and two failed. Both repeat on b744f0d5 with `TRACE=info simulator/run SEED`. Later commits shift the seeds, so each has a directed test.

## Seed 80925: a lost key

1. Under replicated format 2, which is release 0.4.0, two of three replicas fsync a key. One crashes before it learns of the commit.
2. The third installs a snapshot, and has a gap at the key's ordinal. The shard elects a leader in a later term, and trims the record.
3. The crashed replica returns, and needs a snapshot. One of format 2 does not say which terms committed, and no peer has the entry's digest. So `TailResolver` saved the tail to a file and discarded it. It considered gaps in the records, but not in the keys.
4. The only node that had applied the key loses its disk. Every absent key of the shard then gets `UNAVAILABLE`, and once an operator accepts the loss, a retry pays again.

Two changes fix that.

**A peer's terms decide the tail.** Each replica knows the last committed index of every term since the snapshot that it loaded, although format 2 does not store that table. A digest's reply now names the term, and a match commits the tail with its true verdicts.
This alone makes the seed pass, on the commit that only split the packages of b744f0d5. It helps only while some peer has loaded a snapshot from the tail's term or earlier.

**Otherwise `TailKeyReceiver` first fetches the ordinals that the tail may have added**, and fsyncs them. It asks only for those, so this takes a few round trips, where the replica's whole gap can take hours.
While a member that may have them is down, the replica keeps its tail and installs nothing, as it already did for records.
A donor answers although it has no leader, because the election may need this replica. So nothing compares its history with the snapshot's, which matters only if the shard has also forked.
This was built first, and did not pass the seed, which drops every chunk of keys until the disk is lost. A wrong guess was that the bulk connection was cut; another connection changed nothing.

### What no rule can decide

If step 4 precedes that fetch, and every peer has loaded a later snapshot, the tail is the only trace of the key. The options were:

| Option | Result |
| --- | --- |
| Commit the tail if all other members lack the ordinal | A trial did this. It is wrong if the tail was replaced, and 0.4.0 lost the real key on every holder: the replaced request then counts as committed |
| Commit it only if its IDs lead to the snapshot's hash of all IDs | Still wrong if the next leader gave that ordinal to the same key. That is the usual case, because the caller of an unanswered request resolves or retries it first |
| Count records, or compare offsets with those of later keys | A session's record can take the offset of a fenced key, and its own offset is trimmed |
| **With that proof of the IDs, store those keys as lost** | They get `HISTORY_LOST`, and never commit again. All other keys work, without an operator |

The disks of the two histories differ only in hashes over trimmed records, so any rule that returns the verdict in one returns a wrong verdict in the other.
The proof reads the ID of every later key through the snapshot, 262,144 at a time. It fails if one of them has expired or is lost too. The ordinals then stay a gap, and the operator [abandons](../../docs/idempotency-keys.md#missing-keys) them.
A `lost-history` file lists the requests in both cases. Snapshots from format 3 on decide every tail, so none of this can happen to a cluster that 1e01aa45 or a later release founded.

`TrimmedTailScenarioTest` has both histories. On processes: `tools/reproductions/run upgrade-with-trimmed-tail-loses-key`, which fails with `--require-verdict`.

## Seed 63523: a learner that stayed empty

A node's last heartbeat to a leader reported a full disk. It then shared no shard with that leader, and sent no more. Later it became the leader's learner. An empty learner has no membership,
and the leader was being drained, so it was not in the placement either. The learner sent it no heartbeat, and the leader paused it for good.

A node now also sends heartbeats to the leader of each of its replicas. `FormerlyFullLearnerScenarioTest` fails without that.
