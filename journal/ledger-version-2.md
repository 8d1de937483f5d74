# The ledger's machine version 2

## The problem

Used as a payments team would use it, the log held and the ledger did not. A payment of 990 with a fee of 30, on a balance of 1,000, paid the payee and
refused the fee. Holds built from an escrow account captured another hold's money. A euro account paid a yen account one to one. No account could be frozen,
overdrawn or withdrawn from. A statement meant scanning a shard, and consumers got base64.

Four rules limit every design:

- A credit cannot be refused, so each decision belongs to the payer's shard, in one record. There is no two-phase commit.
- `recoverMessages` rebuilds the credits from a record and its result alone.
- `apply` cannot look up an idempotency key or read an earlier record.
- A Java client of 0.5.0 decodes only results of 1 or 9 bytes with a code up to 7, and takes a credit's whole tail as a request ID.

This entry designs the version as a whole. [docs/ledger.md](../docs/ledger.md) has what is built, with its encodings.

## Records, results and credits

Every record starts with a type, an account and an amount, so the checks of the record key, the shard and the prefetch stay generic.
An operation that version 1 has keeps its bytes: a transfer with one leg in the unnamed currency is type 2 however the caller spells it. Otherwise a retry through a
newer client would get `PAYLOAD_MISMATCH`. The rules see that transfer as a payment with one leg, so one method posts all payments.

A result has one pair number per leg, so that of one leg has the old 9 bytes. A plain transfer can meet a frozen account, and an old client would throw for code 8 and lose
a verdict that it had received. That refusal is therefore stored as `insufficient_funds` followed by -8.

A plain transfer keeps its credit. Any other payment sends one credit of type 6 per leg, with the currency, the leg's index and count, the idempotency key and any `holdKey`.

| Option for legs | Verdict |
| --- | --- |
| One credit per leg | Chosen. A record of the payee's shard has one payee as its key, and every repair works per pair number as before |
| One credit per destination shard | Fewer messages only if two payees share a shard, which is one case in 40, and a credit would have no single record key |
| Every credit carries all legs | The audit could name a missing leg's payee and amount, but 16 legs would send 4 KiB, and each payee's shard would learn the other payees |

`CreditMatcher` matched a credit with its transfer by request ID, and now also by leg: two legs may have the same payee and amount.
One orphaned leg makes the key `HISTORY_LOST`. The audit lists the other legs, each with the key of its repair. It reads all pairs of the source for that,
since a leg on a pair whose loss is already accepted would otherwise look unpaid. No marker connects a repair with a credit that a second recovery brings back;
the audit then reports that credit as an orphan.

## When a shard has version 2

A shard raises its machine version about a second after it has heard from all members. Until then a new operation would commit as `malformed`, and that verdict is final.
A new cluster would show that in its first second, and for as long as one node had never started. Refusing such records before the append covers only keyed ones.
The ledger ships with the server, so `MigrationHooks.getMinimumVersion` ties version 2 to replicated format 5, which a leader logs before it serves.
No log of 0.5.0 has that format. A part of the state that is unused is absent from the hash and the snapshot, so such a log also replays to its old hashes.

## Currencies

| Option | Verdict |
| --- | --- |
| Bits of the account number | Existing numbers use all 63, so it would be a choice at `init` |
| One table with 128-bit keys | 24 bytes per slot in place of 16, for every account of a user who names a currency |
| One `LongTable` per currency, allocated at its first write | Chosen. An account costs the same in any currency. A currency costs at least one page of 16 KiB per shard, which the state limit counts |

A name of 12 characters is a number below 37^12, which fits 63 bits. Settings and held amounts are further tables, so a ledger without them pays a null check.

Clearing accounts per pair and currency would grow with the product of the two. The pair's totals instead add up all currencies, as checksums, and their hash covers the currency.
So every audit rule stays exact under load. Each currency has three sums per shard, and the unnamed one is the remainder, which adds no write to a plain transfer.
A credit from `post-missing` is in no hash; a wrong currency there shows once no credit is in transit.

Freezing without a currency covers all currencies. The alternative, in which it covers only the unnamed one, lets a frozen customer spend euros.

The audit over HTTP is the Java client's code, on an interface that the gateway implements too. `AuditReport` is in the documented package `ledger.client`, and two modules
cannot share a package, so the server depends on `ledger-client`, whose tests against a cluster moved to `testkit`.

## The cost for plain transfers

`ApplyCost 16 400` ran with the ledger of 0.5.0 and with this one, holds included, on the same other classes. Both were loaded into one process, and alternated for 31 rounds on a busy machine.

| Run | Median ns per transfer and credit, 0.5.0 | Version 2 |
| --- | --- | --- |
| 1 | 1,655 | 1,712 |
| 2 | 1,575 | 1,673 |
| 3 | 1,544 | 1,635 |

That is 3 to 6% of a replica's apply. On five replicas it adds 0.3 to 0.5 µs to about 46 µs per transfer, so about 1% of the capacity by calculation. The leader's search for prerequisite keys is not in these figures.
Only [the links](ledger-statements.md#capacity-with-and-without-links) have been compared on a cluster. Separate processes could not resolve the difference: their medians varied from 1,144 to 1,743 ns.

The `bench` of 0.5.0, as a client of wire version 4, funded 12 million accounts in the default heap and checked 74,954 transfers without a violation. A node's live heap was then 483 MiB.
Its command line printed `insufficient_funds` for a frozen account, and its audit passed, with the totals of all currencies added up.

## Holds

A hold is state of the payer's shard under the request ID of its idempotency key, which has 115 bits. Offsets cannot name it, because a recovery reuses them.
A capture is a payment with a `holdKey`, so its record has all that `recoverMessages` needs. It ends the hold and releases the rest.
[Holds and their expiry](ledger-holds.md) has the rest.

## A review from outside

The built server was then used through HTTP and the command line, on data of 0.5.0, under a key retention, after a restore, and with each role. A script sent each of 3,305 holds twice, and raced it with two captures, a void and its timeout,
singly and in batches, through ten kills and pauses. It compared every balance, statement and event with the answers, and found no difference. Reading the code found [one wrong answer](bugs/statement-of-disputed-results.md).

| Gap | Decision |
| --- | --- |
| The feed, the audit, a lookup and a Resolve refused `currency` | The first two select by it. A void or a freeze without a currency stays in every selection, since it acts on all. The last two only validate it: a 404 for another currency would hide a verdict |
| Only transfers and deposits had batches | Every write has one, since captures arrive as a clearing file |
| `currency: null`, `eur` and `12.0` are refused | Kept. Each error names the field, and a guess could move money in another currency or unit |
| A consumer that starts after a restore meets no gap, because its checkpoints were restored too | The manual says so. Only the consumer's own store knows what it had received |

[Statements and the feed](ledger-statements.md) have their own entry.
