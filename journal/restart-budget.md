# The processor budget of a restart

## Problem

A restart of five nodes on 8 cores still [exceeded 5 s](bugs/restart-stall-on-eight-cores.md). On cd3b9e24, alone on 8 cores of an otherwise idle virtual machine, `sessions-restart` had its last election
after 5.5 and 5.3 s, and `keys-restart` failed too. The 8 cores were about 85% busy throughout, so each processor second that is saved anywhere shortens the stall by about 0.14 s.

| Phase of `sessions-restart`, in the second of those runs | First node or shard, s | Last, s |
| --- | --- | --- |
| The JVM has bound its ports | 0.7 | 0.9 |
| The WAL is read | 1.7 | 2.0 |
| Snapshots and replay | 2.8 | 3.3 |
| Recovery from peers | 3.6 | 6.2 |
| Election | 4.1 | 5.3 |

| Threads | Processor seconds in the first 5 s | What they do |
| --- | --- | --- |
| `bench` | 10.1 | creates and refuses 300,000 transfers a second, and collects their garbage |
| C1 | 8.5 | |
| Event loops | 6.7 | a third applies the WAL's tail; the rest is cold code, in a flat profile |
| `main`, the WAL's scan, HTTP | 4.8 | a class archive already holds 5,914 of a node's 6,172 classes |
| Loaders | 3.5 | two thirds replay |
| Status, writers and logging | 2.6 | |

Nodes with under three processors have no I/O thread and do not poll, and these workloads have no TLS. No reconnect back-off or timeout showed in the logs.

## Method

A script killed all nodes of one cluster every 12 s under the load of `sessions-restart`, and started them 1.5 s later with the next variant. Added log lines gave each shard's first commit, and each node's bytes to replay.
It ran on 8 processors of a busy machine, whose speed varied twofold. After several kills, `bench` itself takes up to 4 cores to resend refused transfers, so later restarts overstate the stall.

## Changes

| Finding | Change | Effect by itself |
| --- | --- | --- |
| C1 compiles a method after 200 calls, when interpreting it has cost a fifth as much | 1,500 calls, on scarce processors only | In alternating restarts, C1 took 4.1 and 4.4 s after 7.3 and 9.4, and the loops up to 0.8 s more |
| The replay limit was 21 MB, but nodes had 46 to 99 MB to apply at the first kill, and up to 128 later. Snapshots ran one at a time, and each waits for three fsyncs and as many loop iterations, of 50 to 100 ms under overload | Above the limit, snapshots of up to 6 MiB in all start together | With the next row, 17 to 34 MB in nine restarts. Their cost in capacity under overload was not measured |
| Followers that no reply waited for fell up to 120 MB behind. After the restart, one of them could be the preferred follower, and then the substitutes applied all shards in turns | Awaited followers apply the shortest backlog of an earlier term first; a substitute's counts threefold | Not timed alone. The first version ranked every backlog, so a flood of new entries starved an old tail, which `BacklogScenarioTest` found |
| Snapshots and status ran on cold code during the elections, for 0.7 s | No snapshot in the first second. A status waits 50 times as long as the last one took | Not timed alone |
| Restoring a table's page made five passes, and C1 repeats the collector's barrier at each load of a field | One pass over the entries, with local arrays | 12 million accounts take 0.28 to 0.32 s of user time after 0.35 to 0.46. No change with C2 |

With the first four, the last shard's first commit came after 3.5 to 4.2 s in eight of nine restarts, and after 5.3 s in one. Before, three restarts took 3.4, 4.0 and 5.3 s, so these runs show less work, and no proven gain in time.

## What did not help

Each node of a restart had another variant, in rotation over eleven restarts. Cells are a node's share of all five nodes' processor time, in percent.

| Variant | C1 | Loop | Loaders | All threads |
| --- | --- | --- | --- | --- |
| **A threshold of 1,500** | 4.0 | 8.1 | 2.4 | 19.9 |
| 600 | 5.8 | 7.8 | 2.0 | 20.7 |
| 5,000 | 2.5 | 8.3 | 3.4 | 19.8 |
| 1,500 with less inlining | 3.4 | 8.6 | 2.7 | 19.8 |
| 1,500 with the serial collector | 4.0 | 7.9 | 2.4 | 19.8 |

**Wrong guess: that the data was the cost.** With a quarter of the replay, the nodes still take 19 to 23 processor seconds, of which apply is about 3.

**Loading shard by shard was not built.** A reply needs three of five replicas, so it could defer two fifths of 2.4 processor seconds, or 0.13 s. It would let a replica vote and donate while its store is ahead of its state.

## Results

**The limit of 5 s is still exceeded, and the goal of 2.5 s is missed.** Three clusters of f97b9a7c ran side by side on an otherwise idle virtual machine, each on 8 of its 32 cores. The host withheld 6 processor seconds in 486 s.
The checker found no violation but these stalls. A failed row's output was cut after its first violations, so its figures are lower bounds.

