# Throughput at twice capacity

The goal is 90% of capacity, and normal latency within 2 s after the backlog has cleared. [Earlier runs](capacity.md#overload) fell
short in some seconds, and the guess was that refusals and retries wasted the nodes' time.

`benchmarks/other-paths.py --only overload --capacity N` offers N transfers/s for 6 s, 2 N for 8 s, and then 25,000. Each row is one run
with 4 clients, on a machine that also ran builds. No run had a violation, an election or a failed Resolve.

| N | generator | committed at N | at 2 N | worst second | Resolve p99 ms | slowest status ms | p99 ms in the two seconds after the backlog |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 800,000, release 0.1.0 | 14 GiB | 800,000 | 765,000 | 85,000 | 1,204 | 99 | 14, 12 |
| 800,000, with archives | 14 GiB, earlier collections | 800,000 | 1,411,000 | 1,252,000 | 22 | 44 | 8.3, 8.4 |
| 1,200,000 | the same | 1,170,000 | 656,000 | 183,000 | 1,458 | 746 | 7.3, 6.1 |
| 1,200,000, nodes profiled | 24 GiB, six collector threads, cheap refusals | 940,000 | 973,000 | 817,000 | 84 | 56 | 38, 8.0 |
| 1,000,000 | the same | 1,007,000 | 1,027,000 | 897,000 | 42 | 55 | 6.8, 3.6 |

**The guess was wrong: the generator was the limit.** In the third row the nodes used 2 to 6 cores during the overload, down from 8, and
the generator 10 to 13. It held 2.7 million pending transfers, and its client refused over a million more each second. The worst second
of the first row coincides with a degenerated collection of 1.3 s in the generator.

| change | effect by itself |
| --- | --- |
| The client's exception for a full buffer has no stack trace | A refusal 12 frames deep takes 181, 145 and 185 ns instead of 945, 954 and 1,467 |
| A larger heap and earlier collections for the generator | Not isolated from the above |

With both, the cluster commits as much at twice the load as at saturation. In the fourth run it did not sustain 1,200,000/s before the overload
either, so its 973,000/s are 81% of the offered N and 104% of what it committed at N. Saturation varied from 940,000 to 1,410,000/s between runs.

The last run counted 97 voluntary leader transfers since the cluster's start, funding included. Their times and causes were not examined.

An application pays for a backlog in its own collector too. `maxBufferedBytes` bounds it, at about 690,000 transfers per transport by default.

## Leader transfers and recovery

Three runs at N = 700,000 followed each other on one idle machine, with `experiments/bulk-transfer-variants.patch`, which logs each impairment.

| variant | committed at 2 N | impairments | leader transfers | p99 ms in the seconds after the backlog |
| --- | --- | --- | --- | --- |
| none | 1,397,000 | 0 | 16 | 2.0, 2.0, 5.4, 6.1, 6.6, 26, 6.2 |
| a node with a storage backlog accepts no leaders | 1,397,000 | 0 | 5 | 1.8 to 2.2 |
| the [earlier contention detector](side-path-isolation.md#the-contention-detector-had-false-positives) | 1,068,000 | 17 | 77 | 8.5, 18, 30, 13 |

The first two committed all that was offered. The third began after about 30 GB of writes and halved its rate, as
[this disk does](capacity.md#limits), and every impairment was "too slow for the write rate". So the many transfers and the slow
recovery come with the slow disk. The second variant never met that case and is not kept.
