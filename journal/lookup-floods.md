# Floods of lookups

## Problem

After an incident, callers ask what became of their old payments, all at once. Those lookups and Resolves had their own budgets, but shared two resources with new transfers in order
of arrival: the event loop's iterations, and the key readers, which every new random key needs too. The budgets allowed up to 8 MiB, or about 25,000 lookups, ahead of a transfer's own.

## Options

| Option | Verdict |
| --- | --- |
| A class of their own | Not built. Clients of wire version 4 close the connection on an unknown class |
| Fixed time slices, as for polls | [Tried before](side-path-isolation.md) for the Resolves of sessions. It bounds the loop's time, but not the readers' queue |
| **Limit the started lookups while the node takes appends** (`LookupGate`) | Chosen. It bounds both, and a slower disk or a busier loop lowers the rate of lookups by itself |

The limit is 32 per node. It rises with the distance to the followers and with the started appends, so that neither a distant nor a saturated cluster starves its lookups.
The Resolves of sessions are exempt, because their appends wait for them after a failover. A keyed append also no longer scans the queued Resolves for one of its session.

## Result

`benchmarks/greedy-client/run key-none key-appends key-lookups key-resolves` on an idle 32-core machine, one run of 9 s per cell. A small client sends 200 keyed writes a second. The greedy
one keeps 40,000 calls in flight, on a million old keys that are all in memory or in the page cache. The second column of each pair also has the other changes since 0.5.0.

| Greedy client | Its calls/s, 0.5.0 | with the gate | Small client's p50 / p99 in ms, 0.5.0 | with the gate |
| --- | --- | --- | --- | --- |
| none | | | 2.0 / 5.0 | 1.8 / 4.5 |
| keyed appends | 330,000 | 393,000 | 11.5 / 57 | 12.0 / 31 |
| lookups | 353,000 | 199,000 | 3.4 / 12.1 | 2.5 / 6.4 |
| Resolves | 280,000 | 257,000 | 5.3 / 23 | 5.5 / 9.2 |

## What remains

The flood of Resolves still triples the median. Probably those of keys in memory are answered at once, so that only the time slice of fences limits them. Keys that are read from the disk, where the gate should gain most, were not measured.
