# One chunk transfer

**Problem.** Snapshots, history and keys each had their own messages, donor and receiver, and backups had a fourth donor with its own leases. Only history was pipelined.
A snapshot took three waits for an event loop per chunk. A fetch that was 200 ms late was repeated, and the donor sent the chunk again.
The snapshot writer slept for its share of the disk, also when a majority waited for that snapshot.

| question | rejected | chosen |
| --- | --- | --- |
| Where the next chunk starts | The receiver computes it, per kind | Each chunk names the next request, so the receiver knows no kind |
| Repeated and reordered replies | Sequence numbers: a repeated first fetch may lease a newer snapshot, and the streams would mix | A reply repeats its request, and only the expected one counts |
| A late chunk | Repeat the fetch | A probe without data. Its answer follows the chunk on one connection, so it proves a loss |
| Leases | One per receiver | One per snapshot file, for peers and backups |
| Snapshot writes | Suspend the sleeps while a fetch is urgent | No sleeps. One direct write at a time bounds the delay of an fsync, and the scheduler now belongs to one thread |

**Failed attempt.** The receiver first stored one chunk at a time. A follower with 90 ms per disk task then missed the timeout of `LaggingFollowerScenarioTest`, because each chunk waited behind
the segment writer's whole queue. The first guess, that the donor's reads were too small, was wrong: reads of four chunks did not help. Writes are now submitted on arrival.

The copiers of backups stay, because they mostly write the backup's file formats. They fetch one chunk per call and shard.
