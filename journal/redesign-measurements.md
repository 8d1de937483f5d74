# 0.5.0 in development against 0.4.0

[docs/performance.md](../docs/performance.md) has the method and the commands. Each table comes from its own 32-core machine, and lists each row's runs in order.
No run was discarded. 0.4.0 is `d44eb6f`, and ran under the newer commit's `targets.py --rounds 1`. The newer `bench` touches its heap first, so
0.4.0 got `FENCELOG_JAVA_OPTS='-Xms8g -XX:+AlwaysPreTouch'`. Latencies are in ms, and steal time is in processor seconds.

## Peak

| system | p50 | p99 | p99.9 | maximum | credit p99 | send lag p99 | server cores | steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.4.0 | 1.42 | 108 | 297 | 323 | 118 | 64 | 6.96 | 1.27 |
| `b86e8f7a` | 0.959 | 2.03 | 3.96 | 10.2 | 4.05 | 0.42 | 7.21 | 0.64 |
| model | 0.87 | 1.33 | 2.44 | 6.3 | | | 3.96 | 0.51 |
| 0.4.0 | 1.26 | 2.49 | 5.37 | 15.1 | 5.08 | 0.173 | 6.7 | 0.79 |
| `b86e8f7a` | 0.996 | 2.1 | 4.71 | 8.68 | 4.14 | 0.429 | 7.13 | 0.46 |
| model | 0.79 | 1.15 | 1.59 | 5.1 | | | 3.93 | 0.24 |
| 0.4.0 | 1.14 | 2.28 | 28.9 | 58 | 4.62 | 0.168 | 6.48 | 0.49 |
| `b86e8f7a` | 1.11 | 2.37 | 5.46 | 13.8 | 4.79 | 0.469 | 7.22 | 0.87 |
| model | 0.83 | 1.2 | 1.39 | 3.7 | | | 3.92 | 0.29 |

The cause of 0.4.0's two long tails was not investigated. [Its earlier runs](earlier-measurements.md) had a p99.9 of 4.4 to 6.5 ms, so these runs
establish a gain only at p50. The newer generator's send lag is about 0.25 ms higher at p99.

## Short rows

| row | system | p50 | p99 | p99.9 | maximum | credit p99 | server cores | steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| surge | 0.4.0 | failed | | | | | | |
| surge | `2f22b547` | 2.74 | 7.81 | 17.5 | 30.8 | 14.4 | 9.2 | 0.34 |
| surge | 0.4.0 | 5.46 | 78.5 | 130 | 147 | 115 | 9.69 | 0.34 |
| surge | `2f22b547` | 2.77 | 7.66 | 11.9 | 20.5 | 14 | 9.14 | 0.43 |
| surge | 0.4.0 | 5.09 | 30.8 | 47.2 | 60.9 | 53.3 | 9.71 | 0.31 |
| surge | `2f22b547` | 3.22 | 10.8 | 26.4 | 42.3 | 18.5 | 9.17 | 1.19 |
| capacity | 0.4.0 | no result | | | | | | |
| capacity | `2f22b547` | 8.57 | 30.4 | 45 | 74 | 53.1 | 10.8 | 0.37 |
| capacity | 0.4.0 | 8.73 | 39.6 | 107 | 157 | 55.7 | 12.1 | 0.63 |
| capacity | `2f22b547` | 8.81 | 32.7 | 50.9 | 89.3 | 57 | 10.9 | 0.32 |
| capacity | 0.4.0 | 9.03 | 40.8 | 97.3 | 158 | 57.5 | 11.9 | 1.29 |
| capacity | `2f22b547` | 6.32 | 25.6 | 44.9 | 75.1 | 45.2 | 10.9 | 0.21 |
| kill | 0.4.0 | | | | 142 | | | 1.89 |
| kill | `2f22b547` | | | | 136 | | | 0.67 |
| kill | 0.4.0 | | | | 116 | | | 0.44 |
| kill | `2f22b547` | | | | 77.1 | | | 0.25 |
| kill | 0.4.0 | | | | 164 | | | 1.08 |
| kill | `2f22b547` | | | | 130 | | | 0.75 |

The failed run had two `STATUS_AVAILABILITY` violations, of 1,787 and 1,248 ms. The three rows of a round shared a timeout of 155 s, which left
too little time for that round's `capacity`. Each `kill` had 8 elections, and no other run with a result had any.

## Keys, TLS and surge beside the model

One machine, whose host withheld processors in bursts of a few minutes. Two `surge` runs and two keyed runs of 0.5.0 fell into those bursts, and 0.4.0
timed out in them. So only the runs with little steal time compare the two. `production` was timed for 30 s instead of 60. The other rows ran with `--short`,
because the check of a full run takes minutes: 40 s at up to 250,000 keyed/s did not finish within 90 s. 0.4.0 has no `cluster up --tls`. No run gave a wrong answer.

