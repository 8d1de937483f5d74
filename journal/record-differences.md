# A stronger compression of entries: not kept

**Problem.** On one machine, [the disk limits the capacity with keys](keyed-capacity.md), and each byte of an entry is written ten times and sent four times.
The [compression](call-cost.md#log-bytes) XORs only the first 64 bytes of each command. It misses the sender at a record's end, all but the first credit of a batch, and that a UUID's 36 characters hold 16 bytes.

[The patch](../experiments/record-differences.patch) XORs every part of a record with the same part of its predecessor, and packs a lower-case UUID. It keeps the coding of runs, and decompresses entries for clients of wire version 4.

The input was 702 entries that one node had proposed for `bench` with random keys and 40 shards. Every one was restored exactly. Cells are per transfer with its credit, and times are the best of 150 passes on a busy machine.

| | bytes | compress, ns | decompress, ns |
| --- | --- | --- | --- |
| uncompressed | 339 | | |
| the present compression | 259 | 296 | 150 |
| the patch | 226 | 433 | 266 |
| zlib, for comparison | 238 | | |

**It saves 13% of the log's bytes for 0.7 µs on five replicas**, a third of it on the leader's loop, which is the next limit. That did not justify a second stored format. The patch has no tests, and never ran in a cluster.

**Wrong guess:** a gain of a quarter, from 300 bytes. That figure was what the WAL writes per transfer, with its frames and their padding.
By counting fields, about 190 bytes are random: 95 of `bench`'s padding, the UUID, the key's ID in both the transfer and its credit, two hashes, and the accounts and amounts.
