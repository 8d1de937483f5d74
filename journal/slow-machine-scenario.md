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

## The failure on 8 processors

On 8 processors of a machine that ran other clusters on the rest, c0cd6fc8 failed five of six runs: the worst shard's p99 was 385 to 3,129 ms, and up to 61% of its transfers were refused. The nodes and the generator used 6.2 of those processors.
In a traced run, the first handover came 11 s after the first stop, and ended the refusals at once. The peers' appends took 24 to 65 ms, and from 50 ms on a node counts as backlogged, which kept it from being a target for 3 s.
That rule now holds only if the peer's delay was over a third of the sender's. A simulated slow node beside such peers hands a shard over within 2.5 s on four of four seeds, against two before.
The scenario then passed in two of two runs on 8 processors, with a p99 of 336 and 455 ms and no refusal in the measured time. The old rule had passed the traced run on the same processors too, with 84,000 refusals in its warm-up against 35,000 and 25,000 now.

The scenario failed again on 62b2266b, on 8 processors of a busy machine: 3.9% of the busiest shard's transfers were refused. The slow node handed its seven other shards over after 2 s, but kept that one for 17 s, at half of its rate.
A shard with most of its node's load moves only if some node has led a quarter more *without a backlog*, and there every node's appends take over 50 ms. In a traced run, the proven rate was 4.4 MB/s while that node led 10 to 15.
Four fifths of a backlogged node's rate now count too, so such a shard leaves once its rate has fallen by over a third. A shard that no node can lead keeps its rate, and stays.

On c0cd6fc8, the trial script passed three times in each mode, on 18 processors. The median second's p99 was 71, 52 and 66 ms at 90,000 transfers/s, and 73, 93 and 78 with distant nodes, where no leader had moved at the end.
In the local mode, p99 peaked at 183, 792 and 873 ms, and was 60, 73 and 84 in the fourth second, against 37 to 88 in the four seconds before the fault. Later seconds still reached 329, 652 and 381, so twice the control's p99 is not held throughout.

On 59113b56, the script again passed three times in a row in each mode, on 18 processors beside another cluster. The figure was 49, 47 and 42 ms, and 54 in each run with distant nodes.

Open: to fail on any machine, the scenario should also confine the slow node to one processor, which needs the node's own thread affinity turned off.
