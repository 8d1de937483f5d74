# Adding and removing nodes under load

**Problem.** A use of 0.5.0 as an operator would use it found seven kinds of failure. Nodes joined one by one, so a replica could move several times. A drain overfilled heaps and exited 0.
All shards copied at once, so none was whole before the last. Two had been fixed before: the [restart](safe-to-stop.md) that did not wait for its program, and a node [without a zone](machines.md).

## Six voters in three zones

With five voters in zones of 2, 2 and 1, a replacement in the first zone passes through 3, 2, 1. The majority is then four, and that zone's loss leaves three. The shard cannot leave that state, since a change needs a commit.
All caught-up learners were also promoted before any voter was removed, and the first surplus voter was removed whatever its zone.

| Option | Judgement |
| --- | --- |
| Remove first | 1, 2, 1 fails with the second zone |
| Pass through a temporary voter in the third zone | Safe with plain majorities, but needs a spare node there, and a second copy |
| Promote and remove in consecutive commits | Leaves a window of milliseconds for each shard, in which the outage lasts as long as the zone's |
| General joint consensus | About 30 places count a majority, among them recovery from peers and the rules for old disks |
| **Joint consensus for one pair** | Built |

With one outgoing and one incoming voter, the joint quorums are any four of the six, and any three of the four common voters. So the membership lists six voters and a flag, and every place that counts four of six remains correct.
Only four places must accept the smaller quorum: the commit and read index, the election, the leader's heartbeat, and the choice of the entries that `confirm-copy` keeps.
Confirmations still wait for four. They resume when the leader ends the swap, which needs only three.

Three answers of the common voters overlap any four of six, and a bare majority is four answers as it is three of five, so the rules of recovery hold unchanged. A swap ends only by dropping one of the pair: without a common voter, the next quorums would not all overlap.
A replica that restarts during a swap while a zone is down cannot recover from its peers. That is a third fault, in a window of about 100 ms.
A review found two more cases with only three common voters alive, neither of which loses anything. If a further change placed both swapped nodes, the leader dropped the flag, and the shard waited for a fourth voter. One of the pair now leaves and swaps in again, so six plain voters never occur.
And `GenerationPlanner` reported a lost majority, although the swap could still end. It now accepts the smaller quorum, but only of running replicas that have recovered: after a restart they need four answers, and refusing the operator's recovery would leave no way on.

## A few shards at a time

There are two limits, because a returning node has no learner, and a learner costs its leader before it copies anything.

- A leader adds learners to two of its shards at a time. Otherwise a growth from five to fifteen nodes sends each entry to about eight followers instead of four, for as long as the copy lasts.
- A node continues the transfers of records and keys of four shards at a time. The first fetch of a transfer does not queue, which needs no timeout for a gap that no donor can fill. Snapshots do not queue: they make a replica useful to a majority, and a waiting one pins its donor's log.

The first limit had a flaw that the first run under load showed. A replica that waited for its leader counted as unserved, so a node with most of its shards waiting became unready and gave up its leaders; in a shrink, all nodes did.
Such a replica now recognizes from its probes that it is no member, counts for nothing, and probes once a second instead of ten times.

Both order by the number of live voters. A central plan in the metadata was rejected: the data path would depend on that shard, and it would not cover a wiped node.

The transfer limit was charged for the window that a fetch asked for, but a chunk has whole entries: 1 MiB records in 256 KiB windows exceeded it 3.6 times. The excess is now charged on arrival.
A paced snapshot also fetched a chunk each second to keep its lease, which is 10 MiB/s for 40 shards under any limit. It now sends an empty probe.

## Checks

The command line had checked that a new node runs, and HTTP and Java had not. All checks of a plan are now in the receiving node's guard, and the command runs the same class first, for `--dry-run` and for a prompt error.
They are not apply rules, since they depend on the status of the moment. The guard's refusal for health is retriable, because a node that is cut off must not claim that a change has failed.

A heap may end as full as the fullest is now. With the limit alone, a cluster at its state limit could not replace a failed node.

No peer answers a removed node, so it could not learn that its replicas may go. Letting it delete them unasked would skip the comparison that [saves lost history](removing-voters.md). The removal therefore waits for the deletion, for a few seconds without progress.

The first of two concurrent `node add` commands waited for the placement that it had committed. Every wait now takes the newest placement from the statuses that it polls.

## From five nodes to fifteen and back

`benchmarks/grow-and-shrink.sh` with random keys, 40 shards and a million accounts. All sixteen JVMs shared 14 processors and one disk of a busy machine; single runs. No run had a violation, and **none met the goal of no wait over 500 ms**.

