# Followers learn of a commit from each other

## Problem

A reply needs a commit, and then a majority's results: entries out, acknowledgements back, a query out, reports back. Across three regions that is two round trips, where the limit is one.
Applying before the commit would save one too, but an entry that is then truncated has changed the state.

## Design

When the leader has fsynced an entry for which a client waits, it sends a `CommitRequest` to the followers that [confirm for it](cheap-confirmation.md). The request names its own durable index
and those followers, who are a majority with it. Each of them sends a `StoredNotice` to the others once it has fsynced that far. A follower that has the request, its own fsync and every notice
commits, applies, and reports its hash. With three replicas there is one such follower, and no notice.

The leader still counts acknowledgements, and answers only after its own commit. If it commits without one of the named followers, it sends the usual `ResultQuery`.
A lost request or notice costs the selector's timeout. Followers in the leader's region are named first, so with two replicas there, any third one completes the majority within one round trip.

| Option | Rows per entry, with five replicas | |
| --- | --- | --- |
| The leader's commit and its query | 12 | Four hops |
| Every replica announces each fsync to all | 26 | Three hops, with the fastest majority. Each follower needs the membership. Not built |
| **The leader names one majority** | 14, or 16 if others acknowledge first | Three hops, but it waits for those three disks. A follower needs no membership |

## Why it is safe

A follower commits index `i` only if the entry has the current term, and if the leader and each named follower have reported an fsync of the leader's log through `i`. Those are the facts on which the leader commits. Only who counts them has changed.

- **Who counts.** A follower sends notices and counts itself only through its `verifiedIndex`, once it has recovered, and without a conflict: exactly when the leader would count its acknowledgement. The leader names only voters.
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
A leader therefore delegates only while the heartbeats' round trip to a majority is 3 ms or more. A badly overloaded machine can reach that too. The threshold itself was not tuned.

## The choice of delegates

[On nine machines](regions-first-run.md), confirmation still added 14 to 41 ms. Two rules were wrong, and `DelegateSelectionScenarioTest` shows each by itself.

- A leader that was alone in its region named followers in two other regions, which wait half a round trip for each other. It now takes its distant delegates from one zone.
- A leader passed over a follower that took over 91 ms, and then did not delegate at all if too few others were left. So an overloaded bare majority needed two round trips just when they were longest. Late followers now complete the delegates.
