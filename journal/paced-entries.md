# Fewer, larger entries on a busy shard

## Problem

A leader started an entry in every loop iteration that had a command. Each entry costs five replicas rows, packets, an fsync and an apply with cold caches, whether it has one record or fifty.
Between regions, a shard had dozens in flight, although the commit takes 20 ms anyway. [Delegating to all voters](delegated-commit.md#from-one-named-majority-to-all-voters) doubles an entry's rows.

## Design

With three entries uncommitted, a leader starts entries and runs queries only at multiples of an interval: a quarter of its recent commit time, rounded down to a power of two (`EntryPacer`).
That is 4.2 ms between regions 20 ms apart, and at most 8.4 ms. The interval grows with the load, since the commit time does, and a command waits for an eighth of a commit on average at most.

| Alternative | Why not |
| --- | --- |
| A limit on uncommitted entries | They would leave in one burst and be acknowledged in one, so a command could wait for a whole round trip. Not built |
| [A fixed interval](scarce-processors.md#pacing-proposals) | It adds half of itself to every commit, also on an idle machine |

## Measurements

The variants of [confirmation-variants.patch](../experiments/confirmation-variants.patch) alternated every 2 s within one run on 32 idle cores, for 8 s each, with 200,000 accounts. Delegation still named one majority.
Waits are the medians of the seconds' percentiles in ms; commit and confirmation are means.

| Load | Intervals per commit | Entries per transfer | p50 | p99 | Commit | Confirmation | Server cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| three regions, 5 nodes, 60,000/s | unpaced | 0.42 | 47.8 | 64 | 24.5 | 5.3 | 7.1 |
| | 8 | 0.27 | 47.2 | 62 | 23.7 | 4.2 | 7.2 |
| three regions, 15 nodes, 60,000/s | unpaced | 0.41 | 49.5 | 104 | 24.1 | 5.9 | 16.0 |
| | 16 | 0.34 | 48.9 | 87 | 23.9 | 5.2 | 15.7 |
| | 8 | 0.25 | 49.8 | 99 | 23.6 | 4.7 | 15.4 |
| | **4** | 0.15 | 49.4 | 110 | 23.7 | 4.9 | 15.2 |
| random keys, 150,000/s | unpaced | 0.29 | 11.8 | 25 | 4.8 | 3.5 | 10.0 |
| | 8 | 0.28 | 7.8 | 20 | 4.0 | 2.7 | 10.0 |
| | 3, from two entries | 0.21 | 9.6 | 23 | 4.1 | 2.6 | 9.8 |
| `peak` | unpaced | 0.95 | 1.22 | 3.0 | 0.70 | 0.27 | 6.9 |
| | 4, from two entries | 0.95 | 1.21 | 3.1 | 0.70 | 0.27 | 6.9 |

Pacing began at four uncommitted entries unless the row says otherwise. Between regions, eight intervals remove 40% of the entries, four remove 64%, and neither raised the median. On one machine it seldom acts. The better median at 150,000/s is probably noise, since the number of entries is the same.

Eight were kept at first. The next run of the national workload then had idle loops, but each machine sent 34,000 small packets per second, and a bare TCP handshake within a region took 8 ms. Every entry costs packets, so the interval was doubled.
The kept combination of four intervals and three entries was not measured on real processes.

Once keyed appends travelled in batches, five nodes at 120,000/s between regions had 0.088 entries per transfer without pacing, and 0.084 with eight intervals, at medians of 47.7 and 48.5 ms. So pacing acts only where the loops are fast.

## Small entries

With a preferred zone at 25,000/s, a shard had 625 commands a second, and each waited 1.9 ms of its 31 for an entry of under three. The interval is now halved while an entry has under 2 KiB,
and the commit exceeds the majority's base round trip by less than the interval. The first condition keeps it whole at 300,000/s, where packets are the cost. The second restores it as soon as packets queue, as with many small shards.
That should save 1 ms for about half as many entries again. `RegionalReplyScenarioTest` counts the entries. [On nine machines](national-tail.md#other-loads-on-those-machines), the wait fell to 1.0 ms.

## Wrong guess

Entries were thought to dominate the processor time. A third as many saved only 5% of it: a loop that has less to do runs more iterations, and each has its own system calls.
