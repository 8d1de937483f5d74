# Measurements of 0.3.0, 0.4.0 and 1e01aa45

The commands and options are those of these releases.

Five nodes, 40 shards, 12 million accounts (Zipf 0.99), 128-byte transfers, fsync on, default settings and Java 17. The nodes
and the open-loop generator share one otherwise idle virtual machine with 32 AMD EPYC cores and one disk; its host has other tenants.
Like the nodes, `bench` sets [affinity](../docs/architecture.md) for its own threads, which the Java client does not do for an application.
Latency runs from the intended send time to the commit. Unless stated, the checker found no violation. [Sizing](../docs/sizing.md)
covers separate machines.

Each heading or column names the release that was measured. **The figures of 0.3.0 are without credits**, which 0.4.0 delivers,
so they do not apply to 0.4.0. "Development builds" are earlier commits of 0.4.0.

## Peak workload

The default of [`bench`](../docs/bench.md): 25,000 transfers/s from 64 clients, and a linearizable read for every ten transfers. The releases alternated three times,
and each run was timed for 15 s after a 15 s warm-up. [The journal](release-measurements.md) has the commits and workloads.

| measure | 0.4.0 | 0.3.0 |
| --- | --- | --- |
| commit p50, ms | 1.28, 1.22, 1.35 | 1.03, 1.04, 0.99 |
| commit p99, ms | 2.5, 2.4, 2.7 | 1.9, 1.9, 1.7 |
| commit p99.9, ms | 6.5, 4.4, 6.1 | 3.8, 4.9, 3.7 |
| p99 until the payee has the money (`creditLag`), ms | 5.1, 4.9, 5.6 | |
| read p99, ms | 1.6, 1.5, 1.8 | 0.9, 0.9, 0.9 |
| server cores, all nodes | 6.9-7.2 | 5.8-5.9 |
| resident memory of the largest node, MiB | 1,401-1,408 | 1,380-1,387 |

**0.4.0 is slower than 0.3.0.** By the median of the runs, p50 rose by 25%, p99 by 34%, p99.9 by 61% and the reads' p99 by 86%, on 21% more cores.
Only the ranges of p99.9 overlap.

`-Dfencelog.busyPoll=true`, on nodes or clients, makes a busy event loop poll. On both, in 0.3.0, it lowered the median by about 0.25 ms
and cost 0.3 cores per node, with no clear gain at p99.9. Use it only where each loop has a core to itself.

## Failures with 1,000 clients

The fleet workload (`workloads/fleet-*.json`) is the peak workload with 1,000 clients that send to random nodes, a read per transfer, two
subscribers and ten client restarts a second.

In each of three alternating runs, a leading node was killed for 2 s, and 12 s later a leading node was paused for 2 s.

| measure, ms | 0.4.0 | 0.3.0 |
| --- | --- | --- |
| longest wait at the kill | 178, 150, 165 | 53, 100, 63 |
| longest wait after the restart | 105, 60, 88 | 505, 407, 392 |
| longest wait at the pause | 123, 130, 116 | 189, 209, 174 |
| longest wait after the pause | 26, 23, 38 | 229, 151, 178 |
| p50 of the whole run | 2.8, 2.3, 3.5 | 1.6, 1.6, 1.5 |
| p99.9 of the whole run | 80, 53, 70 | 304, 162, 190 |

**The wait at a kill and the median are regressions.** The longest wait of a whole run is less than half of 0.3.0's.

The other faults are [single runs](slow-nodes.md) of development builds, with 1 million accounts.

| fault | result |
| --- | --- |
| a node is isolated | longest wait 127 ms, and 38 ms at its return |
| a node's links have 40 ms of delay | after 1 s, p99 is 9-12 ms, against 5 ms without the fault |
| a node's links lose 20% of the frames | after 1 s, p99 is 7-33 ms, against 5 ms |
| a node is stopped for 50 of each 100 ms | after 1 s, p99 is 6-9 ms |
| one node is paused and another isolated (200 clients, 512-byte records, three hot accounts) | longest wait 270 ms; after 1 s, p99 is 7-16 ms, against 9 ms |
| [7 s without a majority](after-an-outage.md) (5,000 clients that resolve) | commits resume within 264 ms, and latency is normal after 3 s |

## Failures at peak (0.3.0)

Each fault ran twice. Isolation and the rolling restart had their own workloads, and the others ran in turn in one of 91 s.
`workloads/` has longer files for them.

