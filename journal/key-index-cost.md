# What the key index costs per key

## Problem

In a profile of one machine of the [national run](national-run.md), at 300,000 random keys/s, the index took 10% of the event loops and 6% of the process on the snapshot writer.
The samples, of 11,980 in all:

| where | samples | cause |
| --- | --- | --- |
| the payload's SHA-256, on every replica | 294 | the native provider of TLS had precedence, and its JNI calls cost more than the digest |
| the memory filter and the hash table, on the leader | 506 | cache misses: a slot had no hash, so each collision read an entry, and growth read all |
| adding to the filter | 184 | one cache miss after another |
| sorting and writing a flush | 130 | three comparison sorts, of which two were of the absent time |
| merges | about 350 | a key was rewritten whenever its run could quadruple, through a binary heap |

Apply also allocated an ID, a verdict, a digest, a result and a list element for each key on each replica.

## Changes

- Apply writes each entry in its stored layout (`KeyBuffer`), and the memory table copies it into a chunk that an earlier table has used.
- Digests use the JDK's provider.
- A slot holds 32 bits of the hash. A batch first loads all its filter blocks and slots.
- A flush distributes its entries by digest in two passes, and loads 32 entries and filter blocks ahead.
- A table holds up to 8 MiB instead of 2, and a merge waits until it multiplies its largest source by seven instead of four. It selects the next entry from cached prefixes, without branches.