| row | system | p50 | p99 | p99.9 | maximum | credit p99 | server cores | steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| production, 60 s | `78392302` | 3.5 | 12.2 | 20 | 44.1 | 19.9 | 7.98 | 65.4 |
| production | model | 0.82 | 1.22 | 2.65 | 8.1 | | 3.85 | 1.75 |
| production-plain | 0.4.0 | 2.87 | 7.43 | 22.8 | 54.8 | 12.6 | 8.03 | 5.9 |
| production | `78392302` | 2.72 | 8.57 | 14.4 | 30.4 | 14.1 | 8.02 | 10.1 |
| production | model | 0.95 | 2.08 | 3.49 | 7.7 | | 3.83 | 9.66 |
| production-plain | 0.4.0 | 2.59 | 7.59 | 40.2 | 72.6 | 12.9 | 8.02 | 1.66 |
| production | `78392302` | 2.49 | 6.96 | 12.3 | 24.6 | 12 | 8.1 | 1.41 |
| production | model | 0.82 | 1.27 | 3.14 | 9 | | 3.89 | 0.61 |
| production-plain | 0.4.0 | 2.19 | 5.57 | 10.8 | 31.5 | 9.11 | 7.96 | 2.15 |
| production | `78392302` | 2.48 | 8.14 | 13.8 | 22.9 | 13.8 | 8.1 | 1.53 |
| surge | model | 0.94 | 2.58 | 4.23 | 8.7 | | 5.26 | 8.33 |
| surge | 0.4.0 | 7.43 | 74.2 | 122 | 172 | 124 | 10.3 | 14.4 |
| surge | `78392302` | 12.9 | 48.9 | 61.3 | 90.9 | 86.9 | 9.94 | 111 |
| surge | model | 1.68 | 6.73 | 9.59 | 15.3 | | 4.72 | 39.9 |
| surge | 0.4.0 | timeout | | | | | | |
| surge | `78392302` | 5.63 | 54.1 | 66 | 112 | 101 | 10.4 | 58.6 |
| surge | model | 0.85 | 1.32 | 3.02 | 5.5 | | 5.15 | 1.06 |
| surge | 0.4.0 | 4.9 | 53.6 | 112 | 142 | 71.7 | 9.94 | 0.75 |
| surge | `78392302` | 2.95 | 11.9 | 33 | 46.5 | 20.9 | 10.5 | 1.43 |
| capacity-keys, 150,000/s | model | 0.88 | 1.24 | 1.8 | 13.6 | | 5.05 | 0.18 |
| capacity-keys, 150,000/s | 0.4.0 | 3.86 | 8.33 | 11.3 | 15.9 | 14.9 | 10.8 | 0.46 |
| capacity-keys, 150,000/s | `78392302` | 3.02 | 10.8 | 15.2 | 20.9 | 19.2 | 10 | 0.62 |
| capacity-keys, 150,000/s | 0.4.0 | 3.83 | 8.5 | 11.5 | 17.5 | 15 | 10.6 | 0.89 |
| capacity-keys, 150,000/s | `78392302` | 9.97 | 32.1 | 46 | 76.6 | 55.3 | 10.2 | 77.2 |
| capacity-keys, 150,000/s | 0.4.0 | timeout | | | | | | |
| capacity-keys, 150,000/s | `78392302` | 9.28 | 29.3 | 39.5 | 49.5 | 51.8 | 10.2 | 73.4 |
| capacity, 300,000/s | `78392302` | 12.8 | 35.5 | 44.9 | 65.3 | 60 | 12 | 54.2 |

## Peak on `1172dcb5`

Alternating runs on one 32-core machine whose host was busier than in the first table, timed for 30 s, without the model. Both generators had a resident heap of 8 GiB.

| system | p50 | p99 | p99.9 | maximum | credit p99 | send lag p99 | server cores | steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.4.0 | 1.63 | 153 | 420 | 467 | 172 | 0.59 | 7.07 | 20.7 |
| `1172dcb5` | 1.35 | 4.62 | 8.34 | 16.6 | 8.18 | 0.74 | 7.35 | 45.2 |
| 0.4.0 | 1.65 | 3.85 | 7.5 | 20.6 | 7.79 | 0.19 | 7.15 | 21.4 |
| `1172dcb5` | 1.27 | 5.1 | 8.53 | 14.7 | 9 | 0.73 | 7.26 | 12.6 |
| 0.4.0 | 1.42 | 3.06 | 8.49 | 17.8 | 6.16 | 0.18 | 6.94 | 12.4 |
| `1172dcb5` | 1.21 | 2.54 | 4.19 | 8.03 | 4.88 | 0.55 | 7.42 | 0.53 |

By the medians, p50 is 22% lower, p99.9 is equal, and p99 is 20% higher, within the spread of either system. The newer generator's send lag is higher in two pairs of three; that was not traced.