| fault | longest wait, the node's return included |
| --- | --- |
| a leading node is killed | 45-57 ms |
| two nodes are killed | 55-71 ms |
| a node is paused for 10 s | 170-179 ms |
| a node is isolated for 3 s (with `--proxy`) | 174-179 ms |
| all five nodes restart gracefully, 11 s apart | 30-57 ms, and no election |
| a node's disk hangs for 3 s | 8-11 ms |
| a node's disk takes 20 ms longer per operation | 8-19 ms |
| all nodes are killed, and started 1 s later | 3.8-3.9 s, that second included |

The p99.9 of single seconds was 2.4-8.3 ms while two nodes stayed down, and 2.2-6.4 ms with the slow disk.
The slowest status reply of a run took 18-81 ms, against 19-34 ms without faults. The nodes used up to 7.2 cores in all, and 1,442 MiB each.

## Capacity

**Sustained capacity was not measured for 0.4.0, and no step below kept p99 under 20 ms.** This is a [single run](threads.md) of a development build,
with 64 clients and 1 million accounts. Each step took 3 to 6 s, and the checker did not run. Ranges cover the single seconds.

| transfers/s | p50 ms | p99 ms |
| --- | --- | --- |
| 200,000 | 8-10 | 17-26 |
| 400,000 | 11-15 | 32-82 |
| 600,000 | 25 | 62-74 |
| 800,000 | 29-36 | 73-111 |

### Without credits (0.3.0)

4 clients and no reads, for 10 s after an 8 s warm-up with a rising rate. The generator ran with
`FENCELOG_JAVA_OPTS='-Xms16g -Xmx16g -XX:+AlwaysPreTouch -XX:+UseTransparentHugePages'`.

| load | offered/s | committed/s, each run | p50 ms | p99 ms |
| --- | --- | --- | --- | --- |
| 40 shards | 700,000 | 700,000; 618,000; 658,000 | 4.7; 128; 5.4 | 253; 2,986; 1,408 |
| 40 shards, on a second machine | 700,000 | 700,000; 700,000; 700,000 | 4.2; 3.8; 4.5 | 11; 12; 12 |
| 40 shards | 1,000,000 | 999,000; 605,000; 620,000 | 8.1; 1,740; 1,523 | 155; 9,257; 8,487 |
| one shard | 500,000 | 500,000; 500,000 | 3.7; 2.6 | 10; 6.0 |
| 40 shards, 2 KiB records | 70,000 | 47,000 | 363 | 7,655 |

