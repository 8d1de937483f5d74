# Catch-up and restarts on eight cores

Three scenarios **still fail** at full size when five nodes, the proxy and the load share 8 cores and 24 GB of disk. Each figure is one run
on one of three virtual machines, whose speed varied. The baseline is the tree shortly before `3662be65`.

## compaction-race

| Version | Writing the backlog, s | From the replica's return | Peak disk use |
| --- | --- | --- | --- |
| 0.3.0 | 54 | caught up after 59.6 s | 21,596 MiB |
| Baseline | 100 | the disk filled | full |
| `3662be65`: slow fsyncs leave catch-up 60% of its rate, and whole fetches | 117 | the disk filled after 94 s | full |
| The same, with the restart changes below | 125 | the other shards took 70 s; 84,198 records were missing on the full disk | full |
| `3967a021`: exports also bypass the queue of scans | 85 | the other shards took 41 s; 359 records were missing on the full disk, after 89 s | full |

**Wrong guess:** that `DiskPacer` was the cause. Its floor of 30 MiB/s was too low by calculation, but a higher one showed no gain.

The large shard hardly advances while the other 39 have gaps, in 0.3.0 too. Those gaps grow while the backlog is written, which now takes about twice
as long, perhaps because of [fair sharing](share-by-cost.md). In four of five stack samples, a donor's reader was reading referenced entries from WAL files.

## trimmed-verdicts

| Version | Longest stall, s |
| --- | --- |
| 0.3.0 | 7.8 |
| Baseline without the class archive | 6.5; under a profiler 6.2 and 6.0 |
| Baseline with it, as in the following rows | 5.8 |
| `C1InlineStackLimit=10`, with a profiler on the load generator; not kept | 7.0 |
| The two changes below, and followers apply 16 entries per iteration; that limit was not kept | 6.7; under a profiler 5.9 |
| `3967a021` | 5.1 |

| CPU seconds of five nodes' loader threads | Before | After | Change |
| --- | --- | --- | --- |
| Replay | 10.0 | 5.8 | The replay limit shrinks below six loader threads |
| `LongTable.restore` | 5.5 | 4.8 | A counting sort replaces probing |
| All | 18.6 | 13.4 | |

The gain in the stall is within the spread of the runs. Elections follow the last load by about 0.9 s, and the last shard's first write by at least 1 s more.
The stored tail is still applied on the event loop, and verifying uncached snapshots takes 2 CPU seconds.

## wiped-disk

It stalled for 8.8 s on `3662be65`, and for 9.4 and 7.4 s on `3967a021`; `1cbd407` had passed. In the 9.4 s run, the first elections came 1.9 s after
the majority returned, and 22 shards then waited behind a backlog of 290,000 transfers while the wiped node caught up. The cause is not established.
A control run without both commits stalled for 5.9 s, so they were kept. On `4f2fb3d`, `wiped-disk` stalled for 5.7 s, `old-disk` for 8.0 s and
`trimmed-verdicts` for 7.6 s.
