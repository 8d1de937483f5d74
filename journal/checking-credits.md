# Checking every credit of a run

## Problem

Clients see the offset of a transfer, but not that of its credit. With retention, most credits are trimmed before the checker
reads the log. The old checker took each such offset for a foreign record, and would have left every balance unchecked.
A run can have 70 million transfers.

## Options

| Option | Cost at 70 million transfers (estimated) | Verdict |
| --- | --- | --- |
| Subscribe to all shards and record each credit | doubles the history, and loads the servers that are being measured | No |
| Keep each transfer's payee and amount until its target is replayed | 1.1 GB | No |
| One weighted sum per shard | nothing | It cannot name the account, or leave out those whose transfer has a trimmed result |
| A sum per payee, only for trimmed shards | 0.3 GB for 12 million accounts | Chosen |

A shard is replayed without its trimmed credits. What remains of each final balance must equal the sum of that payee's transfers.
Retained credits are still compared one by one, through four bytes per transfer and per credit. The target's counters before and
after the run say how many trimmed offsets are credits; a wrong counter shows as a missing record or a wrong balance.

A generated history of 70 million transfers over 12 million accounts, with every record trimmed, took 97 s to check with six threads
and a 6 GiB heap, on a 32-core machine with a load average of 50. The checker named the one account that had been overpaid by 1.

The price is paid by reads: one from before the retained log may include any part of its account's trimmed credits. Reads of
accounts without a trimmed credit, and all reads within the retained log, stay exact.

## Remote clusters

`bench --servers` used to declare all nodes impaired for the whole run, and then printed a longest stall of 0 ms. It now takes
impairment from each node's own status, so the 5 s limit is checked there too.
