# Stalls after the redesign

## What was measured

[The table](earlier-measurements.md#eight-cores) is of `2f22b547` against `d44eb6f`. Backlogs alone no longer stall a shard. Restarts still do.
The other `chaos` scenarios passed three times, except that one `paused-leader` run reached only 13,362 of its 50,000 uncommitted records.
A fourth `wiped-disk` run stalled for 9.6 s. Under `keys-overload`, 17,000 to 28,000 transfers/s committed during the load, against 49,000 in the one run of 0.4.0 that passed.

`chaos random` on 8 cores, longest stall in seconds, one run per seed and release on the same machine:

| seed | 9102 | 9104 | 9105 | 9106 | 9107 | 9108 | 9109 | 9110 | 9111 | 9113 | 9114 | 9115 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `2f22b547` | 16.9 | 4.9 | 3.2 | 4.5 | 9.6 | 1.9 | 0.5 | 12.9 | 9.4 | 3.3 | 3.0 | 7.0 |
| 0.4.0 | 6.7 | 2.6 | 3.3 | 4.2 | 10.8 | 2.4 | 1.9 | 3.6 | 8.4 | 3.2 | 3.9 | 5.1 |

## Seed 9102

It reproduces: twelve more runs stalled for 9.2 to 21.0 s. The logs show three patterns, none traced to its cause.

- After the final kill of all nodes, the two nodes that were behind install about 20 to 40 snapshots each, over up to 8 s, while a majority needs them.
- In two runs, two restarted nodes made little or no progress in their recovery for 14 and 22 s.
- New leaders step down after 500 ms because live followers do not answer on the replication connection, which is sometimes congested.

A wrong guess: a recovering replica repeats its `LogFetch` every 100 ms, and each copy costs the donor a chunk on that connection. Neither remedy shortened the longest stall, so neither was kept.

| variant | longest stall of six runs, s |
| --- | --- |
| the donor ignores a fetch while the connection is congested | 11.3, 14.6, 12.6, 10.2, 16.1, 12.7 |
| that, and the intervals between repetitions double | 10.1, 12.8, 10.8, 10.2, 12.0, 11.3 |

## Simulator seeds 1 to 100,000 on `5aebd77a`

Six fail.

| seeds | cause |
| --- | --- |
| 64741 | A follower installs the snapshot of a deliberately diverged leader. The manual describes this, and the check does not model it |
| 75573 | A diverged replica installs a correct snapshot before the next hash check, so it never halts |
| 9142, 50138, 59538, 84392 | A backup's fetch times out after 2 s. The first three have a transfer limit of 160 to 290 kB/s. While a catch-up is active, the backup's weight gives it 2/258 of that, so one chunk takes longer than the deadline. This is calculated, not confirmed by a fix |

## Power loss on `5aebd77a`

Five 8-core machines lost power one after another at 100,000 transfers/s, and then started together. One run had no violation, and its longest stall was 3.2 s.
The promise check passed seeds 746 and 747, with 150 s of faults each.
