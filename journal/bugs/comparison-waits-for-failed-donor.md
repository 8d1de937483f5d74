# A comparison of results waited 2 s for a donor that had failed

**Found by** seed 29136 of the simulator's default mix, at 759a07f7.

**How it showed.** Of three replicas, one was about to install a snapshot, and compared its stored results with the donor's. The donor failed, so the majority needed that replica, and the shard committed nothing for over 5 s.

| Time | Spent on |
| --- | --- |
| 2.1 s | Waiting for the failed donor, although the other voter offered its snapshot |
| 2.8 s | Comparing 1,240 of 1,286 entries with that voter, in this seed's chunks of 200 bytes |

**Cause.** Another donor replaces one whose chunk is `quorumTimeoutMillis` overdue. That rule counted the chunks of the snapshot and the digests of the tail, but not the chunks of the comparison.

**Fix.** It counts those too. The comparison itself remains a [long transfer](../../docs/known-issues.md) that a majority may have to wait for.

**Test.** `NeededReplicaScenarioTest.followerLeavesADonorThatFailsDuringTheComparisonOfResults`, and the seeded bug `comparison-keeps-failed-donor`.
