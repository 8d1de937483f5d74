# Bugs found by simulation

## Design

The checks could have used only what clients see, as the history checker does. They also read each replica's log and state
hash after every loop iteration, because a commit without a durable majority rarely turns into a lost write within one short
run. This way the run fails at the event that is wrong. The price is a dependency on the getters of `Replica`.

Each seed enables a few kinds of fault instead of all 27. With all of them, a shard would rarely have a leader for long
enough to take a snapshot or change its membership.

Seed numbers below are those of the commit that had the bug.

## Safety

| Found by | Failure | Cause | Fix |
| --- | --- | --- | --- |
| `rollbackWithoutEvidenceCopiesTheUncommittedTailBeforeVoting` | An acknowledged write was overwritten | When the log copy timed out, recovery dropped the donor's answer. At the next tick the remaining answers were a majority, so a rolled-back replica became a voter without the write, although the donor still answered probes | The donor counts as failed only after 2 seconds without an answer |

The first 20,000 random seeds did not find this one.

## Liveness

| Seed | Failure | Cause | Fix |
| --- | --- | --- | --- |
| 39 | A connected majority elected no leader | A node that could send but not receive repeated its PreVote every 100 ms. Each grant deferred the election of the only replica that could win | Only the first PreVote defers |
| 22, 143 | A new client could not write, while every shard had a leader | The link between two leaders was down, so one could not check the epoch grant with the other. A retry through another node ends at the same leader | `GrantChecks` relays the check after 150 ms |
| 1314, 4593 | The same, when the shards are on different nodes | Relaying only through the home shard's replicas failed in the first seed, and only through the leader's own followers in the second | Both, with a second hop |
| 17010 | The same, during a membership change | The only node that reached the home shard's leader was a voter that the placement no longer listed | Relays also ask the voters of their own replica |
| 755 | A replica did not catch up in 60 s | A donor without a recent snapshot wrote one and waited 200 ms for the receiver's retry. By then its log had moved past that snapshot too | It answers as soon as the snapshot exists |
| 9384 | The same, with several shards behind | An overfull log cache ended the pins of all shards at once, so every transfer restarted | Pins end one at a time, higher shards first |
| 8013 | A learner never got its old records | It kept asking a live node that no longer had the replica. Only an empty answer changed the donor | A timeout changes it too |
| 6878, 17466 | A shard stayed down although only a minority had lost data | A rolled-back node rejoined, and crashed before the periodic save of its disk position. Its peers then reported the same loss again | The position is saved with the evidence |
| 13356 | A node never learned of newer metadata | It polled the metadata shard's replicas according to its own outdated placement | It polls all nodes while a replica has no leader |
| 4542 | Recovery took over 5 s | Replayed probe answers made an unreachable donor look alive | The nonce carries the probe's time |
| 6949, 15404 | Resolves never completed on a healthy cluster | Each retry queued another disk read. Once the queue was longer than the client's timeout, every answer came too late | A retry joins the pending read |
| 51799, 52213, 53617, 63335 | A replica did not catch up in 60 s. These were the only failures in seeds 1 to 100,000 on ca523e4 | More was written during one snapshot transfer than the log cache holds, so the transfer restarted | The leader sends evicted entries from its segments; see [catch-up.md](catch-up.md) |
| 9123 | A membership change never ended | The leader was itself a learner. It promoted only followers, and the placement had no voter to transfer to | It promotes itself |

The first version of the safety fix restarted the 2 seconds when the donor was abandoned. With the wait before the copy and
the copy's timeout, that added up to 5 seconds, and 19 of 10,000 seeds missed the deadline for writes. Counting from the
donor's last answer left two, which had other causes.

With the last two fixes, seeds 18,001 to 68,000 pass (87 simulated hours).

## Mistakes in the simulator

- Two overlapping stalls added their delays, so a connection stayed blocked after all faults were healed (seed 5142).
- A flipped bit that was first read two restarts later was reported as a loss of fsynced entries. The node had marked the
  replica as lost, which is correct (seeds 5327, 5413). The check now accepts that only on a node with a flipped bit.
- The truncation of an entry that a majority holds was never reached in 5,000 seeds, because the preferred replica wins
  nearly every election. One fault now picks the candidates at random and delivers only entries of earlier terms. That
  reached it 9 times in 10,000 seeds.
- The 5 seconds for writes started while replayed packets were still arriving, for up to 4 more seconds (seeds 7731, 17815).
  Old heartbeats kept followers with a leader that had lost its majority. A replay fault now ends with its last copy. The
  nodes still cannot tell a duplicate heartbeat from a new one; TCP delivers none.
