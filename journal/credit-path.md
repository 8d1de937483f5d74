# A cheaper path for credits, and waits that follow the distance

## Problem

Nearly every transfer sends a credit, over 1,560 pairs. On [nine machines](regions-first-run.md), credit lag had a p99 of 428 ms, and of 1,852 ms with a region down. `peak`'s had [risen from 9.9 to 13 ms](time-breakdown-0.6.0.md).

Five nodes ran `keys-capacity-random` at 140,000/s on 14 processors of a busy machine, with p50s of 104 and 77 ms, so both runs were saturated. async-profiler sampled three nodes' time and two nodes' allocations for 8 s.
Figures are per transfer, on all five nodes. "After" has the ring, one confirmation per apply and the new receipts. **Unchanged work was 12 to 20% faster in the second run**, so only the outbox's time shows a gain.

| Work | µs before | after | bytes before | after | % of a server of the [national run](national-run.md), before |
| --- | --- | --- | --- | --- | --- |
| Outbox | 2.70 | 1.66 | 2,090 | 343 | 2.8 |
| Sending | 0.86 | 1.33 | 211 | 136 | 2.2 |
| Receiving | 0.38 | 0.37 | 191 | 136 | 0.8 |
| Inbox | 0.45 | 0.52 | 120 | 5 | 0.6 |
| Receipts and acknowledgements | 0.76 | 0.60 | 173 | 40 | 1.0 |
| **Credits** | **5.2** | **4.5** | **2,785** | **660** | **7.4** |
| Proposing, without compression | 0.57 | 0.42 | 781 | 658 | 0.8 |
| The ledger | 4.26 | 3.68 | 259 | 262 | 7.3 |
| The key's part of apply | 1.46 | 1.15 | 492 | 477 | 2.7 |
| The rest of `ShardState.apply`, without decompression | 2.25 | 1.85 | 617 | 557 | 2.3 |
| Event loops | 33.6 | 29.1 | 14,707 | 12,025 | 75.5 |

Of the outbox's remaining bytes, 300 are snapshots. The rest of apply allocates per entry, per reply of a leader, and for the key index.

## Changes

**One ring per shard.** Each pair had two arrays, which doubled and shrank once per acknowledgement. Rows of all pairs are now consecutive in one array, and link backward to the pair's earlier rows, so a send writes only warm memory.
The apply rules, hashes, snapshots and spilled chunks are unchanged. Finding a row follows links, which is why sending became dearer.

The other changes ran in the simulator, which gives exact counts but takes no processor time: [credit-lag.patch](../experiments/credit-lag.patch). One of 40 shards on five nodes commits 30,000 transfers at 7,500/s, a shard's rate in the national workload.
Lag is from the commit to the credit, in ms. Each row is one seed.

| Round trip; fsync; payees' shards | Version | Lag p50 | p99 | Spilled | Commands sent | Receipts |
| --- | --- | --- | --- | --- | --- | --- |
| 20; 2; 39 | fdf20e75 | 44 | 53 | 0 | 10,628 | 2,511 |
| | new | 53 | 65 | 0 | 6,061 | 1,240 |
| 20; 40; 39 | fdf20e75 | 78 | 95 | 0 | 5,273 | 2,511 |
| | new | 81 | 102 | 0 | 5,359 | 1,271 |
| 100; 2; 39 | fdf20e75 | 204 | 223 | 0 | 3,427 | 2,598 |
| | new | 204 | 220 | 0 | 3,403 | 1,300 |
| 20; 120; 39 | fdf20e75 | 125 | 610 | 3,208 | 984 | 2,210 |
| | new | 125 | 491 | 0 | 1,227 | 1,271 |
| | new, with the old backlog limit | 125 | 491 | 3,201 | 1,248 | 1,271 |
| 100; 2; 1 | fdf20e75 | 305 | 453 | 17,280 | 73 | 826 |
| | new | 204 | 230 | 0 | 111 | 144 |
| | new, with equal windows | 274 | 329 | 0 | 69 | 102 |

