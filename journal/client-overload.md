# The client refuses an overload

**Problem.** At twice the capacity for 30 s, 0.5.0 queued every append in the client until its deadline of 10 s. From the third second on, each transfer was later than its caller's timeout of 2 s,
the longest wait was 30 s, and the backlog took 23 s to drain. Sessions also got 1.6 million never verdicts. The [windows](flow-control.md) protected the nodes, but only `maxBufferedBytes` bounded [the client's queue](client-backlog.md).

The goals conflict. A burst that drains within 2 s must pass, and so must the backlog of a failover. But a queue of 2 s takes more than 2 s to drain after the load ends, and its last append is late already.

| Option | Verdict |
| --- | --- |
| A fixed limit on pending appends | Not built: the right value depends on the cluster, the round trip and the other clients |
| One limit, of what the shard commits in 2 s | Not built: every admitted append would wait for the whole 2 s. It would also refuse a loader that keeps a fixed number pending, and most of an outage's backlog |
| Drop old appends from the queue | Not built: a session's append has its request ID by then, so each would cost a Resolve |
| Two limits, as in CoDel: tolerate 2 s until the overload is proven, and then only 250 ms | Chosen |

## Rules

`ShardBacklog` and `Backlogs` have them, and the [manual](../docs/java-client.md#overload) has their effects. The application's thread reads two integers, and the I/O thread measures every 250 ms.

- **The limit is per shard**, so one hot shard or slow node refuses nothing for the others.
- **It covers only unsent appends.** A limit of rate times 250 ms on all pending ones would shrink without end behind a round trip of over 250 ms. So the wait of an admitted append is 250 ms and its time in the node's window.
- **A rate counts as capacity only while the shard is saturated**, that is, answers less in a period than was pending at its start. Before a burst, the rate is only the load.
- **The transport's total must have set six new maxima.** A closed loop's backlog moves to the slowest shard and grows there, but its total does not. Refusals for a full buffer count as growth.
- **An outage exempts its shard for one deadline**, since restarted nodes commit a fraction of their capacity for seconds. So do `DISK_FULL` and a closed shard, whose appends must fail with their real cause.

## Measurements

Five nodes shared 4 processors of an idle machine, so they ran without the optimizing compiler, and `bench` had 12 others. It offered 15,000/s, then the rate below for 30 s, and 15,000/s again, on 40 shards with 300,000 Zipf accounts.
The builds differed only in this limit, and alternated three times. Rates are thousands per second during the 30 s, and goodput counts the commits within 2 s. No run had a violation.

| load | limit | committed | goodput | seconds to recover | never verdicts | longest wait in s |
| --- | --- | --- | --- | --- | --- | --- |
| 130,000/s with keys | off | 48, 44, 51 | 20, 13, 20 | over 6 | 0 | 38, 14, 29 |
| | on | 48, 37, 53 | **44, 33, 49** | 2, 1, 2 | 0 | 12, 13, 10 |
| 280,000/s with sessions | off | 128, 135, 150 | 33, 43, 44 | over 6 | 1.5 to 1.8 million | 39, 39, 38 |
| | on | 130, 115, 141 | **123, 106, 131** | 2, 2, 1 | 0 | 4.1, 6.0, 4.6 |

The median goodput is 92% and 91% of the median commit rate without the limit, at 2.7 and 2.1 times that rate. The worst runs reached 68% and 78%; the cause of their lower commit rate was not traced.
**Recovery missed its goal of 1 s in four of six runs.** Admitted transfers had a p99 of 1.2 to 3.5 s. In a run on slower nodes, they spent a median of 190 ms in the client and 640 ms in the node's window, half of that in its queue.
So the next step is a window that holds less than half a second of the node's rate.

## A slowdown is no overload

[A later entry](stalled-shards.md) replaced the exemption of this section, and shortened that of an outage.

A round trip that rises to 1.8 s lowers a shard's rate until the node's window has grown. In one full-size run of `chaos paused-leader` on 11 processors, the client therefore refused
four bursts of 17,500 transfers. Across regions it refused a load below the capacity.

| Option | Verdict |
| --- | --- |
| Exempt a shard whose round trip rises | Not built: every overload raises it too |
| Exempt it while its window grows | Not built: a window is per node, and also grows in the first second of an overload |
| Exempt it while its rate is a quarter below its recent peak | Built first. The exemption ended as the rate recovered, with the whole backlog still queued, and `OverloadTest` counted 1,000 refusals |
| **Exempt it for one deadline from that fall**, unless the load exceeds the peak by a third | Chosen. It is not renewed while the shard stays saturated, so a lasting loss of capacity is refused after 10 s |

Only `OverloadTest` shows this rule's effect. The two runs above were not repeated with it.

## The other shards

In a run with 40 shards, the slowest 1% stayed late for the whole overload. **The wrong guess was the node's window:** admitted transfers spent a median of 355 ms there, and 860 at p99, but 3.1 s at p99 in the client.
The hottest shard had the longest wait of only 2.3 s, since its limit began at once. Each slightly overloaded shard took many seconds to queue 2 s of work, and one of the 40 was always near that.

So once a shard is overloaded, another needs only to have been saturated for 2 s, with more than 250 ms unsent. A burst of 1 s beside an overload still passes (`BacklogsTest`).

Five nodes with the optimizing compiler shared 6 processors of a busy machine. `bench` offered 40,000 keyed transfers per second, 250,000 for 20 s, and 40,000 again. Each row is **one run**.

| | commits/s during the 20 s | of those, later than 2 s | median of each second's p99 | seconds to recover |
| --- | --- | --- | --- | --- |
| before batches | 142,000 | 5.4% | 2.4 s | 1 |
| with [batches](keyed-batches.md) | 146,000 | 4.7% | 1.2 s | 1 |
| and the first exemption of a slowdown | 149,000 | 13% | 2.9 s | 2 |
| and this rule | 147,000 | 1.2% | 1.1 s | 1 |
| the final rules, with the release's other changes | 134,000 | 4.0% | 1.4 s | 1 |
| the same again | 161,000 | 0.4% | 1.2 s | **3** |

The first two rows were measured after the next two. They suggest that **the exemption of a slowdown had made the third row worse**, by exempting slightly overloaded shards whose rate varied. This rule overrides that exemption.
So its gain is from about 5% to between 0.4 and 4%, which these few runs barely show, and one of three missed the recovery in 1 s. In the last four seconds of the fourth run, the commit rate fell by a third, probably through the machine's other load, and the longest wait rose to 3.8 s.

## With the later rules

Five nodes and `bench` shared 11 processors of a busy machine. It offered 50,000 keyed transfers/s, then 300,000 for 30 s, and 50,000 again. Each row is one run, without a violation.

| [rules for stalled shards](stalled-shards.md) | commits/s during the 30 s | of those, later than 2 s | longest wait, s | seconds to recover |
| --- | --- | --- | --- | --- |
| the first version | 146,000 | 6.3% | 10.7 | 1 |
| with the faster limit beside an overload | 186,000 | 1.0% | 3.2 | **3** |

In the second run, nothing was refused after the first second, and p99 was 672, 147 and 79 ms in the next three. The other load of the machine changed the capacity by half within each run, so no steady rate is known to compare with.

A flood of lookups raised a small client's p50 from 3.5 to 9.3 ms and its p99 from 9 to 32 on the same machine, and one of Resolves to 8.8 and 25, against 41 and 147 beside a flood of appends. Those are single runs of
[`greedy-client`](lookup-floods.md) on 14 processors, which the greedy client shared.

## What it does not do

An overload differs from a burst only after about 2 s, and the backlog of those seconds is served first. The longest waits above are those of that backlog, during which its shard admits nothing. In a run at four times the capacity, it lasted 10 s.
A limit of one deadline's work from the start would shorten that. It was not built, because the first rates of a cold process are too low to refuse on.

HTTP has its own [limits](../docs/http-api.md#batches). Reads, lookups and Resolves are bounded only by their number. The clients of one transport share a shard's limit, in order of arrival.
