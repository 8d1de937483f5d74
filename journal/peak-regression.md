# The regression at peak

## Problem

At 25,000 transfers/s, [p99.9 rose from 2.7 to 3.7 ms](threads.md#latency-at-peak) since 0.3.0, and p99 on 4 cores from 160 to 578 ms. The goals are a p99.9 within
25% of 0.3.0's, a credit lag p99 of 5 ms, and a p99 of 10 ms on 4 cores. **None was shown to be met, and no variant below was kept.**
The code variants are in [peak-variants.patch](../experiments/peak-variants.patch). 0.3.0 delivers no credits in these runs, so it applies half as many records.

## 32 cores

Three alternating rounds on `836c2d0`, with 4 clients and 1 million accounts, for 12 s after 16 s of warm-up. Cells are p50 / p99 / p99.9 and the credit
lag's p99 in ms, the server cores, and the steal time in processor seconds during 9 s.

| variant | round 1 | round 2 | round 3 |
| --- | --- | --- | --- |
| 0.3.0 | 1.20 / 2.45 / 7.9; none; 5.9; 0.1 | 1.57 / 10.3 / 14.4; none; 6.6; 24 | 1.23 / 3.9 / 5.8; none; 5.6; 4.3 |
| unchanged | 1.41 / 2.80 / 5.0; 5.7; 7.0; 0.2 | 2.76 / 8.2 / 11.8; 14.6; 6.5; 19 | 1.58 / 5.2 / 8.1; 9.5; 6.7; 4.3 |
| a message waits 2 ms for an entry | 6.71 / 51 / 78; 96; 5.2; 36 | 2.19 / 7.5 / 10.7; 13.9; 6.1; 12 | 1.62 / 5.1 / 7.5; 9.5; 6.6; 4.6 |
| no compression below 1 KiB | 4.92 / 21 / 34; 38; 6.3; 31 | 2.98 / 9.6 / 13.9; 16.2; 5.9; 17 | 1.56 / 5.9 / 9.1; 10.1; 6.4; 4.1 |

Steal time dominates the tails. Only the first two runs had a quiet host, and only round 3 compares all variants under equal conditions. Neither switch shows a gain there.

## Where the processor time goes

| threads of five nodes, in cores; rounds 1 and 3 | 0.3.0 | unchanged |
| --- | --- | --- |
| event loops | 3.87, 3.78 | 4.59, 4.45 |
| collector | 0.20, 0.22 | 0.52, 0.55 |
| WAL writers | 1.17, 1.08 | 1.15, 1.04 |
| segment writers | 0.23, 0.12 | 0.23, 0.22 |
| kernel time of all threads | 3.10, 2.84 | 2.56, 2.49 |
| wake-ups per second of the loops | 16,800, 16,000 | 6,500, 7,500 |
| wake-ups per second of the WAL writers | 27,300, 24,900 | 27,400, 24,700 |

So deliveries add neither wake-ups nor kernel time. The cost is Java code on the loops, which now run 90% of the time, and the collector.
One node's profile, on 8 cores with C2 and 64 clients, had 1,630 samples of the loop. Some rows overlap.

| work | share of the loop |
| --- | --- |
| apply | 20%, with 5% for received messages and 3% for sent ones |
| socket writes | 16% |
| encoding and decoding messages | 11% |
| ticks | 8% |
| `MessageDelivery` | 5% |
| compression; decompression, counting that on other threads | 0.6%; 3% |
| `CallScheduler` without its calls, divergence detection, slowness detection, apply workers | each under 0.3% |

On a shared machine, a node allocated 77 MB/s. The largest site, at 10%, was decompression in `SequenceTable`. With one buffer per block it still had 10%, in one
run on an overloaded machine, where a block presumably has few entries. Snapshots at full size and the client's callbacks were not measured separately;
`bench` took 1.1 cores with both releases.

## 8 and 4 cores

Nodes and `bench` shared an otherwise idle machine, with 64 clients and 200,000 accounts. Cells are p50 / p99 in ms of single runs of 8 to 10 s, with the seconds
of warm-up in parentheses. An asterisk marks a run with a profiler on one node. 0.3.0 uses C2 on 8 cores and only C1 on 4, so the compiler rule
does not explain the regression on 4 cores.

| variant | 8 cores | 4 cores |
| --- | --- | --- |
| 0.3.0 | 3.6 / 17 (10)\*; 2.0 / 8.4 (24) | 19 / 51 (12)\*; 19 / 77 (32) |
| default: C1 only | 13 / 53 (10)\*; 13 / 52 (24) | 79 / 244 (12)\*; 110 / 500 (16) |
| C1 with `C1MaxInlineSize=70`, `C1MaxInlineLevel=15`, `C1InlineStackLimit=30` | | 60 / 420 (16) |
| C1 and G1 with a pause goal of 10 ms | | 50 / 137 (16) |
| C2 | 4.6 / 26 (24)\* | 162 / 453 (32) |
| C2 with delayed profiling | | 35 / 169 (32) |
| reduced C2 | 4.9 / 35 (24); 4.4 / 18 (24) | 25 / 235 (32) |

Delayed profiling is `-XX:Tier3DelayOn=1 -XX:Tier3DelayOff=0 -XX:Tier0ProfilingStartPercentage=2000`. Reduced C2 adds `-XX:MaxInlineLevel=6 -XX:FreqInlineSize=50
-XX:InlineSmallCode=500 -XX:LoopOptsCount=5`. Pass them in `FENCELOG_NODE_JAVA_OPTS`, with `-XX:TieredStopAtLevel=4`. After 32 s on 4 cores, the compilers still took
1.33 cores with C2, 0.94 with delayed profiling and 0.35 with reduced C2.

**On 8 cores, the [C1-only rule](after-an-outage.md) is the largest cost:** it nearly triples the median. It exists for restarts, so those were compared too, in one run each on 8 cores.

| longest write stall | C1 only | reduced C2 | C2 |
| --- | --- | --- | --- |
| `chaos wiped-disk --scale 0.2` | 2.6 s | 2.6 s | 3.8 s |
| `chaos random --seed 273157385` | 8.6 s; **failed** with 40 violations | 8.8 s; **failed** with 80 violations | |

Reduced C2 doubled the violations of a scenario that already fails on this machine, so the rule stays. It is the first candidate once that scenario passes.
G1 was not tried with a full heap.

## Wrong guesses

- Deliveries were expected to cost wake-ups and kernel time. Both fell, because busier loops batch more.
- The call scheduler, the health measurement and the divergence detector were suspects. Together they take under 1% of a loop.
