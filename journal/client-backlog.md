# The client's backlog

**Problem.** On 8 cores, release 0.4.0 stalled for up to 14.2 s with a majority. Trial patches traced the longest stalls to the client:
its I/O thread expired a backlog for 7 to 11 s without reading a socket, refusal and backoff sent each transfer twice, and a session's
Resolve waited behind the application's. `CallQueue`, `WaitingTasks`, `EarlyResender` and a limit per session each guessed what a node can take.

| decision | replaces | why |
| --- | --- | --- |
| Submissions, replies, waiting tasks, timers and new tasks get 0.5 ms each per iteration | 8,192 submissions and no other bound | A count cannot bound the application's callbacks. A reply frees its window when it is read, and is delivered in its slice |
| One queue per shard and class, served in turns under the node's windows | `CallQueue`, 16 MiB per session, the resume window | Only the node knows its queue delay |
| After 32 consecutive failures, a queue sends only probes | 250 ms of `NO_QUORUM` | A window does not limit a node that refuses at once |
| The calls of a quiet follower go to the leader, once | `EarlyResender` | The connection is slow, not the call. The simulated pause and isolation keep their 100 ms |
| Silence limits add the mean round trip | an estimate that fell to each fast sample | One ping made an overloaded node look fast, and then silent |
| A first attempt outlives its deadline | | The front of a 10 s backlog would always expire in flight |
| A session appends right behind its Resolve | waiting for the verdicts | They may need disk reads. Records expire only while nothing is in flight, or each expiry would fence that append |
| The application's Resolve of an unknown request joins the session's | a second call | Of 1.4 million unknown requests, all but 262,144 had their Resolve refused, and `bench` retried each every 100 ms |

A session still drops to one batch after a refusal. Without that, each `STATE_FULL` would resend a whole window.
Backoff stays with the task: in the queue, the successes of other calls would end the backoff of one that always fails.

## Stalls

Single runs on 8 cores. The changes were not timed one by one, and the node changed between the rows.

| build | workload | longest stall | calls per commit | longest client iteration |
| --- | --- | --- | --- | --- |
| this client without joined Resolves, and a node that grants no windows | `flood400` | 3.8 s | | |
| `8ba47837`, beside another cluster | `flood400` | 2.4 s | 1.01 | 149 ms |
| the same | `sessions-restart` | **15.9 s**, from the start of the processes | | |

The wrong guess was that a fence with its append would end the stall of `sessions-restart`. There the buffer is full of expired records,
so no append exists until their verdicts arrive. That run led to the joined Resolves.

Later runs used 8 cores of a busy machine, with a load average of 20 to 60, so they show causes and not results. Times are from the start of the processes.

| finding | change |
| --- | --- |
| `keys-overload` once stalled all shards for 45 s. The likely cause: calls expired faster than they were failed, so the front of each queue had always expired | An expired call still takes its turn. That workload was not run again |
| With joined Resolves, `sessions-restart` still had 15.3 and 15.9 s, with leaders after 5.5 and 7.5 s. A trace showed replies waiting up to 1.8 s in the client, behind verdicts that run hundreds of callbacks each | Verdicts have their own queue and hold back further Resolves. They and the timers repay the time by which they exceed a slice |
| `keys-restart` committed under 400 transfers/s for its first 5 s of service: 1 MiB is 2,000 keyed calls for a cold node | After a reconnection, windows start at 16 KiB. The fifth second then had 3,700 |

With all three, `keys-restart` stalled for **7.0 s**, with leaders after 5.4 to 5.7 s, and `sessions-restart` for **8.4 s**, with the first leaders after 7.1 s.
They had 1.05 and 1.02 calls per commit, and client iterations of at most 77 ms. Both break the 5 s promise. Most of the time is now the start
of the nodes, while `bench` takes three of the eight cores.

`surge`, shortened to 20 s and a million accounts, held 150,000/s on 32 cores with a p99.9 of 36 ms, in one run with 20 s of steal time.

## The cost of a transfer

The plan was a frame of rows for all sessions and keys. It was **not built**: all calls of an iteration, keyed ones too, already share a frame,
and in profiles of the I/O thread, encoding the calls took 3 to 8% and decoding the replies 6 to 11%. The rest is flat, and mostly at the first
access to a record that another core wrote, or to a session. Attempts are now slots of a ring, indexed by call ID.

`TransportBenchmark`, in thousands of records/s for one I/O thread, as the median of the last five of nine rounds, in two runs beside other load:

| sender | before | after, with a 32 MiB window | after, with a full 1 MiB window, under the profiler |
| --- | --- | --- | --- |
| 8 clients | 916, 751 | 861, 542 | |
| 400 clients | 466, 351 | 378, 373 | 265 |
| keys | 723, 821 | 887, 778 | 344 |

So the redesign **did not make a transfer cheaper**, and a keyed call that waits for the window costs about twice as much; its timer is 14%.
A million transfers/s need several transports, which `bench` has.

With 64 clients and the default executor, the rate first fell from 387 and 309 to 213 and 189. Waking the callback threads once per iteration,
instead of once per future, raised it from 233 and 225 to 417 and 378.

## Deadlines

Letting an expired call take its turn was wrong: a payment could start after its deadline. The queue now only unlinks such a call, which
takes no callback, so the calls behind it still fill the window. A session that made progress had the same fault, since its records expired
only after a failure. Its successes also postponed `Unknown` by a request timeout each, and so did a late send of an earlier sequence.
An append's deadline now counts from the application's call, not from when the I/O thread takes it.
At first each unlinked call used a turn of its shard, and `keys-overload` on 8 cores stalled four shards for up to 7.5 s. A turn now skips 4,096.

One of the next two runs still stalled a shard for 7.7 s, about 10 s after the load had ended. The inferred cause, which a unit test reproduces: timers
fire in order of time, so a shard's last expired calls waited behind the failures of all others. Each turn now also fails one
expired call of its shard. Six further runs had stalls of 210 to 507 ms.

After a restart, a leader answered few appends, and up to half of them with `OUT_OF_ORDER`. An append can overtake its session's Resolve in the node.
Such an answer to a probe kept the shard limited to probes, and the session's backoff outlasted the Resolve. Both are fixed; the gain was not timed.

## Where a transfer's time goes

The guess was that the cost per call on the node's loop decides capacity. Profiles on 8 cores, with 64 clients at 120,000/s, do not support that:

| thread | share of its time |
| --- | --- |
| a node's loop | apply and storing its results 42%, ticks 10%; **scheduling, checking and answering calls 8%**, and decoding all messages 3% |
| the client's I/O thread, about 4.8 µs per transfer | completing futures, with the callbacks of `bench`, 19%; submissions 11%; socket writes 11%; encoding and decoding messages 9% |

A frame of rows could save about a tenth on each side, so it is still not built. Where followers apply on other threads, its share is larger; that was not profiled.
The tree of timers took 9 to 14% of an I/O thread with a backlog. Timers of one millisecond now share a list, which was not timed by itself.

`keys-overload` lasts 11 s on new nodes, and compilers take more of their processor time than the loops. In alternating runs on 8 cores, it committed 28,000, 40,000 and
42,000 transfers/s by default, and 52,000, 51,000 and 50,000 with C1 alone, as 0.4.0 ran there. That explains the regression. The default drains
the larger backlog sooner: its longest waits were 29 to 34 s, against 40 to 42 s.

Single short runs of `006cb1a7` on 32 cores:

| row | result | steal time |
| --- | --- | --- |
| `capacity`, 500,000/s | p99 48 ms | 28 s |
| `capacity`, 1,000,000/s | 898,000/s committed; `bench` sent on time, with a p99 lag of 3.6 ms | 5 s |
| `capacity-one-shard`, 600,000/s | p99 13 ms | 3 s |
| `overload` | 704,000/s, which is 78% of 898,000; 1.00 calls per commit; longest stall 101 ms | 5 s |
| `no-majority`, six reads per write | normal latency after 3 s | 83 s |
| `surge` | p99.9 108 ms | 150 s |

A longer profile gave 11% of the loop to calls, from their decoding to the write of their replies.

## The client during a restart

While five nodes restarted in `sessions-restart` on 8 cores, the clients' I/O threads took a whole core: 43% of it for two timers per record, and 22% for running
blocked queues after each submission. Now a waiting Resolve is extended when its turn comes, `Unknown` is reported in groups, up to an eighth of the
request timeout early, and blocked queues wait for a message or a tick. One profile with these changes and without joined Resolves showed 0.56 cores.

| build | longest stall in s | longest wait in s |
| --- | --- | --- |
| `3646e12f` | 5.9, 6.0; one earlier run had 8.0 | 36, 36 |
| these changes, and no joined Resolves (`experiments/unjoined-resolves.patch`) | 6.0, 6.0, 5.9 | 49, 49, 45 |
| these changes, with later nodes | 6.1, 6.6 | 32, 31 |

The stalls near 6 s were [capped by the checker](restart-cost.md#a-third-trace). So joined Resolves stay, and **the stall did not improve**. The collector of `bench` takes 1.5 to 1.9 cores in those seconds, with 1.4 million pending transfers.
