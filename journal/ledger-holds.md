# Holds and their expiry

## The problem

Holds built from an escrow account captured each other's money, and nothing released a forgotten one. A hold must end exactly once, whatever the order of its retries,
a void, a capture and its timeout. Ten million open holds must fit a 4 GiB heap, and their expiry must cause no stall. [Machine version 2](ledger-version-2.md) has the records.

## A void that overtakes its hold

A terminal that times out sends a reversal, and its authorization may arrive afterwards. `apply` sees no open hold, and cannot tell one that has ended from one that is still to come.

| Option | Verdict |
| --- | --- |
| A tombstone in the ledger | Each void of an ended or unknown hold would keep heap for good |
| The client resolves `holdKey` first | A raw append, or a client in another language, would skip it |
| The leader resolves `holdKey` first | Chosen. The key index already stores a never verdict for good, on disk. A void of a known hold costs one lookup |

`StateMachine.findPrerequisiteKey` names the key. The append waits in the per-session queue of `DestinationChecks`, so later records of its session keep their order.
Resolving inside the void's own key reservation would deadlock two voids that name each other. Outside it, the void could cancel a hold and then be refused, so the leader first looks
up the void's key, and runs the machine's checks. That also protects recoveries: a void that is replayed before its hold is refused, and the hold can still be replayed.

A session has no error for one record except `STATE_FULL`, and `HISTORY_LOST` would end the whole session. So a final error of the Resolve arrives there under that code, with its own in the message.

## Expiry

| Option | Verdict |
| --- | --- |
| Compare the time when an account is used | Needs a list of holds per account, and a query has no time, so an idle account would show its hold for good |
| A periodic sweep alone | A capture could succeed after the deadline, until the next sweep |
| A record for each expiry | Subscribers would see it, but it needs a message to the own shard, and a state for a hold whose message is skipped |
| `onDeadline` before an entry's first append, and `AdvanceTime` on an idle shard | Chosen. A busy shard logs nothing for it, and a shard without holds pays one comparison per entry |

`onDeadline` advances a clock in the ledger's state, and releases at most 128 holds. A hold counts as expired by that clock, so a backlog delays the release but allows no capture.
A closed shard makes no call, so the clock stands still, and the machine needs no notion of recovery. The first design called it for every entry. That was wrong: an entry with
the time of a recovery can precede the one that closes the shard, and would expire the holds whose captures are about to be replayed.

## Memory

A hold is a row of 7 values in a `LongArena`, an entry in a `LongTable` from 59 bits of its request ID, and an entry of 2 values in a 4-ary heap. `LongTable` gained removal by backward shift, so no tombstone
accumulates. Rows with the same 59 bits form a chain, because a caller can find such keys with 2^30 digests. Ended holds leave their rows to later ones, and no page is freed.

`HoldCost 10000000`, with 40 ledgers and random deadlines, on a busy 32-core machine:

| Measure | Result |
| --- | --- |
| Live heap per hold | 104 bytes, so 1.04 GB; the ledger's estimate is 106 |
| Snapshot per hold | 84 bytes |
| Expiry of all at once, in two runs | 3.1 and 3.4 µs per hold. Per entry: median 0.40 and 0.43 ms, maximum 4.0 and 3.4 ms |

Shenandoah reported 153 used bytes per hold after `System.gc()`; the 104 are the serial collector's.

## Cost on a cluster

`CardCost` ran twice on five nodes with 40 shards, while other work kept a load average near 90 on the 32 cores. Each run has four alternating rounds of 150,000 payments with random keys, of which the first warms up.

| Measure | Run 1, on 11 cores | Run 2, on at most as many, with 32 releases per entry |
| --- | --- | --- |
| CPU time of a hold with its capture, in keyed transfers | 1.62, 1.34, 1.96 | 2.13, 1.57, 1.98 |
| p99 and maximum wait at 2,000 transfers/s, before a million holds expire at once | 13 and 23 ms | 49 and 109 ms |
| The same in the 10 s from just before that expiry | 63 and 113 ms | 59 and 101 ms |

In both runs the sampled accounts had no hold left after those 10 s. The noise is larger than the difference between 32 and 128 releases, so the limit stayed at 128.

With [links](ledger-statements.md), three rounds of 300,000 payments on five nodes and 14 cores gave ratios of 1.73, 1.93 and 2.18.

`CardCost` then placed ten million holds on one node with a 4 GiB heap and all 40 shards, which shared three busy processors with the client. Its live heap was 1.26 GB, and its state 49% of the limit.
All expired at once, and the sampled accounts were free after 26 s. At 2,000 transfers/s, p50, p99 and the maximum were 3.5, 72 and 107 ms before, and 23, 75 and 108 ms in the first 9 s of the expiry.

Later, on 14 cores of a busy machine and with 4,000 payments in flight, `CardCost` gave these ratios in the three rounds after the first. The goal is at most 2.5.

| A hold with its capture, in keyed transfers | CPU time | Elapsed time |
| --- | --- | --- |
| Five nodes | 1.53, 2.12, 2.29 | 1.79, 2.18, 2.23 |
| Five nodes, with a later build | 1.88, 2.09, 1.87 | 1.83, 1.95, 1.98 |
| One node | 1.47, 1.91, 2.20 | 2.05, 1.76, 2.46 |
| One node, again | 2.06, 2.42, 2.15 | 1.79, 2.37, 1.98 |

The ratio rises as the code is compiled, since transfers gain more. Both runs on one node then placed ten million holds in a heap of 4 GiB, where they took 49% of the state limit, and let all expire at once.
At 2,000 transfers/s, p50, p99 and the maximum were 0.7, 2.8 and 7.5 ms before, and 16, 27 and 40 ms during the expiry, which took 21 s. The other run had 0.8, 8.3 and 19 ms, and 17, 37 and 55 ms.
The median is an iteration in which all 40 shards release 128 holds each.

## Under faults

`chaos cards --seed 1 --scale 0.2 --duration 60` failed twice, with 3 and 8 violations of `MINORITY_REFUSAL` and no other. Each was a write that was answered in about a millisecond while three nodes were down,
at an offset from long before. They were repetitions of settled keys, which the guarantees let a leader answer until it steps down; no earlier scenario had combined those with an outage.
The check now exempts a write only if a client had its verdict before it was sent. The history of the second run, with 503,327 commits, 11,530 holds that lost to their void and 2.4 million balances, has no violation under it.
Seed 2 then passed, and a small run with the seeded bug `hold-captured-twice` failed with 1,809 violations.
A repetition whose first answer was lost is still reported, although the guarantees allow it too.

## Open

- A hold first could outlast the retention of its key. Since an expired key [can be used again](key-times.md), the key now lasts until the hold's timeout.
