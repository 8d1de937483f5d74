# Capacity and overload

The goals are 2,000,000 transfers/s with a p99 of at most 20 ms, for the cluster and for one shard, and 70% of the disk's limit with
2 KiB records. **All three are missed.** With [archives](archives.md) the cluster saturates near 1,380,000/s instead of 1,000,000.
No run here establishes a capacity by that latency limit, which three runs of three must meet at one rate.

## With archives

```sh
FENCELOG_JAVA_OPTS='-Xms10g -Xmx10g -XX:+AlwaysPreTouch -XX:+UseTransparentHugePages' benchmarks/run-fencelog.sh \
  '{"name": "capacity", "seed": 1, "durationSeconds": 20, "warmupSeconds": 5, "clients": 4, "readsPerWrite": 0,
    "rate": [{"atSecond": 0, "writesPerSecond": 400000}, {"atSecond": 2, "writesPerSecond": 1000000}]}' [--shards 1]
```

Five nodes on one 32-core machine, default settings, commits from just before `8d2551f` to `6071cba`, most with a temporary trace of
slow tasks. Rates and durations differed. Ranges are over the seconds of a step, without its first one or two. Builds shared the
machine; "other cores" is what they used, and **it mattered more than most changes**. Each row is one run unless stated, and only the
row with a count of violations ran the checker.

| load | rate | other cores | p50 ms | p99 ms |
| --- | --- | --- | --- | --- |
| 40 shards, 4 clients | 800,000 (10 s as a whole; 0 violations, no election, 1,520 MiB resident) | 9 to 11 | 8.1 | 29 |
| | 1,000,000, three runs | 0 to 3 | 5 to 23 | medians 17, 23 and 23; worst seconds 171, 41 and 105 |
| | 1,000,000, the worst run | 9 to 13 | 25 to 1,029 | 57 to 1,519 |
| | 1,200,000 | 3 to 5 | 10 to 17 | 29 to 55 |
| | saturated: 1,380,000. Release 0.1.0 next, with 10 other cores: 800,000 to 1,170,000 | 2 to 6 | | |
| one shard | 600,000, between snapshots | 0 to 1 | 2.6 to 2.9 | 4 to 12 |
| | 800,000, between snapshots | 0 to 1 | 3.0 to 4.2 | 5 to 12 |
| | 800,000, during snapshots, before they were paced | 0 to 3 | up to 44 | up to 91 |
| | saturated, two runs with paced snapshots: about 730,000 and 800,000 | 9 to 13 | | |
| 64 clients | 600,000; 800,000 | 9 to 12 | 20 to 29; 29 to 32 | 41 to 71; 56 to 65 |
| 10,000 clients | 200,000; 300,000 | 10 to 12 | 8 to 16; 35 to 50 | 29 to 75; 83 to 115 |
| 2 KiB records | 80,000 | 0 to 1 | 3 to 4 | 7 to 13 |
| | saturated: 100,000 | 0 to 4 | | |

### Limits

| row | profile | what stops it |
| --- | --- | --- |
| cluster | At 1,000,000/s the disk writes 890 MB/s. Each loop uses 93% of a core: apply 47%, socket writes 16%, reads and decoding 21%. The largest method, the prefetch of balances, has 9% | The disk at 1,160 MB/s; the loops are close behind |
| one shard | At 800,000/s the leader's loop uses 83%: apply 44%, socket writes 34%, reads 15%. Followers use 45 to 54% | That one thread. Moving socket writes off it was not tried |
| 2 KiB | At 100,000/s the disk writes 1,150 MB/s, of which 1,024 are payload | The disk. 80,000/s is 83% of what new files allow at 1.0 GB/s, but 44% of recycled files at 1.9 |

`fio` with five direct writers and an fdatasync per write gave 0.86 and 1.09 GB/s into new files (256 KiB and 1 MiB), and 1.25 to
1.96 GB/s over old ones. **After 25 GB of new files it fell to 0.28 GB/s for 5 s.** All three runs of over 35 s met such a dip, at
second 33 to 36, and there it lasted 17 s or more; with small records, bench then exhausted its heap. So this disk does not sustain
these rates. Trimmed archives are reused, but with 40 shards the first is free only when every shard has filled a 64 MiB segment.

### Attempts

| attempt | rows | result |
| --- | --- | --- |
| Archives | all | Disk writes at 800,000/s fell from 1,270 to 780 MB/s. Saturation with 2 KiB records rose from 60,000 to 100,000/s |
| Reuse of trimmed archives, with a retention of 16 MiB | cluster, 2 KiB | No gain shown: the dip came anyway. With 12 other cores, the 2 KiB run committed only 65,000/s before it |
| Reno instead of BBR, on both sides | cluster | `ss` had shown BBR estimates of 260 to 390 Mbit/s on three client connections. Median p99 at 1,000,000/s: 36 ms with Reno, 25 with BBR. Not kept |
| Eight batches in flight per session instead of four | cluster | Median p99 81 ms against 43. Not kept |
| No thread affinity | cluster | Median p99 43 ms against 38. Not kept |
| Pace a snapshot beyond 8 MiB, and free the old one in 8 MiB steps (`718a55b`) | one shard | Five nodes wrote 192 MB each within 2 s, and then discarded as much. **The gain is unmeasured**: both later runs were saturated by other work |

