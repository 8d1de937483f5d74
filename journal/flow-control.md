# Windows in place of refusals

## Problem

Under overload, 0.4.0 sent each transfer twice and stalled single shards for up to 14 s on 8 cores. A queue that was 250 ms behind refused
calls, and so did a leader with a disk backlog. One 512 KiB window served all shards of a connection, and small batches overtook full ones.
All of this was in `server`, so the simulator never ran it, and processor time was free there.

## Design

[Architecture](../docs/architecture.md#flow-control) describes the result. These were the steps, with the wrong guesses.

| Guess | What showed it wrong | Change |
| --- | --- | --- |
| A budget of 512 KiB plus 20 ms of throughput is enough | It treats a slow network as a queue. By calculation, `chaos paused-leader` could have had about 4,000 of its 50,000 uncommitted records | It grows by 10% per tick while half of it is used, and shrinks with the delay of the loop, apply, held calls and the WAL |
| A sender can learn its window from replies | The same scenario has no reply for 1.8 s | Senders with a half-full window get grants at ticks |
| Calls in a shard's slot can count toward the budget | A unit test: 40 busy slots kept a 1 MiB append out for good | They do not count |
| Bytes measure the work of an append | In the simulator, 512 KiB held 16,000 deposits. At 120 µs each, a new client had no commit for over 5 s after a restart | A record costs 64 bytes more. That alone brought the stall to 3.0 s |
| Deadlines between entries bound an iteration | One batch was an entry of 3,000 records, and iterations took over 800 ms at 200 µs per record | Batches and entries are cut at 512 records, and client sockets are read by time |
| The refusals under a disk backlog can simply go | A learner on a slow disk never caught up. It dropped entries, and its leader read them again every 700 ms; the clients' backoff had hidden that | The window of evicted entries halves at a rejection. Growing it by one chunk per eight round trips was too slow for another test; one per round trip passes both |
| The budget makes the rule for large records unnecessary | See the last two rows below | `LargeAppendGate` |

Forwarded calls pass only the budget of the node that forwards them. With both, two nodes whose budgets were full of calls to each other would wait until they expired.

With unlimited budgets and windows, both tests of `BacklogScenarioTest` stall a shard for over 5 s. With them, the longest stalls are 0.9 s under a flood and
3.0 s after a restart, on nodes that take 120 µs per step.

## A small client beside a greedy one

`benchmarks/greedy-client/run`, one run of 5 s per cell on 8 cores. Three other clusters used the same machine and disk, which filled up for some seconds, so only large differences count.

| Greedy client | Its calls/s, 0.4.0 | now | p99 of small writes in ms, 0.4.0 | now |
| --- | --- | --- | --- | --- |
| Resolves | 1,125 | 588 | 193 | 31 |
| reads | 291 | 255 | 69 | 49 |
| polls | 1,301 | 4,145 | 53 | 55 |
| 1 MiB records, without the gate | 46 | 53 | 96 | 709 |
| the same with the gate, beside one other cluster | 58 | 46, 45 | 39 | 164, 125 |

So large records still delay a small client more than in 0.4.0. This is **not fixed**.

The wrong guess was the gate's backoff, which is at most 20 ms, while that of 0.4.0 grew with the busy period. A trial build switched between three gates every second.
The runs took 7 to 9 s on 8 cores of a shared machine, at load averages of 19 to 49, after a history of only 200,000 records of 16 bytes.

| Gate | p50 of small writes in ms, three runs | p99 |
| --- | --- | --- |
| The current one | 42, 33, 31 | 731, 79, 256 |
| With the backoff of 0.4.0 | 40, 40, 31 | 382, 115, 101 |
| The same after every busy period, checked in each iteration | 39, 38, 29 | 102, 511, 176 |
| Release 0.4.0, one run between the first two | 28 | 55 |

Stalls of 0.3 to 0.8 s, one or two per run, set the p99, whichever gate is active. In two other runs with different gates, the longest gap between
large appends preceded the 225th and the 227th, which is seven WAL files of 32 MiB. That suggests storage, such as a WAL without a prepared file, but is unconfirmed.
The one run whose logs were kept also had leadership transfers.

## HTTP batches

A batch of 70 KB expands into 1,000 calls with their futures and timers, and only the 70 KB counted against a limit. A batch now reserves
4 KiB per opening brace before it is parsed. With 2,000 connections that each sent 1,000 keyed deposits to a node that had just started, 1,959 got 503, the
slowest answer took 3.4 s, and the slowest status 0.75 s. Only 16 of the other 41 committed whole. Probably the cold node let calls of the rest expire in its queue.

## What remains

`sessions-restart` on 8 cores, beside one other cluster, stalled for 6.6 s in one run, at 1.05 calls per commit. The nodes took about 3 to 5 s to load, and the first
elections came about 6 s after the processes started. The longest delay of a node's loop was 724 ms, and followers still lost leaders in the two seconds after those elections.

The first window is granted blindly, and a socket delivers in order. So a burst for one shard delays the same client's other shards by the time that the node needs for 1 MiB.
A client whose own thread is the bottleneck starts its calls in order of arrival, whatever their shards.
A healthy call now reads the clock once instead of twice and allocates one object less; that was not timed.

## The tail of `paused-leader`

The full-size scenario sometimes missed its 50,000 uncommitted records in all five attempts: it reached 13,362 on 8 cores, and 3,821 on 32 cores
with a load average of 86. A tail cannot exceed the budget, and the budget grows only while the loop's and the WAL's mean delay is below 4 ms.
3,821 records are the base budget. The first guess, that the node was right and the scenario wrong, led to an injected fault.

| Option | Verdict |
| --- | --- |
| Do not count calls that only wait for followers | Not built: a slow node would again apply a backlog of seconds before its next commit |
| Send through the followers, whose budgets add up | Not built: five base budgets hold under 20,000 records |
| A tuning key for the base | Not built: the recovery would run without the default flow control too |
| An injected fault that hides the delay from one node, until its pause | Built in `c1cf4d26`, and removed again. The first attempt reached 50,086 at a load average of 68 |
| Tolerate a delay of an eighth of the calls' duration | Chosen, for `lock-stall` too. Without the injected fault, two first attempts reached 63,701 and 63,904 at load averages of 55 and 67. **That is not enough on 8 cores**, where three attempts reached 17,928 to 31,750. The injected fault was not tried there |

62b2266b missed the size in all five attempts on 8 processors of a busy machine, with at most 22,626 records. **Wrong guess: the budget again.** No call queued in the leader, whose budget was twice what it used.

| Finding | Change | First attempt after it, with 500,000 accounts |
| --- | --- | --- |
| A session with batches in flight waited for their replies, although its window had grown | A larger window resumes it | 22,296: no gain here |
| The followers seemed distant, so they committed without their leader. The scenario waited for 1.8 s for a follower's *uncommitted* tail, and by then the leader's had committed | It waits for the follower's stored records. The required tail of the leader is the same | 62,513, after 0.5 s |

A repeated attempt is weaker than the first, because the clients have reconnected to the paused node and start with small windows. The balancer also tries to hand the delayed shard over every 2 s, which holds its proposals for 0.5 s and cannot succeed.

## Slow links and a slow disk

In `chaos lock-stall` on 8 cores, transfers waited 7.5 to 9.5 s, against 1.5 s in 0.4.0. There were two causes.

**The budget judged a queue delay of 4 ms as saturation**, also when a commit took 500 ms. The simulator ran 25,000 transfers/s from 64 sessions per shard, with 50 ms on all
replication links, 180 ms more on those of one node, and every node paused for 25 of each 30 ms. The longest wait of a second was 2.2 to 3.0 s. With a neutral delay of an
eighth of the calls' mean duration, it was 1.0 s. Calls under 32 ms are treated as before. Without the pauses the budget grew, and nothing waited over 1 s.

**Wrong guess:** that this was the regression. The real scenario still had a wait of 8.5 s. Its backlog grew for 8 s by the share of the node with the slow disk,
and ended when that node gave up its leaders. The budget of appends reached zero at a disk backlog of 1.5 times `maxUncommittedBytes`, but leaders moved only at twice that limit.
In between, the node led with one call at a time. Leaders now move at 1.25 times the limit, where a third of the budget remains. In `DiskBacklogScenarioTest`, pending
payments fell from 635 to under 100. One run of the real scenario then had a longest wait of 1.7 s. A lower threshold would move leaders during bursts. The effect on an overload that saturates all disks was not measured.

## Implementation in 0.5.0

**Windows and budgets.** Each kind of traffic has its own bound on unanswered bytes, and none waits for one further down.

| Traffic | Bound |
| --- | --- |
| Replication | `maxInFlightBytes` per follower and shard. For a follower behind the log cache, the window halves whenever it drops entries |
| [Messages](../docs/architecture.md#message-delivery) | The destination shard divides 4 MiB among its sources |
| Fences: Resolve and all other commands but Append | A budget of up to 2 MiB per node |
| Appends | A budget of up to `maxUncommittedBytes`. It shrinks to one call at a time as uncommitted entries or the disk's backlog fill their memory |
| Reads | A budget of up to 8 MiB |

A call costs 256 bytes, its payload and an estimate of its reply (`CallClass`). Polls, which wait for a record or a credit, cost nothing.

- A **budget** bounds the calls that a node has started. It is 512 KiB plus what the node answers in 20 ms. It grows further while the event loop,
  apply and the disk queue for under 4 ms, or an eighth of a call's duration, because the calls then mostly wait for the network (`Budget`).
- Beyond the budget, each shard and each connection has an equal share that no other can take: its **slot**. So neither a stalled shard nor a greedy client blocks the others.
- The node grants each connection a **window** per class. All windows together hold about twice the budget while calls queue, and each may
  hold that much while none do. The [Java client](../docs/java-client.md#backlogs) keeps the rest. HTTP has no window; it [reserves whole batches](../docs/http-api.md#batches).
- Queued calls take turns by connection, and within one by shard. A fence never overtakes an append of its connection and shard, nor an append a Resolve of its session. All HTTP calls count as one
  connection. A forwarded call counts only against the budget of the node that forwards it.
- A call that has queued for 1 s, or whose connection has closed, gets `UNAVAILABLE` without being executed. So does a read that has then waited 500 ms for the disk. `OVERLOADED` means that a hard [limit](../docs/configuration.md#limits) was reached.

**Iterations.** The event loop gives each step a slice of time, and continues an unfinished one in the next iteration (`TimeSlice`).

| Step | Slice |
| --- | --- |
| 1. Read the sockets: votes, acknowledgements, entries and calls | 5 ms for clients, but at least 32 calls from each; what peers send is bounded by their budgets |
| 2. Start fences, appends and reads | 1 ms each |
| 3. Replicate; apply the shards that this node leads, and reply | 5 ms |
| 4. Write the sockets | |
| 5. Apply the other shards, unless `apply` threads do | 5 ms. New and likely leaders go first, then the followers that a majority needs, for half as long as they waited, from 5 to 50 ms |
| 6. Start polls, whose output leaves with the next iteration | 0.1 ms |

Calls that did not fit get half as long as they then waited, up to 5 ms. An entry is applied without interruption, so clients cut batches, and leaders
entries, at 512 records. On the disk, [commits go first](../docs/storage.md#commits-go-first), and a follower that [catches up](../docs/architecture.md#catch-up) may slow its own shard's appends.
