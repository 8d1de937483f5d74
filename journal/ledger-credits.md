# Credits as messages, and an exact audit

## Problem

With 40 shards, 97.5% of transfers cross shards, and 0.3.0 only debited them. A client or a relay appended the credit, so any
client could forge one, and over HTTP nobody posted it. The audit compared clearing accounts by sign only: a wrong payee always
passed, and a wrong amount passed once another transfer was in transit. One overflowing credit stopped its whole shard pair.

## When the rules change

The first plan was machine version 2. But a new shard starts at machine version 1, and its leader raises that later, so every
new cluster would have accepted forged credits for a moment. The replicated format is raised in the founding entry. The ledger
therefore switches in `onMessagesEnabled`, and a flag bit beside the shard count marks the longer snapshot. Before that entry its
rules, hash and snapshot are those of 0.3.0; `CreditUpgradeTest` replays a directory that 0.3.0 wrote.

At first each shard changed as soon as its own replicas were upgraded. With four nodes and three replicas, `tools/upgrade-check`
then failed: a target with the new rules refused the credits of a source that could not send yet, for the rest of the upgrade.
Accepting client credits until the source's first message would have left idle pairs open to forgery. Data shards now wait until
every node that hosts one is enrolled, and then change within a few heartbeats of each other. The same check then passed.

An empty log still has the checkpoint `ledger-relay`, because old logs replay from there. It is dropped at the same entry, and
later saves are ignored: a relay that ran through the upgrade would otherwise register it again and block all trims after it stops.

## Comparing both ends at the same pair number

These options were weighed on paper; only the last was built.

| Option | Cost | Why not |
| --- | --- | --- |
| Read the source, then the target, and add the transfers between them from the log | none per transfer | Retention can delete that range, and a target that is behind needs a backward scan |
| Keep totals at the last multiple of each power of two | 768 bytes per pair with 16 levels; 120 MB over 400 shards | It never covers the newest credits of a busy pair |
| Subtract the outbox from the source's totals | none | The acknowledged number can pass the target's number between the two reads |
| Each credit carries the source's total amount and hash | 16 of a credit's 61 bytes | Chosen: one query of the target decides, with no race |

The hash is a sum, so the difference between the two ends survives when the comparison has to start again: after an upgrade,
a skip or a redelivery from the log, whose messages have no totals. A pair number that goes back means that the source lost
history; the drop in the carried amount is then exactly what was paid for the lost transfers. Credits without totals are still
covered by the clearing accounts, now by value instead of by sign.

## Held credits

A queue per account would let one large credit block smaller ones, so held credits are sorted by amount. Their result is the
existing code `overflow`, because a subscriber of 0.3.0 throws on an unknown code.

## Old clients and administrators

An old client appends a credit to learn that the payee is paid. Refusing it at once would fail `postCredit` whenever it
overtakes the delivery, and refusing it until the delivery would block a forger's session with no explanation. The leader
holds it for up to a second, and then lets it commit as a refusal.

A missing credit is posted by an administrative command. The shard sends it to itself, so that it has an offset and a
subscriber that mirrors balances sees it.
