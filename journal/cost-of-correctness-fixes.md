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
Each `bug-` file names its fix's cost in availability and formats.
