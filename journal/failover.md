# The longest wait when a node fails

**Problem.** Under the fleet workload, 0.4.0 made a transfer wait about 300 ms when a node was killed, and 200 when one was paused. The goals were 50 and 100.
All figures are single runs on 32 cores, in ms.

## The trace

Two runs of 2fab05c, with 12 and 1 million accounts, each killed a node, paused a second one 19 s later, and killed a third. I aligned the process's state in `/proc`, the
nodes' logs and the history.

| After the signal | First kill | Pause | Second kill |
| --- | --- | --- | --- |
| The first peer gives up the leader | 33, 42 | 62, 62 | 35, 58 |
| The last shard has a leader | 70, 110 | 103, 82 | 49, 85 |
| The longest append | 177, 182 | 129, 105 | 72, 120 |
| The longest transfer | 327, 286 | 129, 106 | 72, 159 |
| The longest transfer during the node's return | 96, 66 | 40, 34 | |

I expected the election to dominate, but it takes 14 to 27 in a process that has run one before. **The first failure is the expensive one.** After it, even the shards that kept
their leaders committed almost nothing for 20 ms, and too little for 100 more. Where the longest transfer exceeds the longest append, its client has probably
restarted, and waited for several calls in a row.

**Wrong guess: class loading.** The class archive covers a failover, and a node loaded five or six classes. But a profile at 1,000 transfers/s showed the compiler threads' time
quadruple, and a fifth of the loops' time in interpreted or C1 code: C2 leaves out every branch that it has not seen taken, and a failure takes many at once.

## Options

| Option, at 4be603b plus the last row | Longest wait after the first kill | Cost |
| --- | --- | --- |
| None | 181; 226 under a profiler | |
| `-XX:-C1ProfileBranches`, in nodes and client | 122 | not measured |
| `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`, in nodes and client | 76 | p50 1.05 against 1.05 at 25,000/s, 3.6 against 2.5 at 150,000/s, 31 against 30 at 500,000/s |
| The same in the nodes only, on a later build | 116 | |
| A timeout of 30 instead of 60 under traffic | not run; it would gain 30 at a pause and 3 to 28 at a kill | [4 elections](health.md#the-learned-timeouts-stay) instead of none on a simulated noisy machine |
| A replica that refuses a candidate for its shorter log campaigns at once | simulated: a leader within 15 instead of after 30, when the successor lacks the last entry | none seen |

The last one is kept. The trap limits are a switch in `server-jvm.options`, and off: they cost every transfer processor time to shorten one failure per process, and the client's
share of the gain depends on the application's JVM. An [earlier trial](slow-nodes.md#what-remains) had shown no gain from them.
The timeout stays at 60, because one false election delays more than the 0.1% of a minute's transfers that decide the p99.9.

**A kill cannot reach 50 by these means.** The sockets of a killed process close after 33 to 58, and a warm election and the resent call add 30 or more.

## Result

The same two runs at 46ce581, which also has bundles and the new client:

| | First kill | Its return | Pause | Its end | Second kill |
| --- | --- | --- | --- | --- | --- |
| The longest transfer | 155, 287 | 122, 118 | 101, 99 | 27, 20 | 82, 113 |

A pause is at its goal, and a kill misses it. The return got worse. Its longest wait comes 7 s after the restart, about when the warm-up ends and the cold process gets
its first leader and a fifth of all calls at once. That second had 88 and 66 before. I have not traced the difference.

## On eight cores

In one run of `fleet-kill` the machine was saturated: p50 was 76, and the longest transfer took over 1,500 both before and after the kill. So that row measures the backlog there.
The four survivors saw the closed connection within 25 of each other, and each needed 19 to 28 to give up its eight shards. Five shards had a leader after about 150,
two after 230, and one after 290, all without a split vote.
