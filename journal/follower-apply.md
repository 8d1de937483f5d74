# Followers apply off the commit path

## Problem

Each node applies every record, and four fifths of them as a follower, for which no client waits. The [apply workers](threads.md) ran only in an
iteration with 32 KiB of entries, the loop waited for them, and it had to defer what it read meanwhile. A leader's replies left after the followers' apply.

## Design

A flush applies only the led shards and the metadata shard. With spare processors, each tick lends the followers' states to the workers, and a later
tick stores their results. So the loop wakes a worker 200 times a second, and no worker wakes the loop. Without spare processors, the same batches
run on the loop after each iteration's output.

| Question | Choice | Alternative |
| --- | --- | --- |
| Status, the state limit and catch-up read a follower's state | They recall it, and wait for one entry at most | A copy of each value on the loop would never wait, but would duplicate a dozen values. Not built |
| Callbacks of a former leader refer to the state | It is not lent until they have run, or they recall it. A lent state throws, so the simulator finds a missed one | Never lending a state that has served would lose more of the gain with each failover |
| A follower applies more slowly than it receives | It drops entries, as for a full WAL queue | Applying on the loop instead would delay the led shards |

## Measurements

Single runs of 8 s with 500,000 accounts and 64 clients. Cells are p50 / p99 / p99.9 in ms. **No gain in latency was shown.**

| | before | after |
| --- | --- | --- |
| 300,000/s on 32 cores, after 12 s; a profiler was attached to one node of the second run | 8.1 / 78 / 105 | 9.3 / 58 / 97 |
| 25,000/s on 8 cores, without workers, after 20 s; three clusters at once, and the same profiler | 3.2 / 12.6 / 47 | 3.1 / 11.3 / 17 |

At 25,000/s, two clusters of `d4f02b1` shared 32 cores, one with workers and one [without](../experiments/apply-variants.patch). They had 1.90 / 8.2 / 18
and 1.90 / 7.3 / 41.

The profiles show the headroom. The workers had 417 samples beside the loop's 1,042 at 300,000/s, and 549 beside 1,117 at 500,000/s. So the loop would have
40 to 50% more work without them, and storing their results takes 2 to 4% of it. That, and the deleted deferral of input, is why the design stays.

At 500,000/s, the leaders' apply takes 17% of the loop, their replies 7%, the index of recent records 4%, and message delivery 5%. Validation
takes 1.3%, so it was left alone. Compression and decompression take 5.6%, but [removing them gained nothing at peak](bundles.md).

## Wrong guesses

- A recall first cancelled a batch that no worker had started. A test that read the state after every event then stopped the follower for good. A recall now applies one entry.
- Recalling in the replica's accessor seemed to cover every reader. But a deposed leader's reads of the history hold the state directly, and look up sessions
  through a shared cursor when they complete.

## Implementation in 0.5.0

A follower's apply is outside the commit, so the loop lends those states to the `apply` threads, and recalls one within an entry if it needs it (`Applier`).
With two processors or fewer, it applies them itself, as it does up to 16 KiB for which a leader's [replies wait](../docs/state-machines.md#divergence).
It then begins with the shards that it is about to lead, and those whose majority it completes in the order of placement. A follower drops new entries while its node has too many unapplied ones.
Apart from that, threads share no mutable replication state: they pass immutable values through queues.

A **tick** runs the timeouts, every 5 ms under load. It visits a steady follower only every 100 ms, and when a peer fails (`ReplicaTicker`).