**These are bursts, and on the first machine no run with 40 shards kept p99 under 20 ms.** At 700,000/s, the p99 of single seconds was 7-15 ms until a stall began. In the three
runs with a p99 over 7 s, the clients also refused transfers. The probable cause is this disk, which
[slows sharply](capacity.md#limits) after gigabytes of new blocks; these runs followed ten minutes of other workloads.

## Few cores and many processes (development builds)

These are [single runs](threads.md#small-machines) at the peak rate. With nodes and `bench` on 4 cores in all, **p99 regressed from
160 ms in 0.3.0 to 578 ms**. With 200 processes on 32 cores, p99.9 was 93 ms. A cluster of 400 shards
regressed too.

## Idempotency keys (development builds)

100 million random keys are stored, and 1% of the transfers are repetitions. The nodes have 1,712 MiB heaps and 1 million accounts. Runs
without and with keys alternated, and were timed for 15 s. [The journal](idempotency-keys.md#measurements) has the commands.

| measure | without keys | with keys |
| --- | --- | --- |
| p99.9 at peak, ms | 7.0, 6.2, 6.8 | 4.9, 8.4, 24.1 |
| the same with a twentieth of the memory for keys | | 9.5, 7.1 |
| p99 of an old key's repetition with that memory, ms (single run) | | 5.1 |
| longest wait after a kill, ms | 91, 76, 74 | 87, 94, 96 |
| resident memory of the largest node, MiB | 1,936-2,002 | 1,941-1,959 |

Under overload, single runs committed a fifth as many transfers with random keys as without keys, and a third as many with ordered keys.
**Those three runs failed the checker**, and the kinds of their violations were not recorded.

## Backup and restore (0.4.0)

This is a single run, **on a host that withheld 651 processor seconds in 132 s**, so it does not establish what a backup adds to commit latency.
At peak, 8 s without a backup alternated three times with the first 11 s of one. `benchmarks/backup-at-peak.sh` is a longer form of it.

| p99.9 at peak, ms | without a backup | with a backup |
| --- | --- | --- |
| the median second | 16, 15, 7.8 | 79, 11, 14 |
| the worst second | 91, 25, 15 | 129, 15, 20 |

| 994 MB, the command's start included | MB/s | peak resident MiB |
| --- | --- | --- |
| backup of the idle cluster | 208 | 157 |
| restore of one node | 131 | 317 |

With one node of a [development build](backup.md) on 8 cores, p99.9 was 20, 25 and 9 ms without a backup, and 82, 36 and 30 ms with one.

## Other paths (0.3.0)

`benchmarks/other-paths.py --capacity 700000`, with about 10 s per row and 20 s for HTTP. Rows with two figures ran twice.
Except for HTTP, each path ran beside peak writes, whose p99.9 alone was 53 and 2.2 ms. The first run had 166 s of CPU steal time,
and the second 0.7 s.

| path | result | writes' p99.9 ms |
| --- | --- | --- |
| 25,000 linearizable reads/s | p99 4.4 ms | 13 |
| the same on a second machine, where the writes alone had 3.9 ms | p99 1.3 ms | 6.4 |
| 1,000,000 linearizable reads/s | p99 3.6 ms | 5.4 |
| 1,000,000 Resolves/s of recent requests | p99 2.9 ms | 7.3 |
| 500 Resolves/s of old requests | p99 6.4, 7.4 ms | 5.8, 4.1 |
| 10 subscribers tailing every shard | p99 lag 6.5, 6.4 ms | 6.7, 2.7 |
| replay of 710-870 MB | 433, 463 MB/s in a new JVM, then 796-894 | 19, 7.2 |
| a replica 2.1 GB behind | a voter after 8.1 s, its start included | 13 |
| the peak workload over HTTP | p50 1.3, 1.2 ms; p99 2.3, 2.0 ms | 4.3, 3.1 |

Offered 1,400,000 transfers/s for 8 s, between the capacity runs, the cluster committed 629,000/s, and 341,000 in its worst second.
It had no election, but 90 leader transfers. Back at the peak rate, the backlog cleared in 3 s, and p99 was 3.8 ms in the next second.
The second machine committed 1,270,000/s with 18 leader transfers, and had a p99 of 3.4 ms in the second after its backlog.

`cluster up` took 2.1 s, and `status` 0.34-0.42 s.

## Sizing runs

[scale.md](scale.md) and [separate-machines.md](separate-machines.md) have their commits.

| setup | hardware | method |
| --- | --- | --- |
| separate machines | virtual, 4 cores each, a 2.5 ms round trip; their speed varied by up to a factor of two | `fencelog bench --servers` on other machines; processor, disk and network use from `/proc` |
| one machine | virtual, 32 cores, 128 GiB, one disk; other work ran on up to 8 cores | `cluster up` and `bench`, which for five nodes shared the other 24 cores |

### Cores, disk and network

On separate machines, with releases that delivered no credits:

| per node | 5 nodes, 25,000/s | 5 nodes, 500,000/s | 15 nodes, 2,750,000/s |
| --- | --- | --- | --- |
| accounts | 12 million | 1 million | 1 million |
| cores of the event loop | 0.4 | 0.5 to 0.7 | 0.4 to 0.7 |
| busy cores of the machine, virtual network included | 1.4 to 1.7 | 1.7 to 2.2 | 2.5 to 3.1 |
| heap | 1200 MiB | 1200 MiB | 1 GiB |
| disk writes | 13 to 18 MB/s | about 170 MB/s, calculated | 230 to 320 MB/s |
| disk per day without retention, calculated | 400 GB | 6.5 TB | 14 TB |
| network input; output is about the same | 6.7 MB/s | 74 MB/s | 140 MB/s, calculated |
| median commit latency | 7 to 10 ms | 17 ms | 55 ms |

For 25,000 transfers a second, give each node 4 cores and 4 GiB. The process takes 0.6 to 0.8 cores, and 1.4 GiB
with the default heap of 1200 MiB. An idle node, measured on one machine, takes 4.9 to 5.3% of a core.

### Latency on five separate machines

At 25,000/s for 45 minutes, with 64 MiB of retention per shard, commits took 7.7 ms at p50, 25 ms at p99 and 48 ms at p99.9, and credits took 46 ms at p99.
The only elections followed the loss of one machine in the 38th minute. The longest wait was 307 ms.
A commit needs two round trips, and one takes about 13 ms at p99.9 on this network.

Credits cost more with many shards, because each pair of shards batches its own. With 400 shards, one run had a p50 of 31 ms and a p99.9 of 157 ms.
Five such nodes overload one machine with 8 cores, where p50 was 170 to 530 ms and the live heap 700 MiB.

The first five rows below are from three runs with 1,000 clients that send to random nodes; a healthy second then has a longest wait of about 120 ms.
The others are from earlier releases, with 64 clients.

| event at 25,000/s | longest wait |
| --- | --- |
| a node is killed | 160 to 440 ms |
| it returns | 160 to 380 ms |
| a node is paused, and continues | 210 to 380 ms |
| a node's packets are delayed by 60 ms | 390 to 680 ms; after 1 s, p99 is under twice the healthy one |
| all machines lose power, and their nodes start 1 s later | 8.8 to 9.2 s |
| a node is cut off in one or both directions | 190 to 280 ms |
| two machines lose power | 300 ms |
| one of three zones, 10 ms apart, is cut off | 335 to 410 ms |
| growth from 5 to 15 nodes, which took 77 s | 210 ms |

### Ten times the work

At 25,000/s, on 24 cores of one machine whose other 8 cores had other work:

| five nodes with | p99.9, ms | live heap, MiB | snapshot of one shard, median ms | restart, s |
| --- | --- | --- | --- | --- |
| 12 million accounts, 64 clients and 0.6 GB of log | 4.8 to 7.6 | 515 | 12 to 16 | 1.9 to 2.4 |
| 120 million accounts | 13 and 31; 6.9 without the other work | 2,880 | 112 to 116 | 6.1 to 9.1 |
| 10,000 clients | 4.5 | 537 | 16 | 2.5 to 3.8, under load |
| 4 million closed sessions | 4.6 and 16 | 634 | 24 to 48 | 3.4 to 4.0 |
| 6.5 GB of log | 4.8 and 23 | 521 | 16 | 2.1 to 2.5 |

- Each p99.9 is one run of 15 to 40 s after its warm-up. The live heap is the total of `jcmd PID GC.class_histogram`.
- A restart is SIGKILL of all nodes, then `cluster up`, from the launch of the processes to the last election in their logs. The page cache was dropped, except under load.
- The workload keys `accounts` and `clients` set those sizes; 120 million accounts need `cluster up --heap 8192`.
  `benchmarks/sessions/FillState.java` with 100,000 clients creates the sessions, and `bench --rate 450000` the log.

| `cluster up --nodes 200` at 25,000/s | |
| --- | --- |
| heap per node | 69 MiB |
| memory in all, shared pages counted once | 22 GiB |
| sum of the resident sizes | 30 GiB |
| cores in all | 20 of 32 |
| commit latency, p50 and p99.9 | 30 and 110 ms, in one run on an otherwise idle machine |
| the same while other work takes about 7 cores | 32 and 116 ms |

## Failover, surge and high load (1e01aa45)

[These runs](redesign-measurements.md) have 1 million accounts and a 10 s warm-up. `surge` was timed for 20 s, and the capacity rows for 10 s, so they establish no sustained capacity.
A star marks a run in which the host withheld 40 to 111 s of processor time. The other runs lost 14 s at most.

| workload | measure, ms | 1e01aa45 | 0.4.0 | the model |
| --- | --- | --- | --- | --- |
| `kill`: 1,000 clients send the peak rate to random nodes, and a leading node is killed for 3 s | longest wait at the kill | 136, 77, 130 | 142, 116, 164 | |
| | longest wait after the restart | 60, 72, 59 | 66, 60, 83 | |
| `surge`: 400 clients step from 25,000 to 150,000 transfers/s | p50 | 13\*, 5.6\*, 3.0 | 7.4, no result, 4.9 | 0.94, 1.7\*, 0.85 |
| | p99 | 49\*, 54\*, 12 | 74, no result, 54 | 2.6, 6.7\*, 1.3 |
| | p99.9 | 61\*, 66\*, 33 | 122, no result, 112 | 4.2, 9.6\*, 3.0 |
| `capacity-keys`: 64 clients commit 150,000 transfers/s with random keys | p50 | 3.0, 10\*, 9.3\* | 3.9, 3.8, no result | 0.88, one run without keys |
| | p99 | 11, 32\*, 29\* | 8.3, 8.5, no result | 1.2 |
| `capacity`: 64 clients commit 400,000 transfers/s, without keys | p50 | 8.6, 8.8, 6.3 | no result, 8.7, 9.0 | |
| | p99 | 30, 33, 26 | no result, 40, 41 | |

**`surge` misses its goal of 10 ms at p99.9, and no run at 400,000/s kept p99 under 20 ms.** The runs without a result were ended by the measurement's timeout.

```sh
benchmarks/targets.py kill -s new=. --short
benchmarks/targets.py surge -s new=. -s model --short --override '{"durationSeconds":30}'
benchmarks/targets.py capacity-keys -s new=. --short --rate 150000
benchmarks/targets.py capacity -s new=. --short --rate 400000
```

## Eight cores

**These figures are of 1e01aa45 and 0.4.0.** Since 0.5.0, nodes [use only C1](../docs/sizing.md#many-nodes-on-one-machine) on 8 cores, so they [restart sooner](bugs/restart-stall-on-eight-cores.md#results) than below, and commit more slowly.

Five nodes and the generator share 8 cores. `benchmarks/targets.py ROW` runs a row. Three figures are runs that alternated between the releases.
A single figure is one later run, of `c717e322`, on another machine and beside a sampler of processor time.
In 1e01aa45, a stall after a restart counts from the start of the processes, and in 0.4.0 from a later moment, which favors 0.4.0.
Stalls over 5 s break a promise, and those in cells with three figures are lower bounds. No run gave a wrong answer.

| row | measure | 1e01aa45 | 0.4.0 |
| --- | --- | --- | --- |
| `8-cores` | p99 at peak, ms; the model has 3.7, 3.5, 5.2 | 9.1, 17, 24 | 49, 39, 66 |
| `4-cores` | the same on 4 cores; the model has 3.1, 6.2, 4.9 | 116, 24,707, 618 | 282, 616, 402 |
| `400-shards` | p50 at peak, ms | 319, 28, 56 | 881, 124, 204 |
| `keys-overload` | longest stall, s | 0.4, 0.3, 0.6 | 5.5, 5.1, 3.9 |
| `flood400` | longest stall, s | 1.3, 1.0, 2.2 | 5.1, 8.7, 4.9 |
| `keys-restart` | longest stall, s | 6.4 | 4.6, 5.1, 10.7 |
| `sessions-restart` | longest stall, s | 10.4 | 13.6, 14.4, 12.5 |
| `power-loss` | longest stall, s | 4.98 | 5.3, 5.05, 5.2 |
| `chaos:wiped-disk` | longest stall, s | 4.9 | 4.99, 7.3, 4.7 |
| `chaos:old-disk` | longest stall, s | 7.3 | 4.99, 4.5, 5.1 |
| `chaos:trimmed-verdicts` | longest stall, s | 4.6 | 5.4, 5.2, 6.2 |
| `chaos:random`, each run with another seed | longest stall, s | 1.2, 20.3, 7.6 | 5.03, 5.2, 8.7 |
| `chaos random --seed 9102` | longest stall, s; 0.4.0 ran on another machine | 9.7 | 6.7 |
| `chaos:lock-stall` | longest wait, s | 1.7 | 1.5, 1.2, 1.7 |

## Against peers (0.3.0)

**This comparison is of 0.3.0, which delivered no credits.** It ran
25,000 transfers/s from 4 clients, for 25 s after a 20 s warm-up. fencelog and Aeron alternated three times; the others ran once.
[The peers](../benchmarks/peers/README.md) run on Java 25, and have no sessions, snapshots or overdraft check.

| | p50 ms | p99 ms | p99.9 ms | maximum ms | server cores |
| --- | --- | --- | --- | --- | --- |
| fencelog | 1.14, 0.98, 1.00 | 2.3, 1.8, 1.9 | 4.3, 2.9, 4.9 | 12, 7.2, 9.0 | 5.8, 5.4, 5.5 |
| Aeron Cluster, one log | 1.21, 1.23, 1.25 | 2.1, 2.1, 2.6 | 3.9, 4.4, 4.7 | 7.9, 9.9, 8.1 | 17.8, 17.8, 17.8 |
| SOFAJRaft | 6.4 | 25 | 43 | 56 | 14.7 |
| Apache Ratis | 21 | 35 | 42 | 66 | 10.8 |
| Apache Kafka | 28 | 49 | 55 | 70 | 4.3 |

![Commit latency of fencelog and four peers](latency-0.3.0.svg)

fencelog 0.3.0 has the lowest median. **Aeron Cluster has the lower p99.9 and maximum in two rounds of three, and Kafka uses less CPU.**
Aeron sets no affinity, which gave it no clear gain.

With five writers, this disk flushes in 0.28 ms at p50 and 0.65 ms at p99.9. A commit takes one and a half flushes and four
network hops, so the hardware allows a median of about 0.7 ms. `benchmarks/disk-roofline.sh` measures another disk.

```sh
benchmarks/compare.py --peer-java-home JDK_25    # writes the table and the plot to benchmarks/target
```
