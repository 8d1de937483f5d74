# Open: a restarted node waits for the tail of a slow former leader

**Found by** seed 6357 of the simulator's `chaos` mix, at 96b4c91c: one of 700 seeds. It also fails at 59113b56, where it was traced. No check of safety failed.

Node 5 was isolated, and the links of leader 3 got a delay of 512 ms just as node 2 returned from a kill. So the healthy majority was 1, 2 and 4.

| Second | Event |
| --- | --- |
| 57.2 | The last commit. Node 3 then appends 12 entries that reach no follower |
| 57.6 to 60.0 | Node 2 refuses its vote to 1 and 4. A restarted node may have lost an acknowledged write, so it first copies the longest log of its peers, which is that of node 3 |
| 60.0 | Node 3 wins the election, because 1 and 4 could not |
| 62.2 | Its entries have yet to reach a majority over the slow links, and the limit of 5 s passes |

This is the [known stall](../../docs/known-issues.md#writes-stall-for-more-than-5-s) behind a former leader's uncommitted entries. Ignoring that tail would end it, but a rolled-back disk could then lose a committed write.

**Test.** None but the seed: `MIX=chaos TRACE=info simulator/run 6357` at those commits.