- **Pacing.** With 27 nodes, credits make each iteration write to every peer, and sockets were 21% of a server's time. Busy routes now send together once per commit latency. That costs 9 ms of lag in the first case, and saves 43% of the commands, each of which five replicas apply.
- **Windows follow use.** An equal share was 100 KB, so one pair carried under 1,000 credits per round trip and commit.
- **The backlog limit.** A shard's share was 410 KB, or 0.4 s of that rate by calculation, which a slow commit at each end exceeds. It then spilled credits that were merely in flight.
  The limit protects small heaps from [fan-out](bugs/fan-out-of-all-shards.md), so format 5 raises it only for entries that send at most 512 bytes per record.
- **A pending receipt restarts the timeout.** A slow commit was taken for a lost delivery, which stopped the pair for a round trip. It changed none of these runs, whose pairs always had some progress to report; `DeliveryPacingScenarioTest` has a case where it does.
- **A credit waits for an entry for two commit latencies**, not for 10 ms and a tick.

## On one machine

fdf20e75 and 41a9dee1 alternated on 32 idle cores, with `targets.py --short`.

| | fdf20e75 | 41a9dee1 |
| --- | --- | --- |
| `peak`: credit p99, ms | 12.6, 13.4, 11.8 | 10.5, 12.5, 11.5 |
| `peak`: p50; p99 | 1.89, 2.16, 1.55; 6.4, 7.5, 6.1 | 1.86, 2.24, 1.68; 6.4, 8.1, 7.2 |
| random keys at 170,000/s: p50; p99 | 14.9, 12.6, 7.8; 48, 35, 26 | 12.5, 14.4, 7.8; 34, 38, 24 |
| the same: credit p99; server cores | 90, 72, 53; 11.5, 10.3, 10.1 | 71, 79, 52; 10.4, 10.4, 10.1 |

**Five nodes show no gain in capacity beyond the noise**: 2% of the loop was the most to expect. `peak`'s credits are about 1 ms faster at p99, and still slower than 0.5.0's 9.9 ms.

## Across regions

Pacing ran by itself, with its longest interval at 20 ms and at 0: nine processes in three zones 20 ms apart, with TLS, 12 shards and 25,000 keyed transfers/s, which gives a pair the national rate.
They had 14 processors of a busy machine, and were timed for 10 s. The rows are in the order of the runs, and none had a violation.

| | Server cores | p50 ms | p99 | Credit p99 | Steal, s |
| --- | --- | --- | --- | --- | --- |
| paced | 5.45 | 76 | 151 | 307 | 26 |
| not paced | 6.64 | 68 | 123 | 236 | 15 |
| not paced | 6.30 | 74 | 147 | 275 | 23 |
| paced | 5.57 | 71 | 140 | 274 | 10 |

**Pacing saves 12 to 18% of the servers' processor time, and no run shows a shorter wait.** Credit p99 was 71 ms higher in the first pair of runs and equal in the second, where the steal was lower.
It stays because a region's loss needs that headroom. A comparison on idle processors gave no result: its time limit was too short for the new version's two runs.

In the second national run, the path of credits was 5.2% of a server's time, and 3.6% on its event loops.

## Next

- Compare 0, 20 and 40 ms of pacing on separate machines, where packets are the limit. By calculation, credits are at most 4,700 of a machine's 34,000 packets a second.
- Let a held route join a frame that its peer gets anyway, and send receipts with the paced deliveries. Both save packets, and the first shortens the lag.
- Credit lag with a region down has not been measured at full size with these changes.

## Not built

| Option | Why not |
| --- | --- |
| One peer message per destination node | The messages to a node share one write already. Their framing and headers were about 0.15% of a server in the national run |
| One log command for the deliveries of all sources | Subscribers of 0.5.0 decode entries themselves, and know only batches of one session. The 37 bytes of a delivery's header compress against its neighbour's |
| A ring of row indexes per pair, in place of links | One more cold cache line per send on five replicas, to save the leader's walk |

## Wrong guesses

- That credits were 19 to 28% of the loop. That figure included the ledger's rules for them; the path itself was 15% here, and 10% in the national run.
- That spilling caused the lag with a region down. The simulator's lag does not depend on it, though there a spilled chunk is read without processor time. That run's reads had a p99 of 2.5 s too, so its loops' queues are the likelier cause.