| Transfers/s | Build | Growth | Shrink | p99 | Longest wait | Refused by the client |
| --- | --- | --- | --- | --- | --- | --- |
| 50,000 | waiting replicas lower the health | 34 s | 26 s | 7.4 s | 11.9 s | 479,604 |
| 15,000 | the same | 24 s | 15 s | 1.8 s | 6.9 s | 3,657 |
| 15,000 | fixed | 35 s | 21 s | 2.5 s | 9.1 s | 23,739 |
| 10,000 | fixed; no optimizing compiler | 17 s | 14 s | 1.0 s | 3.6 s | 0 |
| 5,000 | fixed | 25 s | 14 s | 1.3 s | 5.4 s | 0 |

The first guess, that the unready nodes caused the waits, was wrong: that fix gained nothing here. The waits hardly follow the rate. In the last run, the busiest loop waited for a processor 54% of the time, and the new nodes reported loop delays of 130 to 255 ms.
Its worst shard got five new voters within 7 s, and then had four leaders in 9 s, all cold and several slower than their peers. Ten compiling JVMs are the likely cause; they were not profiled.
In the simulator, whose nodes never lack a processor, no wait reaches 100 ms (`GrowthScenarioTest`).

## The product's causes, and the machine's

These runs had 100,000 transfers/s on an otherwise idle virtual machine with 32 cores and one disk, and ended soon after the growth. All are single runs, without a violation.

| Build | Growth | p99 | Longest wait |
| --- | --- | --- | --- |
| All learners of a shard at once, and the leader leaves first | 25 s | 2.0 s | 3.9 s |
| `MovePacer`'s one learner at a time, with affinity off | 27 s | 1.5 s | 3.0 s |
| The same with affinity, and no optimizing compiler on the new nodes | 27 s | 1.3 s | 2.4 s |
| The same with default options, while the host withheld processors: 1,442 s in all four runs, by the processes' own times mostly in this one | over 75 s | 15.6 s | 18.2 s |

- **Starting ten JVMs is not the cause**: no wait reached 350 ms in the first two seconds of that.
- **The first peak, of 1.4 to 2 s, precedes every handover to a new node.** The ten nodes then compile at once, on up to eight processors, and over a whole run the busiest loop waits for one 30 to 46% of the time. The old nodes compile again too, on 1.4 to 1.8.
- **The second peak follows the first handovers.** A cold leader's iteration took up to 700 ms, so its followers elected another. The first run had six elections, and the second two.
- **The compiler is not all.** Without the optimizing one, p50 stayed between 100 and 1,300 ms until the copies ended. Fifteen logs and all copies share one disk; that was not measured by itself.
- **One cold node does no harm.** A sixth node at 40,000/s, on 14 processors that were 90% busy, had a longest wait of 258 ms.

So a shard now copies to one node at a time, a slow learner is not promoted for up to 10 s, the busiest shards move last, and a leader hands over to a node that is not `normal` only when its own replica must go. **The goal of 500 ms is still not met**, and the shrink was not measured on that machine.
Waiting for the health `normal`, the first plan, cannot work: a node that copies any shard is `warming_up`.

[An experiment](../experiments/nodes-in-turn.patch) also fills the new nodes of a machine one after another, so that few compile at once. At 30,000/s on 14 processors of a busy machine, the longest wait was 9.4 s without pacing, 6.5 s with it, and 4.6 s with that patch.
The growth took 34 s, 66 s and over 75 s. These are single runs under different outside load, so they show the cost better than the gain. It was not kept. Two later runs of it on the idle machine, at 100,000/s, had no violation:

| The ten new nodes | Growth | p99 | Longest wait | Withheld by the host |
| --- | --- | --- | --- | --- |
| Ten processes | 47 s | 0.85 s | 3.7 s; 45,069 transfers refused by the client | 6 to 18% |
| Two processes of `server --machine`, which receive fewer replicas | 19 s | 164 ms | 599 ms | up to 5% |

The patch lowered the first peak to 736 ms. The longest waits came when the balancing gave two new nodes 18 shards within 4 s, because their shards' preferred nodes were not `normal`. The layout mattered more than any pacing.

**The patch stays an experiment, and the goal is missed.** In the only layout that ran with and without it, ten processes, it made the growth slower (47 s against 27), and the longest wait no shorter (3.7 s against 3.0).
The 599 ms have no control: that layout never ran without the patch, and it moves fewer replicas. The patch also changes the balancing of every cluster, since a leader then waits for any live, placed node that is not yet a voter.
That rule would have to pass the runs with a returning region again. What stands in the way is measured above: ten cold JVMs compile on the processors of the serving nodes, and a node's first leadership stalls its loop for up to 700 ms.
The shrink at 100,000/s was never measured on an idle machine.

## Open

- A node's first leadership stalls its loop for longer than the failure timeout on a busy machine. Running a leader's code before it leads would remove that.
- The server log counts a change's retriable answers during the guard's survey as denials.
- The guard of a change reserves nothing, and does not extrapolate the growth of the data during the change.
- A donor has no limit of its own, so ten new nodes can each fetch `catchUpBytesPerSecond` from five.
- HTTP has no call that changes several nodes at once.
