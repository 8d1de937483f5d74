# Load from several machines

**Problem.** The target is 300,000 keyed transfers/s on 200 million accounts for over ten minutes, from three machines. `bench` kept a history of 130 bytes per transfer, read every
retained record and every balance twice, and held a list of all accounts. Concurrent processes could check their own requests, but no balance that another had changed behind a trim, and their percentiles could not be combined.

## The check

| Option | Verdict |
| --- | --- |
| Merge the generators' histories, and check them as one | Not built: about 30 GB to copy, and the order checks compare times of one clock |
| Give each generator its own accounts, as a trial generator did | Rejected: no account is popular across generators, and a hot payee's balance is checked by nobody |
| Shared accounts, sums that add up across generators, and sampled balances | Chosen |

A sample of 20,000 of 200 million accounts alone would miss nearly every single wrong transfer. Three sums per shard cover all transfers: its number of records, the change in the sum of its balances,
and a hash of its pair numbers. The hash of number n is F(n) - F(n - 1), so the sum over all generators must equal F of the shard's last counter minus F of its first, and nobody stores a set.
An amount that reaches a wrong account of the right shard is found by the audit's hashes or by the sample.

`merge` needs no connection. Each generator reads the ledger before and after its load, with the shards' end offsets. A final reading counts if its offsets exceed every offset that any generator
had acknowledged, which holds for the generator that finished last. So the check trusts no clock.

Balance reads are not checked, since that needs the order of all generators' writes. Runs with a history check them.

## What one generator does

One machine with 32 cores: the generator on 8, and ten nodes with one replica of each of 40 shards on the other 24, so that the cluster was not the limit. The workload was `national` with TLS and
`--sample-check`, 32 MiB of retention, and 18 s measured after 24 s. Each row is one run, with no violation and no refusal.

| accounts | funding | finding them funded | committed/s | p50, p99 ms | send lag p99 ms | cores of the generator |
| --- | --- | --- | --- | --- | --- | --- |
| 200 million | 104 s | 20 s | 299,225 | 5.2, 60 | 3.2 | 6.5 |
| 12 million | 8.1 s | 2.2 s | 300,393 | 4.0, 47 | 3.4 | 6.4 |

Funding five replicas was not measured. A run's preparation reads its share of the balances, so `--start-at` must leave time for that.

**A wrong guess.** In 0.5.0, transfers at 150,000/s waited [outside the nodes](time-breakdown.md), and the generator's single I/O thread was the suspect. With keyed appends that carry their session,
one transport and four gave the same waits on five replicas: p50 10.6 and 10.8 ms, p99 37 and 32, with 2.0 and 4.4 cores. Existing workloads therefore keep their number of transports, and `national` sets four for headroom.

## Regions on one machine

Relaying TLS bytes unread would have been cheaper, but the proxy would not know which node dialed, because TLS 1.3 encrypts the certificate, and could not drop whole frames. It therefore decrypts with the local cluster's keys,
and presents each side's certificate to the other. The nodes do the same cryptographic work as without it. The proxy is one process, so it has only been used up to 5,000 transfers/s with nine nodes and TLS.
