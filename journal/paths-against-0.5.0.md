# HTTP, lookups and hot accounts against 0.5.0

## Question

The main job was rebuilt for 0.6.0, and measured with `bench`, to whose inputs it is tuned. Any other path that is over 25% worse than in 0.5.0 counts as a regression.
`benchmarks/paths.sh` times each with other inputs: sparse account numbers, keys that are no UUIDs, memos of any length, and a payer distribution that is not Zipf's. It runs on either release, with that release's client.

## Result

`b744f0d5` and `12d12821` alternated three times on an idle virtual machine with 32 cores, with five nodes and 40 shards. Each phase lasted only 1.3 s, so these are no sustained rates.
The capacity is that of a closed loop: 4,096 Java calls, 480 lookups or HTTP calls, or 60 batches of 100 in flight. It includes the delivery of all credits. No answer was wrong.

| Path | Thousands/s, 0.5.0 | 0.6.0 | Fixed rate | p50 there in ms, 0.5.0 | 0.6.0 |
| --- | --- | --- | --- | --- | --- |
| Transfers, on cold nodes | 167, 160, 157 | 235, 206, 224 | 20,000 | 2.1, 2.3, 1.9 | 1.9, 1.8, 2.4 |
| One payer | 115, 124, 115 | 245, 233, 226 | 20,000 | 1.7, 1.8, 1.3 | 2.0, 1.6, 2.5 |
| One payee | 255, 259, 294 | 384, 382, 384 | 20,000 | 1.5, 1.2, 1.3 | 1.5, 1.3, 1.2 |
| Balance reads | 502, 454, 492 | 1,126, 887, 1,066 | 20,000 | 0.42, 0.40, 0.37 | **0.65, 0.68, 0.79** |
| Java lookups of transfers | 26, 26, 29 | 87, 82, 85 | 2,000 | 0.91, 0.99, 0.86 | **1.7, 2.0, 1.8** |
| Java Resolves of those | 29, 27, 28 | 82, 78, 87 | 2,000 | 0.88, 0.88, 0.82 | **1.2, 1.4, 0.81** |
| Resolves of new keys | 382, 445, 482 | 474, 414, 515 | 20,000 | 1.0, 1.1, 1.1 | **1.5, 1.6, 1.5** |
| HTTP balance reads | 75, 74, 76 | 69, 64, 79 | 10,000 | 0.78, 0.84, 0.70 | **1.1, 1.2, 1.0** |
| HTTP lookups of a verdict | 90, 83, 86 | 84, 87, 84 | 2,000 | 0.59, 0.63, 0.51 | **0.57, 1.1, 1.2** |
| HTTP lookups of a posting | 74, 84, 106 | 66, 70, 69 | 2,000 | 0.59, 0.62, 0.50 | **2.2, 2.2, 2.1** |
| HTTP batches, in transfers | 131, 140, 170 | 224, 231, 233 | 20,000 | 4.7, 4.7, 4.2 | 5.5, 5.4, 4.8 |
| HTTP transfers | 62, 65, 71 | 67, 73, 75 | 10,000 | 1.6, 1.4, 1.4 | 1.5, 1.4, 1.3 |

No capacity is 25% lower, and one account takes more than twice the goal of 100,000 debits or credits per second. **The bold medians are over 25% longer.**

With `-Dfencelog.ioThreads=0`, one run of `d0a45d68` had medians of 0.57 ms for balances, 1.3 for Java lookups and 1.3 for Resolves of new keys. So waking the I/O threads explains about half of the increase at most. [A later entry](low-load-latency.md) has the causes.

The rows `hot-payer` and `hot-payee` of `benchmarks/targets.py` each committed 100,000 transfers/s of one account, and 25,000 others, on 14 cores of a busy machine. Their p99 was 325 and 107 ms there; no idle machine has run them.
On those cores, `keys-lookups` did not sustain its 50,000 lookups and Resolves per second beside 25,000 transfers: their p99 was 8.6 s, probably because [they yield to appends](lookup-floods.md).

## Lookups

A lookup of a posting now returns the record, and a Java lookup of a transfer between shards always read it for the credit. That read was a `Describe` for the generation, and then a page, which is a whole block of 64 KiB.
It is now one `ReadRecords`, and the leader decodes only that record. An ordinary read remains for a payload of 1 KiB or more, and for a record that the leader lacks.

| On 14 cores of a busy machine, one run each | 0.5.0 | Before | After |
| --- | --- | --- | --- |
| Java lookups/s | 9,850 | 18,170 | 57,812 |
| HTTP lookups of a posting per second | 54,580; 56,275 | 14,298 | 21,962 |

The last figure is limited by the processors, on which a lookup takes three times as long as in 0.5.0; the idle machine has enough of them.
A request that returns the verdict and its record together would save one of the two calls. It was not built: by the profile, it would save about a third of that time, and the block must be read either way.