| Row | Longest stall of each run, s |
| --- | --- |
| `sessions-restart` | at least **5.7, 5.01, 5.2** |
| `keys-restart` | 4.7, at least **5.02, 5.1** |
| `chaos random --seed 9102` | **5.5, 5.9, 5.3** |
| `chaos random --seed 273157385` | 4.6, **6.2, 5.5** |
| `restart`, at 25,000/s with 12 million accounts | 3.6, in one run. The median shard's backlog lasted 5.1 s and the last one's 5.4, within the goal of twice the median |

These are worse than [the runs of 0.5.0](bugs/restart-stall-on-eight-cores.md#results) in the same layout, on another day.
Accounts have since gained a tag, which makes the snapshots of 12 million 143 MB instead of about 100.

## Against 0.5.0

**The longer stall is a regression.** b744f0d5 (0.5.0) and 3ae2f8cb alternated three times on an otherwise idle virtual machine with 32 AMD EPYC cores, each with its own `bench`.
In every run, `sessions-restart` had processors 0-7 and `keys-restart` 16-23, at the same time. The host withheld under 1 s per run. The only violations were the stalls in bold.
A wrapper around `targets.py` read `check.maxWriteStallMs` from failed runs too, so these are no lower bounds. The nodes start again at second 16.

| | `sessions-restart`, 0.5.0 | 3ae2f8cb | `keys-restart`, 0.5.0 | 3ae2f8cb |
| --- | --- | --- | --- | --- |
| Longest stall, s | 4.48, 4.86, 4.89 | **6.21, 6.70, 5.30** | 3.92, 4.78, 4.52 | 4.83, **5.48**, 4.71 |
| Commits in second 21, thousands | 49, 40, 38 | 5.8, 2.9, 8.2 | 17, 10, 11 | 5.7, 2.2, 11 |
| Processor seconds of `bench` in seconds 16 to 20 | 16, 17, 17 | 10, 10, 10 | 13, 14, 14 | 6.8, 7.1, 6.4 |
| The same of the nodes | 22, 22, 22 | 27, 27, 27 | 25, 24, 24 | 30, 30, 30 |
| Commits per second of the whole run, thousands | 39, 39, 41 | 52, 47, 49 | 22, 23, 23 | 36, 35, 37 |

`bench` is not the cause: it leaves the nodes more processor time than in 0.5.0. Both builds have their first commits in second 19 or 20, but those of 3ae2f8cb rise more slowly. The ranges of `keys-restart` overlap.

Two builds in between then ran `sessions-restart` side by side on those two sets of processors, three times, on another machine of the same kind. They did not alternate with the builds above.

| | f6c8633e, before I/O threads and keyed batches | cd3b9e24, before this entry's changes |
| --- | --- | --- |
| Longest stall, s | 4.04, 4.53, 4.62 | 4.28, **5.19**, 4.12 |
| Commits in second 21, thousands | 37, 38, 62 | 42, 17, 65 |

**That suggests a cause after cd3b9e24, possibly among this entry's changes.** It is no proof: the machine and the neighbouring cluster differed, and cd3b9e24 exceeded 5 s here and in the two runs at the top.
[A later entry](restart-regression.md) found the main cause in the client, and restored C1's default thresholds.

## Other rows at full size

Each is one run of 3ae2f8cb, alone on 32 cores. None had a violation. Their longest stalls were 0.19, 0.20, 0.26 and 3.5 s, and their longest waits 0.24, 0.24, 5.8 and 9.7 s.

| Row | Steal, s | Finding |
| --- | --- | --- |
| `kill-two` | 5.7 | p99 was 150 ms in the second of the kill, and 101 ms two seconds after the return |
| `busy-pause` | 17 | The median second's p99 was 24 ms before the pause, and 37 ms during it |
| `busy-kill` | 5.9 | Four nodes carried the 200,000/s with a p99 of 54 ms. **From 3 s after the fifth had returned, commits fell to 96,000 to 130,000/s for 6 s**, and p99 rose to 5.7 s. [A later run](bugs/returning-node-concentrates-leaders.md) traced that |
| `busy-restart` | 56 | The median shard's backlog lasted 10.3 s and the last one's 13.5 s, within the goal of twice the median |
| `large-restart` | | No result: the run was terminated at a timeout of 300 s, in an unknown phase |

## What stands in the way

- **Cold code.** Five JVMs take 19 to 23 processor seconds until the last first commit, and `bench` 5 to 10. That is 3 to 4 s on 8 cores, and the speed of such cores varied 1.6-fold between runs on an idle machine.
- **A chain of slow iterations.** With seed 9102, two nodes lack 5 to 7 s of log at the restart, and a third is wiped 3 s later. In one traced run, the loads ended after 2.2 to 2.8 s, and the first lagging voter of a shard had copied its log after 3.5 to 4.4 s.
  The election, the term fence, the Resolve and the resent append then took 0.2 to 0.4 s each, because each needs two or three iterations of cold, saturated loops.
- **Page faults.** Restoring 12 million accounts took 0.02 to 0.87 s of system time in a virtual machine.

The next steps are to alternate this code with cd3b9e24 and revert this entry's changes one at a time, to have the two lagging nodes copy different shards first, and to hold reads and deliveries back until a node's shards have committed once.
In one restart of about thirty, a node with 91 MB to apply stayed unrecovered for 4 s, and then raised the term of every shard. That is not traced.