### The tail, traced

Commits of 30 ms or more at 1,000,000/s were matched with slow storage tasks, loop iterations and collections. Most were of two kinds:

- All shards at once, 30 to 60 ms, during WAL writes of 12 to 37 ms. The disk is near its limit.
- Exactly the eight shards of one leader, up to 128 ms, for 0.2 to 0.8 s. Where it was traced, that loop had a whole core, but an
  iteration took 5 to 14 ms. This fits a slower processor, such as [the one that serves the disk's interrupts](other-paths.md). The guess
  that `apply` was deoptimized fitted only one of four such episodes.

## Method and results of release 0.1.0

```sh
FENCELOG_JAVA_OPTS='-Xms14g -Xmx14g -XX:+AlwaysPreTouch -XX:+UseTransparentHugePages -XX:ConcGCThreads=3' \
  benchmarks/run-fencelog.sh "$(cat workloads/capacity-steps.json)" [--shards 1]
```

Five nodes, 12 million accounts, seed 1, Java 17, and a 1 GiB heap (1,200 MiB in the last six runs). The rate rises in
steps of 3 to 14 s, which differed between runs. Ranges are over the seconds of a step. Runs were ended before the checker
unless a count of violations is given; their figures are throughput and latency only.

The 32-core machine ran builds and other clusters throughout: the load average was 31 to 154, and in four samples tasks waited
for a CPU 12 to 40% of the time. Except in the first six runs, the nodes and bench had 24 cores at raised priority. Each figure is from
one run unless several are listed.

## Roofline

| limit | calculation | transfers/s |
| --- | --- | --- |
| disk, each byte twice | five copies of 142 bytes into recycled files at 1.9 GB/s, and of 153 bytes into new files at 1.0 GB/s | 880,000 |
| disk, each byte once, new files | five copies of 153 bytes at 1.0 GB/s | 1,300,000 |
| disk, each byte once, recycled files | the same at 1.9 GB/s | 2,500,000 |
| the leader's loop, one shard | 87% of a core at 850,000/s | about 1,000,000 |
| a client's I/O thread, with bench's recording | 75% of a core at 250,000/s; four threads | about 1,300,000 |

So the goal needs all of: single writes into recycled files, a second thread for a hot shard, and a cheaper client.

## Results

| load | rate | p50 ms | p99 ms |
| --- | --- | --- | --- |
| 40 shards, 4 clients | 200,000 | 2.2 to 3.0 | 8 to 33 |
| | 300,000 (0 violations) | 2.3 to 3.0 | 6 to 54 |
| | 600,000 (the same run) | 4.6 to 6.1 | 52 in the first second, then 12 to 25 |
| | 600,000, two earlier runs | 5.7 to 7.8 | 22 to 130 |
| | 800,000 | 10 to 18 | 26 to 40 |
| | saturated: 944,000 and 854,000 | | |
| one shard | 200,000 | 1.9 to 2.0 | 5 to 8 |
| | 400,000 | 3.0 to 5.2 | 20 and 35, then 8 to 11; 12 to 57 in an earlier run |
| | 600,000 | 5.5 to 12 | 13 to 41 |
| | saturated: 867,000; 712,000 in that earlier run | | |
| 64 clients | 200,000 | 2.9 to 3.9 | 31 to 78 |
| | 600,000 | 21 to 28 | 44 to 94 |
| 10,000 clients | 25,000 | 1.3 | 5 to 10 |
| | 100,000 | 2.0 to 2.3 | 20 to 36 |
| | 300,000 | 13 to 24 | 86 to 145 |
| 2 KiB records | 20,000 | 1.3 to 1.6 | 5 to 16 |
| | saturated: 60,000, a third of the 183,000 that single writes into recycled files allow | | |

With 64 clients and more, most batches hold one record, so each transfer pays for a whole call.

Profiles of the event loop at saturation:

| | apply | socket writes | socket reads, decoding and admission |
| --- | --- | --- | --- |
| 40 shards, all nodes (39 to 47% of a core) | 39% | 15% | 23% |
| one shard, the leader | 40% | 28% | 23% |

The guess that copies on the heap would matter was wrong: all array copies together take under 10% of the loop. So entries are
still encoded once per follower.

## Changes

| change | evidence | effect by itself |
| --- | --- | --- |
| Admit 2 MiB of proposals instead of 32 while the disk is over 8 MiB behind | Under overload, followers fell behind the log cache and installed snapshots | At 1,600,000/s offered: 9 installations and 2 lost leaders became none. Throughput did not rise: 760,000 and 738,000/s |
| Count a disk with that backlog as impaired after 500 ms, not 150 | Every node lags under overload, and each gave its shards away | Leader transfers in an overload run fell from 66 to 18; the runs had different steps. With 2 KiB records there were still 42 |
| Prefetch the credit account with up to 8 shards, and a probe's second cache line | With one shard, the credit's lookup was 39% of the loop | Probe and prefetch together fell from 46% of all loops to 21% of the leader's. Saturation rose from 633,000 to 712,000/s, but bench's heap and the admission limit changed too |
| Undo records instead of page copies during a snapshot | Calculated: uniform credits touch all 16,384 pages of one shard within 200 ms, which copies 268 MB on the loop | Not measured by itself. The last collections of the one-shard runs left 435 to 452 MB |
| Space snapshots by their size, at 16 MB/s | Calculated: one shard would write a 192 MB snapshot for every 192 MB of log | Not measured by itself. The price is a replay of up to 12 s of log, as with 40 shards |
| A large, pre-touched heap for bench | 31% of the senders' samples were in growing the heap | Not isolated. A 4 GiB heap was too small under overload: senders spent half their time on the heap lock |

Degenerated collections of 27 to 143 ms occurred in two clusters, because marking took 200 to 500 ms on one thread. With two
threads and a cycle that starts at 20% free, marking averaged 75 ms, and the logs of the later runs show none.

## Overload

800,000/s for 5 s, then 1,600,000/s for 9 s, then 25,000/s, with `"resolvesPerWrite": 0.0005`:

| measure | result |
| --- | --- |
| commits during the overload | 739,000/s, 92% of 800,000; the worst second had 440,000, and bench itself paused twice for 470 ms |
| violations, unsettled, elections, nodes out of memory | 0; the largest node had 1,276 MiB resident |
| voluntary leader transfers | 18, so the goal that no leader moves is missed |
| Resolve | none failed; p50 2.1 ms, maximum 504 ms with bench's pauses |
| slowest status reply | 34 ms |
| recovery | the backlog cleared in 4 s; p99 was 26 ms in the next second and 14 ms in the one after |

## WAL files kept as segments

The upper bound came first: `experiments/segments-in-memory.patch` puts segments on tmpfs. At 1,000,000/s offered it committed
991,000/s against 679,000. Above that rate bench was the limit.

`experiments/wal-files-as-segments.patch` is the design itself. A segment keeps its indexes and results, but stores a file ID,
position, length and checksum instead of an entry's data, if that data is already durable in a frame of 64 KiB or more. Such WAL
files are kept, and their successors are sparse, since zeros would be the second write. Light load behaves as before.

| alternating pairs, 40 shards, saturated | copied segments | kept WAL files |
| --- | --- | --- |
| bench with a 4 GiB target heap, whose collector left no core idle in the second run | 760,000 | 386,000 |
| bench with 14 GiB | 944,000 | 1,223,000 |
| the same again | 854,000 | 1,250,000 |
| disk writes at 400,000/s | 700 MB/s | 460 MB/s |

Both match the roofline. Below saturation the latencies did not differ. The design is 30 to 46% faster, but it is **not
complete**; [archives](archives.md) replaced it. It passes 45 of the 49 storage tests, the crash tests among them. It lacks:

- Reclamation. A kept file is never deleted or recycled, and a restart leaks the spare files too. One idle shard would pin files
  that all shards share, so trimming needs a copying compaction. Two `DiskSpaceTest` cases fail.
- Writes on a full disk: a sparse file reserves no space for votes and Resolves. A third case fails.
- Independent copies: losing the WAL files now loses the history of every shard. One `DamageTest` case fails.
- Retention and segment sizes that count referenced bytes, support in `inspect`, and a format version.
- Any run of the simulator or the checker.

## The tail below saturation

From 100,000/s on, most seconds contain a wait of 30 to 90 ms, and 600,000/s is no worse than 300,000/s. This tail, not
throughput, exceeds the p99 limit of 20 ms. Its cause was not found then; see [the later trace](#the-tail-traced).

| guess | test | result |
| --- | --- | --- |
| deletions by retention | retention off | the same tail |
| long fsyncs | one node's histogram | 2 of 26,362 took over 20 ms |
| collector pauses | logs of 476 cycles | the longest pause was 5.5 ms |
| a stalled loop or client thread | a watchdog thread | 7 stalls in about 18 s, none over 20 ms |
| late senders | `sendLag` | at most 6.8 ms |
| BBR, this kernel's congestion control | `experiments/tcp-reno.patch`; p99 at 300,000/s | Reno on both sides 7 to 48 ms, on the nodes only 8 to 55, BBR 6 to 54 |

One observation remains: for up to 250 ms at a time, all five WAL threads woke at a seventh to a third of their usual rate, without
more bytes being written. That points to the shared virtual disk. Compilation was also still running in these short runs. Next: longer runs
on an idle machine, and a trace of the stages of one slow commit.
