# What the fixes of 0.5.0 cost at peak

1e01aa45 and 4fc93681 ran the peak workload alternately, three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores. The checker found no violation.

```sh
benchmarks/targets.py peak -s new=. --rounds 1 --override '{"durationSeconds":50}'
```

| measure | 1e01aa45 | 4fc93681 |
| --- | --- | --- |
| commit p50, ms | 1.02, 0.92, 0.96 | 1.02, 0.94, 1.07 |
| commit p99, ms | 2.15, 2.00, 2.08 | 2.09, 2.02, 2.35 |
| commit p99.9, ms | 5.8, 6.8, 3.6 | 3.4, 4.6, 4.6 |
| credit p99, ms | 4.3, 3.9, 4.2 | 4.3, 4.1, 4.7 |
| server cores | 7.33, 7.16, 7.21 | 7.25, 7.13, 7.27 |

The ranges overlap for every measure. This workload uses sessions, so it does not show the SHA-256 digest of keyed payloads.

1e01aa45 and 00057c87 ran two keyed workloads in the same way: `production` with TLS for 35 s, and `keys-restart` on 8 cores.

| measure | 1e01aa45 | 00057c87 |
| --- | --- | --- |
| `production` p50, ms | 3.33, 2.97, 3.35 | 3.13, 3.92, 3.62 |
| `production` p99, ms | 8.0, 7.9, 7.9 | 9.0, 9.9, 8.8 |
| `production` p99.9, ms | 13.4, 13.3, 12.8 | 14.8, 14.9, 13.1 |
| `keys-restart` stall, s | 3.7, 4.7, 3.7 | 3.8, 4.0, 3.8 |

The median p99 of `production` is 14% higher. No run attributes that to one fix.

## Confirmed results at peak

1e01aa45 and f0bcd9f9 ran in the same way: the peak workload for 42 s, and `production` with TLS for 35 s. Replies, messages and queries now wait for a majority's results.

| measure | 1e01aa45 | f0bcd9f9 |
| --- | --- | --- |
| peak p50, ms | 1.08, 1.18, 1.04 | 1.60, 1.70, 1.50 |
| peak p99, ms | 2.25, 2.75, 2.38 | 3.61, 3.72, 3.17 |
| peak credit p99, ms | 4.5, 5.2, 4.7 | 7.7, 7.8, 6.5 |
| `production` p50, ms | 2.6, 3.4, 3.5 | 11.1, 15.0, 12.9 |
| `production` p99, ms | 7.1, 9.7, 8.5 | 30.4, 35.2, 36.4 |
| `production` credit p99, ms | 14.0, 19.0, 16.5 | 48.6, 55.6, 57.9 |

The keyed `production` workload takes four times as long, which no run attributes to one fix. Before queries were confirmed, c116dceb had a peak p50 of 1.48, 1.32 and 1.46 ms, against 0.99, 1.02 and 0.98.

## The last code of 0.5.0

1e01aa45 and d9ae68b5 ran the peak workload alternately for 50 s. In three runs the host withheld much processor time, so only the others compare the releases.

| measure | 1e01aa45 | d9ae68b5 |
| --- | --- | --- |
| processor time withheld, s | 116, 193, 7 | 224, 2, 3 |
| commit p50, ms | 2.2, 1.79, 1.06 | 4.97, 1.70, 1.90 |
| commit p99, ms | 8.7, 7.0, 3.3 | 43.9, 3.7, 4.2 |
| commit p99.9, ms | 13.5, 11.3, 7.5 | 61.5, 7.4, 7.9 |
| credit p99, ms | 14.0, 11.4, 6.5 | 83.3, 7.7, 8.7 |
| server cores | 6.97, 7.06, 7.37 | 5.77, 6.83, 6.78 |

On such a machine, 74d6e0ed passed each of the 13 `chaos` scenarios once at full size. The longest stall was 2.8 s, in `trimmed-verdicts`.

## Restarts on 8 cores

Replies and messages now wait until [a majority has computed them](bugs/diverged-leader-answers.md). These runs precede and follow that fix and several others; they did not alternate.
Three clusters ran side by side on the same kind of machine, each on its own 8 cores, with `benchmarks/targets.py ROW`. A cell has each run's longest stall in seconds. Those of failed runs are lower bounds, except for the seed.

| row | 708093a7 | fa92c3eb and its successor |
| --- | --- | --- |
| `chaos:old-disk` | 4.0, 3.6, 3.5 | 4.0, 3.5, 3.4 |
| `chaos:wiped-disk` | 3.1, 3.7, 3.7 | 4.8, 4.0, 4.4 |
| `chaos:trimmed-verdicts` | 4.4, **5.3**, 3.9 | **5.3**, 4.5, 4.6 |
| `sessions-restart` | **6.9, 6.1, 5.6** | **8.1, 5.8, 6.6** |
| `keys-restart` | not run | **10.9, 5.7, 6.9** |
| `chaos random --seed 9102` | 4.8, **5.4, 5.4** | not run |
| `chaos:paused-leader` | 0.6, 0.8, 0.8 | **no result**: one run timed out after 150 s, and two failed just before that, without a violation |

The backlog after a restart also drains more slowly: `old-disk` averaged 10,400 to 11,500 commits a second, against 18,900 to 25,000.
Two later entries trace [`paused-leader`](bugs/slow-link-shrinks-budget.md) and [the stalls](bugs/restart-stall-on-eight-cores.md).

Each `bug-` file names its fix's cost in availability and formats.
