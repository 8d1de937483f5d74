# Divergence and clocks: the majority decides

## Problem

In 0.3.0 a leader logged its state hash, and every replica with another hash halted. One wrong result on the leader therefore
halted the four correct replicas, and again on every replay. Likewise, apply took the highest logged timestamp, so one append under
a clock that was a year ahead fixed the shard's time for a year, while reads showed the logged values.

## Hashes

| Option | Result |
| --- | --- |
| The leader collects hashes and logs the majority's | Not built. A faulty leader could still write a verdict that halts replicas on replay |
| A query and a reply per check and peer | Not built. It needs retries and a history of own hashes |
| Each node sends the latest hash of all its replicas four times a second | Chosen. It is one message per peer, whatever the number of shards, and a lost one needs no handling |

A replica halts when a majority of the voters has *other* hashes; they need not agree with each other. Requiring agreement would let
a state machine that is random on every replica run forever. Halting as soon as the own hash cannot reach a majority would stop both
replicas of a shard with two voters.

The entry is now only a marker. It names no earlier check, so replicas of 0.3.0 do not halt on it either. One marker suffices where two
entries were needed, and the interval fell from 10 s to 1 s, because a wrong leader answers clients until it is outvoted.

**A wrong guess.** The first version kept the latest hash and its term in snapshots, so that a restarted replica could be compared at
once. A random seed halted a correct replica. The stored hash described the state of whoever wrote the snapshot, not the restored
state. A replica now reports only hashes that it computed, and a leader repeats the check for a member that reports none.

**Copies of a wrong state.** A diverged leader that gave its snapshot to two of five replicas had a majority, and the two correct
replicas halted for good (`DivergenceScenarioTest.copiesOfAWrongStateOutvoteNoCorrectReplica`).

| Option | Result |
| --- | --- |
| Donate only snapshots that a majority has confirmed | Not built. If the majority needs the recipient, nothing can be confirmed, and writes never resume |
| An unconfirmed copy has no vote | Not built. With most replicas unconfirmed, no majority could ever confirm or halt one again |
| Unconfirmed copies add no vote to a hash that has one, and the majority is of the remaining votes | Chosen. One error has one vote, however often it was copied, and unanimity always confirms |

The mark is a node value that is written before the snapshot is installed, so a restart does not turn a copy into a vote. The cost is
ties: if one of three replicas is wrong while another is an unconfirmed copy, the hashes cannot tell which side is right.
At first a tie halted no replica, and in 3 of 800 random seeds a wrong replica then ran indefinitely. Then the smaller side halted until a restart,
which let one error halt a correct replica. A tie [halts none again](containing-divergence.md#ties).

**What remains.** A diverged replica can donate stored results before it halts.

**A second wrong guess.** At first the halt was only in memory. After a plain restart, replay repaired the state but not the results in the
segments, and the replica served again; while halted, it still exported them. The halt is now stored, but only if a majority agrees on one
other hash: otherwise all replicas could stay halted. Discarding the replica automatically would destroy the evidence.

## Clocks

Heartbeats carry the wall clock. Timestamps never decrease, which state machines were promised, so an error upward lasts and an error
downward does not. Each choice follows from that.

| Choice | Reason |
| --- | --- |
| Peers' clocks are extrapolated with the loop's clock | With the monotonic clock, one forward jump would move all estimates ahead together |
| The lower of two medians | One correct clock and one that is ahead give the correct time |
| A leader proposes nothing until a majority has sent a heartbeat | A clock is most often wrong right after a boot, and an election can precede the first heartbeat |
| The leader, not apply, takes the maximum with the previous timestamp | Reads and apply then agree, with no new apply rule |

While a majority agrees with the leader within a second, an entry costs one table lookup per voter and no sorting.
