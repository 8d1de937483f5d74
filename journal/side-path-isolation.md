# Keeping other paths from delaying commits

## Problem

After the work in [other-paths.md](other-paths.md), on an idle machine, HTTP had a p99 of 7.0 ms against the Java client's 1.8, and
an old Resolve 14 ms against a goal of 10. Subscribers, replay, a million Resolves and catch-up each more than doubled the writes' p99.9.

## Method

`benchmarks/other-paths.py` ran with longer steps, beside a sampler of each thread's run time, run-queue wait and processor set.
"Idle" is an otherwise idle 32-core machine; "shared" is 24 cores of one that also ran builds. "Switched" means that all processes
changed variant every 1.2 s within one run. Each figure is one run, in ms. The variants are in `experiments/side-path-variants.patch`
and `experiments/bulk-transfer-variants.patch`. [release-measurements.md](release-measurements.md) alternates the releases.

## HTTP

The HTTP threads were in the background set, so a request waited behind compilers and collectors, twice.

| idle; each row but the last two adds to the one above | p50 | p99 | p99.9 | HTTP cores |
| --- | --- | --- | --- | --- |
| unchanged, measured for 20 s instead of 10 | 1.27 | 4.8 | 7.5 | 2.6 |
| the generator has 3 threads instead of 8, and sets affinity as `bench` does | 1.31 | 4.0 | 8.9 | 2.3 |
| **the two call threads join the loops' set** | 1.20 | 2.0 | 2.8 | 2.2 |
| one call thread | 1.23 | 2.3 | 5.1 | 1.9 |
| one call thread with epoll instead of NIO | 1.32 | 3.0 | 6.1 | 1.8 |
| one call thread in the background set | 1.25 | 4.3 | 7.7 | 1.9 |

The way from 7.0 to 4.0 is method and machine, not product; the set halves the rest. One thread saves 0.3 cores and no time. The
epoll run had the most steal time, so it shows only that there is no large gain. A call thread that renders a large page can now
occupy a processor of the loops' set; that was not measured.

## Old Resolves

A lookup decoded the whole block that holds its sequence. After heavy load, each entry of a block is a reference into an
[archive](archives.md), which direct writes kept out of the page cache. By estimate that is 40 serial disk reads per lookup.

| idle, 500 a second | p50 | p99 | writes' p99.9 |
| --- | --- | --- | --- |
| read every entry of the block | 0.84 | 20.7 | 8.5 |
| stop at the match | 0.78 | 10.9 | 4.3 |
| stop at the match, and prefetch each megabyte that is touched | 0.69 | 5.0 | 5.5 |
| **start at the position that the block's first and last sequence predict** | 0.78 | 7.3 | 3.8 |

Prefetching wins here only because all 260 MB of archives are soon cached. On a long log it would read megabytes per lookup from
the WAL's disk, so it was not kept. An index row per entry would need one read, but about 16 bytes of heap per record in open segments.

## The contention detector had false positives

Linux counts the wake-up of an idle virtual processor as run-queue wait. With subscribers, the generator's threads thus "waited" over
0.5 s per second on an idle machine, and it lifted its [affinity](tail-latency.md#thread-affinity) for the whole run. During a replay,
one to three nodes did too. The detector now ignores 100 µs per time slice.

| idle: writes' p99 / p99.9 | before | after |
| --- | --- | --- |
| beside 10 subscribers; the gain is the generator's | 3.3 / 6.4 | 2.2 / 4.1 |
| beside a replay | 6.8 / 12.7 | 6.1 / 10.2 |

## Subscribers

Answering a shard's polls every 4 ms instead of 2 lowered the writes' p99.9 from 5.2 to 3.8 (idle, switched) and from 5.2 to 3.9
(shared). Deferring the polls, which that variant also did, gave 4.0 to 25 without the longer interval. The subscribers' lag rose from 2.3 to 3.2 at p50, and
from 5.7-6.0 to 6.4-6.6 at p99. Commits matter more, so it was kept.

## Replay

A node served the pages of its eight shards in one iteration, and a commit needs about four iterations. Polls now wait in
`DeferredTasks`, which runs a slice of them after each iteration's output has been sent.

| switched: writes' p99 / p99.9 | idle | shared | replay rate, idle |
| --- | --- | --- | --- |
| served at once | 13.2 / 17.4 | 17.5 / 31 | 100% |
| deferred; a slice as long as the preceding iteration | 7.4 / 10.4 | 15.1 / 23 | 95% |
| and 48 KiB pages while other polls wait | 9.3 / 13.8 | 11.8 / 17 | 83% |
| and a fixed slice of 100 µs | 5.6 / 7.9 | 10.2 / 16 | 92% |
| and 48 KiB pages always | 5.9 / 9.2 | 8.4 / 12 | 79% |
| a second run: served at once | 13.6 / 19.2 | | 100% |
| **a slice of half the iteration, at least 100 µs; 80 KiB pages while others wait** | 5.7 / 7.9 | | 103% |
| and a page ends at a block boundary, so that no block is read twice | 6.2 / 11.2 | | 93% |

The variants' turns were not equally many, so the rates are good to about a tenth. A fixed slice would starve subscribers on a saturated
loop, and small pages for a lone subscriber would cost round trips.

What remains is garbage: a replay at 950 MB/s, twice the goal, keeps the collectors on 2.6 cores instead of 0.3, and their pauses
reach 3 to 5 ms. Sending stored blocks without decoding them would remove it, but needs a new reply type.

## A million Resolves

| switched | writes' p99.9, idle | shared | Resolves' p99, idle | shared |
| --- | --- | --- | --- | --- |
| unchanged | 11.7 | 16 | 23 | 8.5 |
| a connection yields to the next slice after 24 calls | 10.4 | 11 | 8.4 | 6.7 |
| each Resolve is deferred | 10.9 | 14 | 4.3 | 17 |
| yielding, with fixed 100 µs slices | 9.3 | 15 | 181 | 219 |
| deferred, with fixed slices | 5.9 | 15 | 183 | 388 |

The first row followed the last and inherited its backlog, so the small gains below it are not real evidence. **None was kept, and the
goal is missed.** The five loops use 4.9 cores, so the only variant that protects the writes does so by falling behind on the Resolves.

## Catch-up

| shared, separate runs; each row adds to the one above | voter after, s | writes' p99 | p99.9 |
| --- | --- | --- | --- |
| unchanged | 8.8 | 10.9 | 24 |
| the benchmark renames the old 2 GB instead of deleting them from the shared disk (kept) | 8.0 | 8.6 | 28 |
| an fsync after every third chunk instead of every 4 MiB | 9.4 | 7.8 | 17 |
| the donor sends its chunks in slices | 9.9 | 8.4 | 16 |
| three chunks per fetch instead of eight | 10.3 | 8.6 | 17 |

**The goal is missed**, and the last three cost the margin of the 10 s. In all five runs, a second around the new process's start had a p99 of 13 to
22, and the seconds of the transfer mostly 5 to 10. So the tail is probably not the transfer's: the new JVM touches
1.2 GB and compiles without affinity, on the same machine. That was not isolated.
