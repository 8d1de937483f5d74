# The slowest commits at peak

## Problem

The goal is a p99.9 of half the best peer's. The baseline had 6.7 to 13.1 ms; Aeron Cluster had 4.5 to 5.1 ms on the same
machine. Unless stated, runs are on an idle 32-core virtual machine at 25,000 transfers/s with 4 clients, alternating.

## Where a commit's time goes

| stage | measured | limit |
| --- | --- | --- |
| load generator's wake-up | p50 0.09 ms, p99.9 0.8 to 2.5 ms | 0 |
| WAL write and fsync | most 0.25 to 0.5 ms; 0.2 to 0.4% over 2 ms | p50 0.28 ms, p99.9 0.65 ms for 5 writers in C |
| proposal to apply on the leader | most 0.5 to 1 ms; 0.2 to 0.8% over 2 ms | 1.5 flushes and 2 hops, about 0.5 ms |
| whole transfer | p50 1.1 ms, p99.9 4.8 to 5.6 ms | about 0.7 ms and 1.5 to 2 ms |

`experiments/stall-trace.patch` attributed WAL writes over 1 ms to what ran at the same time. In 10 s, 235 to 651 overlapped
a segment fsync, 11 to 14 a safepoint, and 566 to 884 nothing of ours. With every background thread, the JIT compiler and the
collector included, moved to `SCHED_IDLE` from outside, that last group fell from 756-808 to 121-161 (both with polling).
So most stalls are the scheduler placing a woken WAL thread behind a compiler or collector thread, with idle cores around.

## What was tried

| change | p99.9 ms, each run | verdict |
| --- | --- | --- |
| baseline: Shenandoah with its defaults | 13.1, 6.7, 12.6 | |
| no collector pacing, pre-touched huge pages, 1 GiB heap | 4.4, 5.2, 5.1 | kept; measured together, and with cheaper snapshots. The 26 ms stalls disappeared |
| 1,200 MiB heap, cycle starts at 20% free, 2 marking threads | 4.8, 5.3, 5.6 | kept: no gain here, but 1 GiB degenerated during catch-up |
| polling event loops against sleeping ones (1 million accounts) | 5.4, 5.6, 6.8 against 4.7, 5.2, 6.2 | a switch: p50 0.80-0.94 against 1.05-1.20 ms, for 1.4 more cores |
| polling with `onSpinWait` in place of `yield` | 6.0, 6.4, 5.2 | no difference |
| polling, and background threads in `SCHED_IDLE` | 8.4, 5.0, 5.6 | fewer WAL stalls, but the generator's own wake-up dominated. Java 17 cannot set it |
| fsync each 64 KiB segment block, against only at checkpoints | 4.4, 5.2, 5.1 against 6.3, 4.0, 4.2 | no gain; `experiments/segment-write-back.patch` |
| polling, with a spinning generator on a pre-touched heap | 3.8, 2.9, 3.5 | the best result, on 7.1 cores. Not comparable with the peers, whose driver sleeps |

| collector, 1 GiB heap | p99.9 ms | server cores |
| --- | --- | --- |
| Shenandoah, Java 17 | 4.4, 5.2, 5.1 | 5.8 |
| G1 with a 5 ms goal, Java 17 | 12.7, 10.2, 9.4 | 5.5 |
| ZGC, Java 25 | 6.9, 5.6, 4.6 | 5.7 |
| generational Shenandoah, Java 25 | 5.7, 7.0, 6.2 | 6.1 |
| ZGC against Shenandoah, Java 17, both polling | 5.8, 4.2, 4.3 against 6.9, 5.2, 5.4 | 7.0 against 7.4 |

ZGC on 17 was slightly ahead, but had 45 to 61 ms stalls during warm-up, reports three times its resident memory and cannot use
the class archive. Shenandoah stays.

## Thread affinity

Taking one cause away at a time bounded what each could give. A script outside the processes changed their threads' scheduling
every 3 s within one run. The figures are the median of the per-second p99.9, in ms, which is lower than a whole run's.

| | kernel's choice | `SCHED_FIFO` | a processor for each busy thread |
| --- | --- | --- | --- |
| default heap | 3.5 | 3.2 | 2.1 (a separate run) |
| heaps so large that nothing is collected | 3.2 | 2.9 | 2.5 |
| data on tmpfs | 2.4 | 1.1 | 1.0 |

So even without a disk, scheduling alone exceeded the goal. The disk was not the limit: five pinned WAL writers in C, beside
25 MB/s of background writes, had a time-weighted p99.9 of 0.7 to 1.0 ms for buffered or direct writes of 16 to 384 KiB, as
without them. Only fsyncs of 4 MiB hurt (6.1 ms).

`experiments/run-queue-trace.patch` then attributed each commit over 2.5 ms, of 750,000, to the longest delay that overlapped it:

| delay | no affinity | processor sets |
| --- | --- | --- |
| the generator's sender or I/O thread in a run queue | 4,989 | 173 |
| three WAL threads in run queues | 2,561 | under 40 |
| three slow flushes | 2,441 | 606 |
| long tasks, safepoints and the rest | 2,294 | about 440 |

| change | median per-second p99.9 ms | verdict |
| --- | --- | --- |
| 100 µs scheduler slices for busy threads; the same with `SCHED_IDLE` for the others | 3.5; 3.5, against 3.5 | no gain |
| two sets: busy threads and the rest | 3.1 | WAL threads share processors with loops |
| three sets: loops, WAL threads and the rest | 2.3 in the same run | kept. It needs no privilege and no agreement between nodes |
| further sets for the generator; private processors for each loop or WAL thread | 2.9 to 3.1, against 3.0 for three sets | no gain |

