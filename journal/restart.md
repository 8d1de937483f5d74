# Restart time

Long runs of `chaos random` missed the 5 s for writes when a restarted node completed a majority. It answered status, loaded for about
3 s, and only then began to wait 2 s for the peers that were down. Other work shared the machine during all measurements here.

## Waiting during the load

The wait guards against a rollback without evidence, so it cannot be shorter. It can start earlier: the event loop now runs during the
load, and `StartupMonitor` polls the peers with a message that every running node answers.

- If a loading peer counted as silent, every full restart would recover from the three fastest nodes alone. A power loss is just when
  a short rollback is likely, so a peer that is loading gets 1 s beyond the node's own load. Before, it had 2 s. Keeping those would
  leave a staggered restart as slow as before.
- A poll does not make its sender alive, or leaders would send it entries that it discards.
- The first version counted up to 40 ms twice, in the monitor's clock and in the node's first tick. `StartupScenarioTest` found that.

With two of five nodes down, 12 million accounts and 3 million transfers, I killed and started a third node three times per version.

| Commit | Load, ms | From its first status answer to the last election, ms |
| --- | --- | --- |
| `860fb59` | 2,025, 1,912, 1,477 | 3,881, 3,704, 3,287 |
| `22a2e3d` | 1,957, 1,961, 1,745 | 2,128, 2,086, 1,993 |

The other voters have been campaigning all that time. The recovered replica granted each its PreVote, and they split the vote, once for
five terms and 1.2 s. `PreVoteReservation` gave the first of them 250 ms, until a [general rule](write-availability.md#causes) replaced it.

## The load

A node with 12 million accounts and 5.6 million transfers took 9.5 s of CPU time to start. Half was in the three loading threads
(two thirds replay, one third snapshots), a quarter in the compilers and a tenth in the collector. Reading the WAL took 2%, and sealed
segments are not scanned.

| Change, two or three starts each | Load, ms | User CPU, s | Kept |
| --- | --- | --- | --- |
| `860fb59` | 1,844, 2,019, 1,845 | 8.3 to 9.3 | |
| Six threads, and prefetching in `LongTable.restore` | 2,023, 1,898, 2,047 | 12.6 to 14.3 | Only the prefetch, which was not measured alone |
| The same with two threads | 2,293, 2,055 | 8.2, 7.7 | No |
| Six threads, six compiler threads | 1,514, 1,313 | 12.4, 11.4 | The compiler threads, where processors allow |
| Six threads, C1 only | 1,197, 1,083 | 8.0, 7.2 | With more nodes than processors |
| Six threads, C2 only | 1,440, 1,249 | 10.4, 9.1 | No: not measured under load |
| Six threads, less inlining | 1,381, 1,346 | 9.4, 9.5 | No: the same |

**Wrong guess: more threads.** The load waits for C2, and until then runs profiled code, whose counters the threads probably contend for.

What grew with a longer log is the part after the snapshots: shards fill at the same rate, so all 40 reached their 16 MiB together.
Snapshots now start early once a node's replay exceeds both 64 MiB and 1.25 times its snapshots. That is about 230 MiB instead of 640 for 12
million accounts. A restart with 14 GB of log was not measured again.

At peak on `744b2b6`, with a load average of 30 to 50, I killed all five nodes nine times. The first write came 4.9 to 6.0 s after the
processes started, so the goal of 5 s has **no margin** on a busy machine. The loads took 2.4 to 4.0 s. Three of the restarts ran without
`AlwaysPreTouch` and three with six collector threads; neither helped.

## Two contended cores

`chaos wiped-disk --scale 0.005 --shards 2` ran twice per row, on two cores with two busy loops.

| Version | Time without a write, s |
| --- | --- |
| `860fb59` | 6.4, 7.5 |
| `a6f5b51`, six compiler threads | 10.2, 10.4 |
| Two compiler threads | 6.5, under 5 |
| C1 only | both under 5 |

With two shards there is almost no load to overlap the wait with. The time goes into starting a JVM, and a starved loop's clock runs
slow by design. With four busy loops, the first two versions took 8.4 to 9.5 s and 14.5 to 16.5 s; the others were not tried.
