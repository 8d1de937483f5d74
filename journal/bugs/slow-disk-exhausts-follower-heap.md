# A slow disk exhausted a follower's heap

A model found this in full-size `chaos lock-stall`. The node whose writes and fsyncs took 20 ms led nothing, and ended with `OutOfMemoryError` after 105 s at 25,000 transfers/s. It had 1,200 MiB of heap and 12 million accounts.

Its segment writer stores one block of 64 KiB per write, so about 3 of the 5.5 MB/s that arrived. A follower drops entries only above a backlog of 3/16 of the heap, and [holds each twice](pair-windows-exhaust-the-heap.md#the-cause-of-the-failure).
With the state limit and the log cache, that allowed 95% of the heap. The limit is now 3/32, the backlog at which a leader refuses appends, and the three sum to 76%.

Two nodes of one cluster then had a delay of 60 ms for 68 s under that load, one with each limit. This is one run, on 8 processors.

| Limit | Live heap after 53 s, MiB | Time in which the collector ran, from 35 s on |
| --- | --- | --- |
| 225 MiB | 980 | 76 to 85% |
| 112 MiB | 769 | 10 to 35% |

Neither node failed in that run, so the crash itself has no dump and was not reproduced. The cost is that a follower drops entries after half as long a stall of its disk. Test: `TuningTest`.
