# Restarts under load stalled writes for over 5 s on 8 cores

Models found this with five nodes and the load generator on 8 cores; [restart-cost.md](../restart-cost.md) has the earlier attempts.
Confirmed results [made it worse](../cost-of-correctness-fixes.md#restarts-on-8-cores). **`sessions-restart` still fails, and `chaos random` sometimes does.**

## Causes and changes

These trials ran on a busy host, where the cores were about half as fast as usual.

| Cause | Change | Effect | Test, which fails without it |
| --- | --- | --- | --- |
| A reply needs the apply of a majority. Followers applied their stored tails of 20 MB in turns, so all shards finished last. The budget of appends had not shrunk | The first live nodes of a placement that complete a majority apply that shard first | From the last election to the last confirmation, without clients: 0.8 and 0.7 s after 1.7 and 1.7 | `FollowerApplyScenarioTest` |
| Under overload, the spacing of snapshots let the log reach 60 MB, at a replay limit of 21 MB | Above the limit, a successful snapshot is followed by the next at once | Most nodes had 21 to 27 MB. `sessions-restart` stalled for 10.1 s after 11.8, in one run each | `StartupScenarioTest` |
| Profiling and C2 compete with cold code | A local cluster with fewer than two processors per node uses only C1 | That stall fell from 10.1 to 6.9 s | `JvmOptionsTest`, which had required C2 |

Two variants were not kept. Preferring every follower with an open query gained less: 1.0 and 1.6 s instead of 1.7.
Slowing appends above the replay limit, as [bounded-replay.patch](../../experiments/bounded-replay.patch) does, gave 6.8 s instead of 6.9.

## Results

Three clusters ran side by side on an otherwise idle virtual machine, each on 8 of its 32 AMD EPYC cores. Cells have each run's longest stall in seconds. The checker found no other violation.
The columns did not alternate.

| row | C1 with the inlining and thresholds that had been tuned for C2 | With default inlining | With default thresholds too | Kept: the same without the options of C2 |
| --- | --- | --- | --- | --- |
| `keys-restart` | 4.4, 4.7, 4.7 | | | 4.6, 4.1, 4.7 |
| `sessions-restart` | **5.8, 5.3, 5.5** | **6.4, 5.3, 5.5** | **6.3**, 4.5, **5.4** | **6.1**, 4.8, **5.1** |
| `production-power-loss` | 4.1, 3.6, 4.0 | | | 3.3, 3.9, 2.9 |
| `chaos random --seed 9102` | 4.9, **5.1**, 4.7 | **5.5, 5.2, 5.6** | 4.97, 4.5, **5.5** | 4.4, 4.1, 4.6 |
| `chaos old-disk` | 3.2, 3.6, 3.4 | | | 2.9, 3.1, 3.1 |
| `chaos trimmed-verdicts` | 4.0, 4.1, 3.7 | | | 3.9, 3.4, 3.4 |
| `chaos wiped-disk` | | 3.6, 4.4, 4.3 | | 2.7, 2.8, 2.5 |
| `chaos random --seed 9107` | | | | 3.3, 2.8, 3.6 |
| `chaos random --seed 9111` | | | | 4.7, 4.7, 4.3 |
| `chaos random --seed 273157385` | | | | 4.5, **5.04**, 4.2 |

The last two columns differ only in options that should have no effect, so seed 9102 has no margin. On the busy host, the first column's build stalled for 7.9 s with that seed, and for 3.8 s in `old-disk`.
There it and the kept build each passed one run of `compaction-race`, whose replica fetched 3.1 and 3.3 GB in 45 and 41 s, on a disk with about 75 GB free.

## Cost

At peak on 8 cores, p50 is 16, 20 and 18 ms, against 4.4, 6.1 and 5.4 with `FENCELOG_NODE_JAVA_OPTS=-XX:TieredStopAtLevel=4`. p99 is 34, 1,013 and 55 ms, against 15, 1,437 and 43.
Nodes that `fencelog server` starts keep C2. The effect of the additional snapshots on capacity was not measured.

## What remains

- In `sessions-restart`, `bench` takes 2 to 4.6 of the 8 cores during the restart, 44% of that in its collector.
- A follower that the overload had left behind loaded 78 MB of log instead of 20 to 25, and was still elected for 8 shards.
- `old-disk` still drains slowly: it averaged 11,300, 9,400 and 15,700 commits a second in the first column, and 17,100, 11,100 and 9,400 in the last. That is not traced.

## During the work on 0.6.0

Alone on 8 processors of a busy machine, one run each stalled for 3.1 s in `keys-restart` and 4.0 s in `sessions-restart`.
Later code then ran three times beside three other clusters, each on 8 of 32 cores, while the host withheld 1,302, 575 and 295 processor seconds in 150 s.
**`sessions-restart` failed each time**, with stalls of at least 11.6, 6.6 and 5.6 s, and the one finished run of `keys-restart` with at least 5.8 s. The runs of `chaos random` did not finish in time.
The code and the conditions both differ, so these runs cannot tell a regression from the host.

`keys-restart` then ran alone on 8 cores of an idle 32-core virtual machine, three times alternately on two builds: `benchmarks/targets.py keys-restart -s NAME=DIRECTORY --rounds 1`.
No run had a violation, and the host withheld under 0.5 s in each.

| | f6c8633e, before I/O threads and keyed batches | 554e6ec7 |
| --- | --- | --- |
| longest stall, s | 3.5, 3.5, 3.0 | 4.5, 3.4, 3.8 |
| longest wait of a transfer, with the 6 s outage and the backlog, s | 18.0, 19.1, 16.0 | 18.5, 14.0, 14.3 |
| commits per second, of 80,000 offered | 41,005, 35,493, 47,051 | 42,916, 54,346, 56,448 |

**Every stall was under 5 s.** The median rose by 0.3 s, and two of the three runs exceed the earlier build's range, so a small regression is possible; three runs do not establish it.
**`sessions-restart` and `chaos random` were not repeated**, so their results above are still unexplained.

[Later changes](../restart-budget.md) bounded the replay and halved the time of C1. All four workloads [still exceeded 5 s](../restart-budget.md#results).
