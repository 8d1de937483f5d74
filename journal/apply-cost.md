# What apply costs per transfer

Five nodes ran `keys-capacity-random` at 150,000/s, with 12 million accounts, on 14 processors of a busy machine. async-profiler sampled all five for 10 s, once.
Apply and the storing of its results took 3.6 µs per transfer on the five replicas together, which is 0.7 µs on each, credit included. That was 27% of the nodes' processor time.

| Work | µs on five replicas |
| --- | --- |
| Account tables and the ledger's other arrays | 0.82 |
| The ledger's rules | 0.62 |
| The outbox, of which the hash of each message is 0.2 | 0.49 |
| The payload's SHA-256 digest | 0.33 |
| Decompression | 0.25 |
| The key's insert | 0.20 |
| Copying into a segment block and the result cache | 0.19 |
| The inbox | 0.14 |
| The rest: cursors, sessions, results | 0.55 |

In another run, of 6,800 bytes allocated per transfer on all five nodes, apply took about 550: the results, their rows, and growing decompression buffers. The log's chunks and the decoding of bundles took 2,500.

## One cache miss per access was not prefetched

The first `LongTable.get` of an account took eight times as long as the second, although its slots were prefetched. It reads the page's size from the header, which often ends in the cache line after that of the array's length.
The prefetch now loads it too. A loop that prefetches 64 random keys of one of 40 tables, and then reads and writes each, ran twice in turn:

| Entries per table | ns per key, before | after |
| --- | --- | --- |
| 25,000 | 111 to 132 | 106 to 126 |
| 500,000 | 234 to 257 | 184 to 196 |

The gain of a whole cluster was not measured.

## What stands in the way

No other method is above a tenth of apply. The two hashes are part of the replicated format: the digest makes a payload's mismatch impossible to forge, and the message's hash lets replicas confirm it before it leaves.
