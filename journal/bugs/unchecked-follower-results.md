# A diverged follower later served its wrong results

The manual admitted it, and a model showed it on processes, by an independent test. A follower computed a wrong result, and installed a snapshot before its next hash was compared. As leader, it returned that result to retries.
A restart had the same effect. In the simulator, the wrong side of a tie of hashes also served for good.

Both steps replace the state that the hash covers, but keep the stored results. Each node now stores the index through which a peer has confirmed its hash. Before an install, `ResultComparison` fetches the donor's entries after that index and compares their results.
A replay compares its results with the stored ones, and the replica's hash votes carry the outcome. It halts once its replayed state is confirmed, and a majority of voters without such a mismatch has that state.
Halting at once was rejected: after the repair of a nondeterministic machine, every replica would halt for good. In a tie, the leader refuses all requests until [one side is wiped](tie-ends-with-a-disconnect.md).

An install takes one more round trip and the unchecked entries. A changing shard causes one more WAL record per node and second, and a vote has one more byte.
Results are not compared if the donor has trimmed or lacks them. A diverged leader still answers until it is outvoted.

`DivergenceScenarioTest` has the cases. The simulator now excuses a diverged leader's query result only if that leader computed it during the call. On processes: `tools/reproductions/run diverged-follower-serves-wrong-result`.
