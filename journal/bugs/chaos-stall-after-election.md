# Open: a shard of the chaos mix committed nothing for 5 s

**Found by** seed 6357 of the simulator's `chaos` mix, at 96b4c91c: one of 700 seeds. It was not replayed, so its cause is unknown. No check of safety had failed until then.

| Node | State at the timeout, in term 23 |
| --- | --- |
| 3 | Leads. Its log ends at index 1170, and is committed through 1156 |
| 1, 4 | Follow node 3. Their logs end at index 1156, without an entry of its term |
| 2 | As nodes 1 and 4, but still recovers |
| 5 | Follows node 3. Its log ends at index 1141 |

That commit precedes the [faster verdict on a lossy node](lossy-leader-keeps-its-shards.md).

**Test.** None but the seed: `MIX=chaos TRACE=info simulator/run 6357` at that commit.
