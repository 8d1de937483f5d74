# The check of deletions took an uncommitted entry for a copy

**Found by** seed 820 of the simulator's `generations` mix, at 62b2266b. The check was wrong, and the product is unchanged.

**How it showed.** A deposed leader held keyed records that never committed, and their retries committed under the next leader. It then installed a snapshot, which rightly discarded that tail.
The schedule wiped both other replicas before it had fetched the records. When it reused the WAL file with the discarded entries, `unlink-keeps-a-copy` reported the loss of the only copies.

**Cause.** The check identifies a record by its request ID, so a discarded attempt stood in for the acknowledged one. No replica could have served it: it has no offset and no result.

**A wrong guess.** I first suspected the install of an untrusted replica, which discards its tail without asking what committed. I made it apply the part that the snapshot's terms prove, and the seed failed as before: that tail had no such part.
The change was not kept, because such a replica counts as a fault until it is complete. It is `experiments/untrusted-replica-applies-tail.patch`.

**Fix.** Beyond the tolerated faults, a WAL entry counts only if some replica's table of terms has shown it as committed. That holds on both sides: such an entry no longer excuses the deletion of a real copy either.
