# The slow machine in `chaos`

A shard can starve for many seconds while it commits all the time. The history checker requires one commit in 5 s, so it finds nothing. The scenario `slow-machine` therefore limits the worst shard's p99 to 1 s, and counts
a refusal as an endless wait, since a client that refuses its excess would otherwise hide the backlog.

A trial script starved shards of 0.5.0 with 60,000 small transfers/s, and needed 18 idle processors. The budget that did not grow counts bytes, so the scenario sends 20,000 of 1 KiB instead.
`slowCpu` starts a process for each signal, which is too slow for a period of 10 ms, so the scenario writes to one shell.

Each figure is the worst shard's p99 in one run. "Busy" processors were shared with builds and tests.

| code | processors | variant | p99 ms |
| --- | --- | --- | --- |
| 0.5.0 | 11, busy | Zipf payers only | 1,036, and the backlog had drained before the end |
| 0.5.0 | 11, busy | 40% from one payer, which was kept | **8,356**, with no violation |
| 0.5.0 | 11, busy | the same, with stops of 0.1% of the time, as a control | 147 |
| 0.5.0 | 8, busy | as kept | **21,365**, with no violation |
| 0.5.0 | 32, idle | as kept | 214: **it passes** |
| de0d5a51, whose leaders follow the backlog | 32, idle | as kept | 55, 77 |
| d0f5a27e, which includes that | 8, busy | as kept | **1,991: it fails**, with no violation |

**So the scenario separates the releases only where processors are scarce.** The likely reason is that the budget of 0.5.0 stops growing only while its node's queue delay is high, and an idle machine works off a stop of 4 ms
at once. `benchmarks/targets.py chaos:slow-machine` runs it on 8 cores.

Open: the failure on 8 busy processors is not traced. For about 15 s after the first stop, the client refused up to 8,000 transfers/s, and p99 reached 9 s. The refusals then ended, but the median of all transfers
was 270 to 610 ms, so the machine may have been overloaded as a whole. It needs a run on 8 idle cores, and a control there.

Open: to fail on any machine, the scenario should also confine the slow node to one processor, which needs the node's own thread affinity turned off.
