# The slowest status reply

The goal is 100 ms in every scenario. `bench` reported 146 to 155 ms under faults. Figures are from a 32-core machine that other
work kept at a load average of 17 to 80.

## Most of it was the measurement

I guessed that a starting node's first reply was slow. A second poller, with a new connection every 20 ms, showed otherwise.
The workload was peak load with a killed leader, a hung disk and a kill of all nodes.

| Version | `maxStatusMs` of `bench` | Slowest reply to the second poller | Its slowest first reply |
| --- | --- | --- | --- |
| 0.1.0 | 159 | 47 | 28 |
| With the server changes below | 180 | 70 | 17 |
| `bench` repeats a failed probe after 20 ms | 83, 40, 41; at 22a2e3d 40, 43, 57 | **110**, 56, 54; 60, 54, 67 | 22, 34, 36; 60, 34, 67 |

The checker counts from a failed probe to the next answer, less the node's downtime. The downtime ends at the node's first answer to
the launcher, and `bench` then slept for up to 200 ms before its own next probe. The check itself is unchanged.

The reply of 110 ms came from a node that was loading its replicas while all five shared 17 processors. In three of those last six
runs the restart of all nodes took too long: two had `WRITE_AVAILABILITY` violations, and the kind of the third's was not recorded.

## Shared connection threads

Status was rendered on its own thread, but read and written by the two threads that encode records. I measured it beside 64
connections that pipelined reads of a 1 MB record, alternating the versions.

| Option | Median, ms | Slowest, ms |
| --- | --- | --- |
| Shared threads | 52, 32, 32 | 397, 352, 506 |
| **A connection moves to the status thread or a call thread, by its first bytes** | 4, 4, 4 | 40, 13, 14 |
| A second port | Not built: it changes every probe's configuration | |
| All parsing and rendering on workers | Not built: two more hand-offs per transfer | |

TLS handshakes now run on the one accepting thread, so a flood of them still delays a probe's new connection, though no longer an open one.

## The first reply

The class loading log showed socket classes and generated method-handle classes being loaded during the first replies: the warm-up
had used no socket, and a report without replicas. With both, the first reply of an idle node went from 21, 23 and 24 ms to 14, 15 and
15 ms. The port also no longer waits for a first rendering of the metrics.
