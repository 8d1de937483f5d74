# An outvoted replica kept a shard of three in a tie

**Found by** seed 10207 of the simulator's default mix, at cd3b9e24.

**How it showed.** Node 1 of three diverged, and partitions delayed the comparison by 4 s. Nodes 2 and 3 then outvoted it at index 143, when it had already applied a further check at index 298.
Node 3 lagged, and installed a snapshot of node 2 unconfirmed, since the majority needed it. At index 298, the votes were one replica against a donor and its copy.
That is a [tie](../containing-divergence.md#ties), so the shard answered `UNAVAILABLE` until an operator wiped node 1. No answer was wrong.

**Fix.** A vote says whether its replica has been outvoted. Differences from such peers alone make no tie, so the shard serves as it does while that node is down.

**Rejected.** An outvoted replica could stop voting. But its copies then count as a vote of their own, and two correct replicas of five no longer halt a wrong leader's two copies.

**What remains.** A tie that was stored before the wrong replica halted lasts until that node is wiped.

**Test.** `DivergenceScenarioTest.outvotedReplicaMakesNoTieWithADonorAndItsCopy` fails without the fix.
