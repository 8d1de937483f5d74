# A membership change left a halted replica in a tie

**Found by** a model, with seed 3648 of the simulator's default mix.

**How it showed.** A diverged follower halted, because the other three voters agreed. In the same millisecond the leader removed one of them.
The leader and the remaining voter, whose state was a copy of its own, then declared a tie with the halted replica, and refused every request until that node was wiped.

**Cause.** Each node counted the votes for a hash check among the voters of the moment, so two nodes could decide one check differently.

**Fix.** A check remembers the voters at its first vote. If hashes differ and the current voters confirm none, those voters decide, provided that at least two of them computed the winning hash independently.
A divergence whose first check follows the membership change is still an ordinary [tie](../../docs/state-machines.md#copied-states-and-ties).

**Cost.** One list reference per open check.

**Test.** `DivergenceScenarioTest.hashesFromBeforeAMembershipChangeDecideTheirCheck`, which fails without the fix, and the seed in `failed-seeds.csv`.
