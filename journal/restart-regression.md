# The restart that took 6 s

## Problem

`sessions-restart` [stalled for 5.3 to 6.7 s](restart-budget.md#against-050), and for 4.5 to 4.9 s in 0.5.0. The suspects were the changes of that entry.

## The client refused every append

Added log lines gave the time at which each shard's leader began to serve, received its first Resolve and its first Append, and answered them. In one run on 8 processors of a busy machine,
leaders served after 3.9 to 5.5 s, but 34 of 40 got their first Append only after 5.2 to 5.8 s. A shard that had answered a Resolve after 4.3 s waited as long as the others.

[The limit of an overloaded shard](client-overload.md) falls to 64 pending appends during a stall. About 3,400 were pending from before the kill. Their deadline of 10 s passed within 4 s of the restart, so they could only be resolved.
Until nearly all had a verdict or were reported as unknown, 12 s after their start and so 6 s after the restart, the client refused both new appends and the resends after a never verdict.

Appends that are too old to be sent now leave the count. A stalled shard therefore always holds some that it can send.

| Rejected | Reason |
| --- | --- |
| A never verdict admits one append | Under a lasting overload, expiries would no longer shrink the backlog |
| Count the records that a session has fenced | A session extends its fence only when it gets its turn, and keyed appends have none |

In the next two runs, every shard got its first Append within 0.2 s of its leader's start. Those had other changes too, and the machine's load varied, so their stalls of 4.2 and 4.7 s are not this change's gain alone.

## Followers fell behind

Without apply threads, a follower that no reply waited for got 5 ms of each loop iteration. Under the overload, iterations took 50 to 200 ms. Each of three traced nodes had 17 to 25 MB unapplied at the kill, and loaded a tail of 34 to 45 MB.
Those followers now get half as long as they waited, up to 50 ms, unless a shard's first write waits for another replica. The five nodes then had at most 2 MB unapplied, and tails of 10 to 30 MB in five runs.
The work is no longer deferred, so it must cost some throughput during a short overload. The table below shows none beyond the spread. A loop with iterations under 10 ms behaves as before, and the rules for snapshots are unchanged.

## Variants of the nodes

Four clusters ran side by side on an otherwise idle virtual machine, each on 8 of its 32 AMD EPYC cores, with the load ending at second 23. Each variant ran four times in shuffled order, **before the client's fix**.
That held most stalls near 6 s, so the table has the time at which the last leader began to serve. [restart-variants.patch](../experiments/restart-variants.patch) has the switches. In this layout, 0.5.0 stalled for 6.5, 6.2, 5.7 and 4.9 s.

| Variant | Last leader serves, s | Mean | Thousands of commits/s before the kill |
| --- | --- | --- | --- |
| As before | 5.1, 5.3, 7.2, 5.2 | 5.7 | 84, 81, 101, 104 |
| **C1's default thresholds** instead of 1,500 calls | 4.9, 5.1, 4.9, 5.9 | 5.2 | 85, 111, 111, 98 |
| A: **the followers' larger slice**, also during a restart | 5.2, 5.9, 5.1, 5.8 | 5.5 | 96, 96, 90, 87 |
| A, the first snapshot after 3 s, and a threshold of 500 | 6.1, 4.9, 4.7, 6.3 | 5.5 | 68, 83, 93, 88 |
| B: A, and the loader applies the committed tails | 5.4, 4.8, 6.3, 4.9 | 5.4 | 86, 72, 98, 107 |
| C: B, and the first snapshot after 3 s | 5.1, 5.6, 5.1, 5.2 | 5.3 | 68, 108, 88, 98 |
| C with the default thresholds | 4.3, 5.3, 5.2, 5.3 | 5.0 | 88, 99, 82, 139 |
| D: C with a threshold of 500 | 4.9, 5.0, 5.7, 5.7 | 5.3 | 51, 91, 97, 100 |
| D, and budgets that start at 16 KB | 5.7, 4.2, 4.1, 5.3 | 4.8 | 82, 91, 108, 102 |
| D with the serial collector and 48 MB for new objects | 5.4, 4.8, 4.0, 4.3 | 4.6 | 75, 100, 117, 102 |
| D without huge pages | 7.1, 5.2, 5.6, 5.4 | 5.8 | 66, 109, 91, 129 |

**No two ranges are disjoint.** The default thresholds were restored because they had the lower mean in both pairs, and are those of 0.5.0. They take 6.4 instead of 3.5 processor seconds of C1 in the first 4 s, on threads that no election waits for.
**Wrong guess** in [the earlier entry](restart-budget.md): that every processor second counts alike. With the higher thresholds, half of the loops' samples were in interpreted methods.

| Not kept | Reason |
| --- | --- |
| [Tails in the loader](../experiments/tails-in-the-loader.patch) | It ended the load about 0.5 s later for a gain of about 0.15 s. Many simulator tests fail with it, most because their checker takes a lent state for unchanged; the others were not examined |
| A later first snapshot | No gain |
| A slow start of the budgets | Promising, but it limits every start, and four runs do not establish the gain |
| The serial collector | Promising too. Its pauses with a heap of 1,200 MiB were not measured, and it would help only local clusters |

## Results

**The regression of the overloads is gone, but one run of twelve still exceeded 5 s, and the goal of 2.5 s is missed.** 4085a06d has the client's fix, the followers' slice and the default thresholds.
It ran at full size on processors 0-7 and 16-23 of an otherwise idle virtual machine with 32 AMD EPYC cores, two clusters at a time. The host withheld under 0.4 s per run, and the checker found no other violation.
The earlier builds ran in the same layout, but on another machine, and did not alternate with this one. The client's fix was not timed alone.

| Workload | Longest stall of each run, s | 3ae2f8cb | 0.5.0 |
| --- | --- | --- | --- |
| `sessions-restart` | 4.06, 4.15, 4.30 | **6.21, 6.70, 5.30** | 4.48, 4.86, 4.89 |
| `keys-restart` | 3.60, 3.39, 4.39 | 4.83, **5.48**, 4.71 | 3.92, 4.78, 4.52 |
| `chaos random --seed 9102` | 4.67, 4.59, 4.81 | | |
| `chaos random --seed 273157385` | 4.24, **5.40**, 4.15 | | |

The failed run's logs were not kept, so it is not traced. With f97b9a7c and three clusters side by side, [five of six runs of these seeds had failed](restart-budget.md#results).
Latency at a steady load was not measured again.

| Phase of `sessions-restart`, in three runs | Last node or shard, s |
| --- | --- |
| The WAL is read | 1.2 to 1.4 |
| Snapshots and replay | 1.8 to 2.2 |
| Election | 2.8 to 3.1 |
| First commit | 4.1 to 4.3 |

In the first 4 s, the event loops took 6.6 to 7.5 processor seconds, C1 6.9 to 7.3, the loaders 1.6 to 2.5, and `bench` 6 to 7.

## What stands in the way

- **Cold code.** The profile of the loops is flat, and each step from the election to the first reply takes 0.2 to 0.4 s.
- **Lagging voters.** In one traced run of seed 9102, two nodes each copied and applied about 55 MB for 2 s, while a third was wiped. Both copy all shards at once, although each shard needs only one of them.
- **Page faults.** A node allocates about 500 MB in its first 6 s, nearly all in untouched memory. Allocating arrays in interpreted code took 1.7 processor seconds in five nodes.

`large-restart` and the longest wait of `fleet-kill` were not examined.