- A node that was removed from the cluster while it counted as damaged was expected to recover (seed 7639).
- The first test for the repeated loss passed without the fix, because the Rejoin came after the periodic save. Its seeded
  bug showed that.

## Review of the three checks that changed after a failure

A model that had not written these changes reviewed them.

| Change | Was the old check wrong? | Is the new one as strict? |
| --- | --- | --- |
| The 5 seconds start after the last replayed packet | Yes. It counted up to 4 s of a running fault, and no other fault counts. In seeds 7731 and 17815, copies arrived for 3.97 s after the clock started, and writes resumed 2.9 s and 1.2 s after the last one | Yes for the promise: the limit is still 5 s from the end of the last fault, and every copy is still delivered under the safety checks. It no longer requires progress during replays, which TCP cannot produce. With the old clock, seeds 4,001 to 18,000 miss no deadline, so no other slow recovery was found behind the change |
| A restart may lose fsynced entries if damage was injected and the replica reports `LOST` | Yes. A flipped bit can stay unread until any later restart, and no node can keep an entry whose only local copy is damaged | **It was not.** One wipe or rollback excused every later restart of that node as `LOST`, so a wiped node could have lost entries that it fsynced while catching up. Only a flipped bit excuses a loss now. The 50,000 seeds above pass the stricter check |
| A removed node need not recover | Yes. It waited for a process that is never started again | Yes. `Operator` removes a node only when it has no replica and is in no committed membership, so it counts toward no majority. Convergence is still required of every placed replica |

## A learner with the only log that can win

All 100,000 seeds passed on `4b2c23f`. Three small changes later, the same seeds drew other executions, and four failed.

Seed 39604 left a shard without a leader for good. One voter held the uncommitted promotion of a learner, so it needed the
learner's vote. The learner held an entry of a later term, whose leader had lost its disk, so it refused. It never campaigned,
because its own log called it a learner. A learner now campaigns after 2 s without a leader, with no vote of its own.

## Three seeds under partial partitions

With that fix (`860fb59`), three of 100,000 seeds missed the 5 s for writes. The suspect was the grant check, which was right for two.

| Seed | Cause | Fix |
| --- | --- | --- |
| 47892 | A grant check that reached a follower failed at once, before its relay was due. The client then avoided the leader and chose a node that heard the leader but could not send to it, whose forwarded call took 1.5 s to fail | A check retries for 600 ms. `Forwarder` probes a target that owes a reply, and fails after 600 ms without a round trip |
| 32876 | The same 1.5 s. Also, during a membership change the home shard's leader reached only voters that the placement no longer listed | With up to 12 nodes, the second hop asks every node, and relays start after 350 ms. Larger clusters [followed in 0.3.0](design-review.md#review-for-030) |
| 46794 | A deadlock. A recovering replica knew four voters, one of them down. The removal of another was committed, but looked uncommitted in the only reachable log, and that node had deleted its replica | A replica copies the best log before it has a quorum of answers, and so learns the membership |

`SeedRunner` now prints the distribution of resume times, because a pass says nothing about the margin. Its tail showed two more
delays: a client added its backoff to the 300 ms for which a node had held the call, and the last answer of a silent peer
reported a leader for a further second.

| Code | Seeds | 2.5 to 3 s | 3 to 3.5 s | Above | Longest, ms |
| --- | --- | --- | --- | --- | --- |
| `860fb59` | 10,000 | 19 | 6 | 1 | 4,322 |
| The three fixes | 40,000 | 7 | 1 | 1 | 4,379 |
| With hung disks (below), their fixes and the backoff | 12,000 | 43 | 3 | 1 | 4,270 |
| Stale reports of a leader ignored | 40,000 | 13 | 2 | 0 | 3,066 |

## A hung disk in the failed minority

A run on real processes showed a Rejoin that waited for a slow disk. The simulator had always healed hung disks before it required
writes. Once the permanent minority included them, about one seed in 500 failed, even with a fix for that Rejoin. A replica with a
hung disk kept replying, so:

- its leader passed CheckQuorum without being able to commit;
- a restarted replica waited forever for its Rejoin;
- as a leader or donor, it never delivered the snapshot that a majority needed.

I first added a rule for each of the last two, which left five failures in 10,000 seeds. One rule replaced both: a node whose WAL
lag exceeds 1 s sends no Raft message. The price is that a shard whose majority stays above that lag is unavailable instead of slow.

Seeds 40,001 to 100,000 on `b65ccf3` found three more:

