# Followers learn of a commit from each other

## Problem

A reply needs a commit, and then a majority's results: entries out, acknowledgements back, a query out, reports back. Across three regions that is two round trips, where the limit is one.
Applying before the commit would save one too, but an entry that is then truncated has changed the state.

## Design

When the leader has fsynced an entry for which a client waits, it sends a `CommitRequest` to every live voter that has kept up. The request names its own durable index, those followers,
and how many of them are a majority with it. Each of them sends a `StoredNotice` to [some of the others](#fewer-notices) after each fsync. A follower that has the request, its own fsync and enough notices
commits, applies, and reports its hash. With three replicas, its own fsync suffices.

The leader still counts acknowledgements, and answers only after its own commit, with the first reports that complete a majority. A lost request or notice costs the [selector's](cheap-confirmation.md) timeout,
or until the next entry carries the commit index.

| Option | Rows per entry, with five replicas | |
| --- | --- | --- |
| The leader's commit and its query | 12 | Four hops |
| The leader names one majority | 14 | Three hops, but it waits for those three disks and loops. This was the first design |
| **The leader names all voters and a count** | 28, and 22 with fewer notices | Three hops, with the fastest majority. A follower needs no membership. [Paced entries](paced-entries.md) pay for the rows |

## Why it is safe

A follower commits index `i` only if the entry has the current term, and if the leader and the required number of named followers, itself included, have reported an fsync of the leader's log through `i`. Those are the facts on which the leader commits. Only who counts them has changed.

- **Who counts.** A follower sends notices and counts itself only through its `verifiedIndex`, once it has recovered, and without a conflict: exactly when the leader would count its acknowledgement. The leader names only voters, each once, and derives the count from their majority.
- **Membership.** A delegated commit never overlaps a membership change. The leader delegates nothing while a membership is uncommitted. Before it appends one, it stops delegating, and waits until it has itself committed what it delegated.
  The first version allowed the overlap, on the argument that every node with the later membership holds `i` too. Default seeds 1049 and 2126 then had a follower commit without a majority of its own latest membership, which the simulator forbids.
- **Old disks.** Recovery already allows that an acknowledgement of an earlier boot is counted at any later time, since it may be delayed in the network. A Rejoin gives the replica the log through a later entry of a leader that holds `i`, or shows that a majority
  without the replica has left the term. Recovery from peers moves the peers out of the term before it copies their logs. Neither step depends on who counts, so a notice needs no boot ID of its sender.
  What is new is that the leader's own report can outlive its process. A restarted leader recovers like any other replica, so the same argument covers it.
- **A term that is used twice**, after lost history, has two logs. A notice therefore names the leader's boot. Even a wrong commit on a follower would reach no client, and would be reported as lost history.

## Followers can be ahead of the leader

Nothing that a client sees may come from beyond the leader's commit index, or a later read there would go back in time. Results and pages come from the leader's own state. That leaves queries.

- The leader returns an answer that outvotes its own only from a state that it has committed.
- A check names the highest delegated index, which no follower has passed, and the leader runs its queries again there. At first it named the commit index, and [a changing balance took several round trips](bugs/hot-balance-reads-fill-their-window.md).

The simulator's check of linearizable reads took an entry as visible once any replica had applied it, and failed chaos seed 4 for that reason. It now does so once a leader has committed it, which was the same or earlier before.

## Measurements

In `DelegatedCommitScenarioTest`, with regions 20 ms apart, each append is answered within 28 ms of simulated time. Two round trips are 40.

On real processes, a switch chose the variant at random for each second of one run. Cells are the median of the seconds' p50, in ms.

| | without | with |
| --- | --- | --- |
| `cluster up --proxy --zones 3 --zone-delay 10`, 1,000 transfers/s and as many reads, 12 s each on a busy machine. The clients' own distance is 16 of it | 67.8 | **51.6** |
| `peak` on 32 idle cores, three runs | 1.78, 1.55, 1.68 | 1.75, 1.69, 1.85 |
| `production` with TLS there | 7.7, 8.6, 5.1 | 7.7, 7.7, 5.8 |

So it saves most of a round trip across regions, and nothing on one machine. Presumably waiting for three particular disks, and the further packets, cost as much there as the hop.
A leader therefore delegates only while the heartbeats' shortest recent round trip to a majority is 3 ms or more. It used the latest one at first, which overloaded loops reach too. The threshold itself was not tuned.

## From one named majority to all voters

[On nine machines](national-run.md), confirmation still added 14 to 41 ms after the commit. The first design had four faults.

1. A leader that was alone in its region named followers in two other regions, which wait half a round trip for each other.
2. A leader passed over a follower that took over 91 ms, and did not delegate at all if too few were left. So an overloaded bare majority needed two round trips just when they were longest.
3. A follower announced an fsync only after the request had arrived. It now does so at once, for 50 ms after any request.
4. A commit takes the fastest followers, but a reply waited for two particular ones, whose loops lagged by up to 50 ms. The near one also hears of a distant fsync only when the leader does, so its report came a loop iteration later.

The first three were repaired in that design, and alternated every 2 s within one run on 32 idle cores: 60,000 keyed transfers/s with TLS, through the fault proxy with regions 20 ms apart, and no apply threads.
Cells are the mean confirmation in ms over 8 s. A commit took 24 ms. The switches are in [confirmation-variants.patch](../experiments/confirmation-variants.patch).

| | 5 nodes | 15 nodes |
| --- | --- | --- |
| no delegation | 23.9 | |
| the first design | 7.5 | 8.7 |
| without faults 1 and 2 | 5.3 | 5.9 |
| and without 3 | 4.9 | 5.1 |

Naming all voters removes faults 1, 2 and 4 together, and needs no choice of followers. The simulator compared them at 1,000 appends/s with paced entries. Each follower's process was paused
for up to 8 ms in every iteration, or for up to 30 ms about every 65 ms. Cells are the mean and the p99 of the whole wait, in simulated ms.

| Leader | Pauses | One majority, repaired | One spare follower | **All voters** |
| --- | --- | --- | --- | --- |
| beside a follower | none | 23.5; 26 | 22.6; 24 | 23.2; 25 |
| beside a follower | 8 ms | 29.1; 38 | 25.8; 31 | 26.1; 32 |
| beside a follower | 30 ms | 30.2; 55 | 24.7; 43 | 24.4; 36 |
| alone in its region | 8 ms | 28.7; 38 | 29.5; 38 | 26.1; 32 |
| alone in its region | 30 ms | 28.7; 57 | 27.9; 47 | 24.2; 39 |
| in a bare majority | 8 ms | 30.2; 40 | 29.6; 40 | 30.3; 41 |

A bare majority has no choice. Its reply follows the commit by one hop within a region, and by the apply.

### On real processes

The variants of [delegation-variants.patch](../experiments/delegation-variants.patch) alternated every 2 s within one run per load, on 32 idle cores with five nodes, I/O threads and keyed batches, for 6 to 10 s each.
Cells are the medians of the seconds' p50 and p99, and the mean confirmation, in ms. The host withheld 56, 6, 34 and 268 s of processor time. Runs of `production` and of 15 nodes missed their start time, and have no result.

| | Three regions, 120,000/s | `peak` | Random keys, 120,000/s | 200,000/s |
| --- | --- | --- | --- | --- |
| **kept:** all voters if distant | **48.5; 57; 1.6** | 1.54; 4.6; 0.34 | 5.5; 13; 1.3 | 17; 40; 4.5 |
| one named majority, chosen as in the first design | 49.4; 66; 4.6 | | | |
| all voters, also on one machine | | 1.43; 4.0; 0.19 | 6.3; 14; 1.0 | 18; 42; 2.8 |
| apply threads take every awaited entry | 48.1; 58; 1.8 | 1.83; 4.6; 0.61 | 6.1; 13; 1.7 | 17; 38; 4.3 |
| they take over from 4 KiB | | | 5.7; 14; 1.5 | 15; 31; 3.9 |

Between regions, confirmation now adds 1.6 ms to a commit of 23. On one machine, delegation shortens the confirmation by a quarter to a half, but its rows and the further followers on the loop lengthen the commit:
by 0.08 ms in `peak`, and by 0.6 to 0.9 ms with keys. It wins only [while the loops are idle](#on-one-machine).

## Fewer notices

Notices were 12 of an entry's 28 rows, often between nodes that had nothing else to send, and the network of [the national workload](national-tail.md) costs per packet.
A notice shortens a commit only if it is no detour: from the leader's region outward, or within another region. Any other arrives with the acknowledgements, half a round trip after its receiver has committed.

The request therefore says how many of its followers are near the leader: within half of the majority's shortest recent round trip. Those announce to all distant followers.
A distant one announces to its own region, or to all distant ones if that and the near followers are no majority, as with five regions. The near ones get a `ResultQuery` at the commit.
With under two spare followers, every report may be needed, so all announce to all.

| Five replicas | Notices | Rows per entry |
| --- | --- | --- |
| the leader has a follower in its region | 5 | 22 |
| it is alone there | 4 | 20 |
| one follower is lost | 6 | 18, as before |
| a bare majority | 2 | 10, as before |

`DelegatedCommitScenarioTest` checks the notices of the first, third and fourth row. Omitting a notice cannot affect safety: it is the same as losing one.
The price is a commit whose only fast followers are in two other regions. It took one and a half round trips, and now waits for the next entry or the selector's timeout.

The leader could instead wait for its near follower's acknowledgement, and then send a request that needs no notice at all. That adds a hop within the region to every reply, and was not built.

On real processes, the count did not show it. Fifteen nodes in three zones at 15,000 transfers/s, on 14 busy processors, sent 2.88 segments per transfer to peers against 2.78 before, with 9% fewer bytes; one run each.
Their loops waited for a processor for 43% of the time, and the new build's faster commits were below the pacer's step at 33.5 ms more often, so it presumably started more entries.

## On one machine

Delegation shortened `peak` in three series, by 0.11, -0.05 and [0.08 ms](packets-per-transfer.md#each-change-by-itself), the second on a noisy host. It was neutral in `production`, and lost at 120,000/s.
So a near leader delegates while its threads poll and its commits take under 1.2 ms, which they do only if no loop of a majority is busy. All followers then announce to all.
The rule is the one for distant followers, so its safety argument is unchanged. 400 default, 20 chaos and 60 rollback seeds passed with every simulated node marked as polling.