Whole runs of the kept design, alternating, had a p99.9 of 5.5, 3.8 and 2.5 ms, against 4.7, 4.9 and 4.9 ms with
`-Dfencelog.disableAffinity=true`. The host withheld 5 to 12 times more processor time in the first pair than in the others.
Part of the gain is the generator's: an application that shares a machine with compilers and collectors, and sets no affinity,
keeps its own run-queue delay.

The cost appeared when builds were pinned to the background set: a 2 GB catch-up took 49 s instead of 9, with 17 processors
idle. So a process lifts the sets while its threads wait for more than 0.5 s per second, and for its first seconds.

## Variants of the commit path

These are `experiments/commit-path-variants.patch`, with affinity. The first five alternated every 3 s within one run (medians of seconds).

| variant | p50 ms | p99 ms | p99.9 ms | server cores |
| --- | --- | --- | --- | --- |
| unchanged | 0.99 | 1.71 | 3.5 | 5.49 |
| at most one loop iteration per 100 µs | 1.16 | 2.14 | 3.5 | 5.16 |
| at most one per 150 µs | 1.31 | 2.02 | 3.3 | 4.88 |
| two of four peers get frames only every 700 µs | 1.06 | 1.92 | 3.3 | 5.11 |
| two flushes in flight | 1.10 | 1.87 | 3.2 | 6.70 |
| io_uring, three runs alternating with epoll's 5.5, 3.8 and 2.5 | 1.05-1.12 | 1.8-2.1 | 4.1, 3.2, 6.1 | 5.6-5.8 |
| polling loops, one run | 0.75 | 1.48 | 2.4 | 6.97 |
| the event loop writes the WAL, one run, nodes without affinity | 3.8 | 7.8 | 11.1 | 3.49 |

None changes p99.9 for the better by more than the noise, and all but polling raise the median.

## Processor time

The goal is 5 cores. The five loops take 3.6, the WAL threads 1.0, the collector 0.3, segment writers 0.2 and compilers 0.15 to 0.4.
Of a loop's time 53% is in the kernel, mostly sending on loopback and waking the receiver, and of a WAL thread's 76%. Both run as
often as they can, so cheaper Java code yields more iterations and not less time. Ending the collector's polling (0.1 cores)
and Netty's leak sampling (2% of a loop) took 5.7 cores to 5.5. Only fewer iterations reach the goal, as the table shows, and
they cost 0.3 ms on every commit. Latency is the main job, so the goal stays missed.

## Wrong guesses

- Polling looked decisive at first: 4.4 against 24.6 ms. That was one pair of runs on a host with 10% steal time. On a
  steady host it does nothing for p99.9.
- Segment fsyncs overlapped a third of the slow WAL writes, but making them small gained nothing.
- The first affinity runs showed no gain. Local nodes run with a lowered `ActiveProcessorCount`, so they had not divided
  their processors at all. Reading the masks from `/proc` showed it.

## Result

The goal of 2 ms is missed. Half of the remaining slow commits wait for three slow flushes at once, and the rest for
safepoints, long tasks and the generator's threads. The host's own scheduling decides between 2.5 and 5 ms.

## Failover

After SIGKILL, the followers saw the closed connection, and led 7 to 8 ms later. Nearly all of the wait comes before that,
presumably while the kernel frees the process's memory, which it does before it closes the sockets. With huge pages among the
options above, the longest wait fell from 154, 143 and 192 ms to 53, 54 and 71 ms.

A pause costs the 150 ms failure timeout and the election: 172 to 187 ms. The timeout rises to twice the recent longest gap
between heartbeats, so that a busy machine causes fewer elections. `-DfixedTimeout=true` in `experiments/commit-path-variants.patch`
disables that. The two alternated on `9ef4eac`, at 5,000 transfers/s with 100,000 accounts. In each 18 s run, one node was paused ten
times, a second apart, for 80 to 250 ms. Both runs of a pair had the same pauses, and none had a violation.

| first pauses, ms | elections, fixed | elections, adaptive | longest wait ms, fixed | longest wait ms, adaptive |
| --- | --- | --- | --- | --- |
| 100, 220 | 8 | 8 | 173 | 218 |
| 240 | 8 | 8 | 180 | 166 |
| 120, 170, 140, 180 | 8 | 0 | 176 | 220 |

**This test shows no gain for clients.** The adaptive timeout avoided counted elections in one run of three, and lengthened the
longest wait by 45 ms in two. The later pauses cost under 18 ms with either timeout, presumably because the node no longer led a
shard. The adaptive timeout stays for a machine on which all nodes stall, which this test does not cover.

## Implementation in 0.5.0

On Linux, a node divides its processors between event loops and HTTP calls (half; [since raised](io-threads.md)), WAL writers (3/16) and all other threads, so that a
commit does not wait behind a compiler or collector thread. It does so if the machine has four processors for each node on it
and four more, and suspends the division while its threads wait for processors. While it lasts, a busy event loop polls for up to 0.5 ms
before it sleeps. `taskset` selects the processors to divide;
`-Dfencelog.disableAffinity=true` leaves threads to the kernel. `bench` treats its own threads alike. The Java client and the
embedded cluster set no affinity.