| Seed | Cause | Fix |
| --- | --- | --- |
| 53024 | A leader that waited for a read of its hung disk sent nothing, so it expected no reply | Its follower counts as silent |
| 66980 | A node restored from an old backup knew only nodes that had been removed | It also polls the nodes of its configuration |
| 79289 | The only node that a disconnected client knew was removed. No system could settle its payments | The simulated operator gives such a client new addresses |

With those fixes, one of seeds 1 to 100,000 failed, and the slowest other one took 3,440 ms. In seed 95428, a shard's only replica kept
polling a removed node for metadata, and so never added its replacement. A poll now also tells its receiver of a newer version, and
in a small cluster a node with a leaderless replica polls all nodes.

## Imported records that were never fsynced

Seed 5267 on `2be6bd4` lost 15 records of a shard with one replica. An import was sealed at the last index of its gap, but a gap
closes at its last record. The final entries held none, so the learner reported a complete history without an fsync, replaced the
only other holder, and then lost power. The import is now sealed at the last record. Version 0.1.0 has the same condition.

## Reaching figure 8 reliably

Seeds 1 to 10,000 on `860fb59` never truncated an entry that a majority held, and CI exempted that state. One seed in ten now begins with
two nodes that lead in turns. The first two versions of this fault reached the state in none of 2,000 seeds. One dropped the messages
with which a leader finds a follower's log end, and the other let it overwrite its rival's entry. The third truncates 2,354 such entries
in 2,000 seeds, and CI requires every rare state.

## A full disk at the end of an import

Reading the fix for seed 5267 showed a second way to the same loss: if space ran out for the seal, the open segment closed the gap
without an fsync. `HistoryTest` reproduced it with 2,048 free bytes. That segment is now dropped and fetched again (`e08a102`).

On that commit, seeds 1 to 100,000 passed and reached every rare state, and the 21 mutants were caught. One of them first needed
context lines: it had applied at a stale line number, and did not compile.

Both held again on `ac682f0`, release 0.3.0.

## One node leads the same term twice

Rollback seeds 20270 and 21954 timed out, two of 3,700. A node that was rolled back beyond the tolerated faults won its old term again.
A paused follower saw only a closed connection, and its election delay kept it a follower, with the index that it had verified against
the first log. It acknowledged that index after a probe of the shared prefix, so the leader stopped sending checksums. The follower
appended the second history to the first, and halted with advice to erase its directory. Losing the leader now resets what was verified.
Comparing the leader's boot ID would need a wire field, while most followers already forget that state by campaigning. Three fixed plans
with the same roles did not reproduce the race, so the test injects the probe.

The other failures of that sweep were errors of the checks: keys sent to a simulated 0.3.0, reads from a deliberately diverged leader,
a retried `post-missing` whose second record moves no money, and a subscriber that did not know abandoned ranges.

About one default seed in 3,500 loses a record or key before its upgrade: a follower saves a tail that no reachable peer can decide,
and then the only node that applied it is wiped. Waiting for that node would make the follower unavailable and decide nothing.
Skipping the wipe would hide other losses, so the seed instead requires that a `lost-history` file holds each lost entry.

Default seed 117817, one of 60,000, still fails `state-agreement`: a follower installs the snapshot of a deliberately diverged leader.
The hash vote allows for such copies, but `WrongResults` does not model them.
Seed 302656 shows the reverse, and still fails `diverged-replica-halts`: a correct snapshot replaces the diverged state before any vote.
That replica never halts, so nothing rejects the wrong results that it has stored. Finding them needs a comparison before the install.

## Implementation in 0.5.0

1. Draws 1 to 5 replicas on up to 7 nodes, 1 to 4 ledger shards, 1 to 3 clients, and 2 to 11 kinds of fault. Files, caches
   and queues are a few kilobytes, so snapshots, catch-up and recycling happen within seconds. Node timeouts are the defaults.
2. Injects overlapping faults for up to 8 simulated seconds (60 in one seed of 40). Clients transfer, read, resolve and
   trim throughout, and send a payment again under a new request ID after a never verdict. In one seed of ten, two nodes first
   lead in turns without committing. In about one of seven, the followers are first down in turns until all have gaps, and the leader's disk is wiped.
3. In half of the seeds, fails a minority permanently, by crashes, broken links and hung disks.
   A new client must connect and commit on every shard within 5 seconds.
4. Heals everything, and requires the same again. Then every payment must commit, and all replicas must converge, in one
   seed of five after a last power loss.
5. In about one seed of six, a leader then posts wrong transfers and refuses correct ones until it is outvoted. After `messages resume`
   and `post-missing`, every transfer must be paid exactly once.
