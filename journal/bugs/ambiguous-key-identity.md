# Partly open: two ambiguities in a key's identity

A model found both in the manual, which admits them. In each, the same calls require two different answers.

**Open: a Resolve under the payee's account says never for a paid transfer.** A key is unique only per debited account. Let account 1 pay account 2 under `payment-17`, while the owner of account 2
cancels its own, unsent `payment-17`. That Resolve must answer never. It is byte for byte the Resolve of a caller who means account 1's transfer, and the cluster's state is the same.
Making keys unique across accounts would instead merge those two payments. An error would leave that owner without a verdict, and the Resolve may precede the credit or the transfer itself. The answer names its account and `outgoing_transfer_or_deposit`.

**Two keys that only resemble ULIDs merge by letter case.** `0000000000000000000000000a` and `0000000000000000000000000A` may be two values of a base-62 counter. They are also two valid spellings of one ULID,
which must pay once. Requiring a plausible time would separate these two, but a ULID that was converted from a random UUID would then pay twice in two spellings. The log has also stored such keys in lower
case since 1e01aa45, so their retries would pay again. A prefix makes any key case-sensitive.

So the second spelling now gets an error. A ULID whose time is 0 is logged as spelled, and its letter case replaces 16 of the 128 bits of its payload hash. An append, Resolve or lookup
in another case gets `INVALID_REQUEST`. The cost: a real ULID with time 0 must be retried as spelled.

Release 0.6.0 extends that to every key with a ULID's syntax that does not start with 01, 02 or 03, the years 2004 to 2109. The options were:

- **Refuse another spelling of every ULID.** No counter merges, but a caller whose database returns real ULIDs in lower case gets an error for a paid transfer, and may pay it under a new key. Such callers are far more common.
- **Use the years of key expiry, 2020 to 2099.** The example in the ULID specification is from 2016, and an existing test sends it in both cases.
- **Keep the letter case within the 16 bytes of the payload hash.** It takes 26 bits, and nothing would tell such an entry from an older one. So these entries have 4 more bytes and a flag, and the digest keeps 128 bits.

Entries of earlier formats have no spelling, so they answer any, as before. A shard stores the offset at which it reached format 5, because a key that is restored from an earlier record was logged in lower case.
A counter that starts with 01, 02 or 03 is a ULID by the manual's definition. The cost: a ULID that was converted from a random UUID must be retried as spelled.

`PaddedKeyScenarioTest` fails without that, as does `tools/reproductions/run padded-counter-keys-merge-by-case`, also with `--nonzero-time`. The script required two payments, and now also accepts the refusal.
`tools/reproductions/run resolve-under-payee-answers-never` shows the open case.
