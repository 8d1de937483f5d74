# Partly open: two ambiguities in a key's identity

A model found both in the manual, which admits them. In each, the same calls require two different answers.

**Open: a Resolve under the payee's account says never for a paid transfer.** A key is unique only per debited account. Let account 1 pay account 2 under `payment-17`, while the owner of account 2
cancels its own, unsent `payment-17`. That Resolve must answer never. It is byte for byte the Resolve of a caller who means account 1's transfer, and the cluster's state is the same.
Making keys unique across accounts would instead merge those two payments. An error would leave that owner without a verdict, and the Resolve may precede the credit or the transfer itself. The answer names its account and `outgoing_transfer_or_deposit`.

**Two keys that only resemble ULIDs merge by letter case.** `0000000000000000000000000a` and `0000000000000000000000000A` may be two values of a base-62 counter. They are also two valid spellings of one ULID,
which must pay once. Requiring a plausible time would separate these two, but a ULID that was converted from a random UUID would then pay twice in two spellings. The log has also stored such keys in lower
case since 1e01aa45, so their retries would pay again. A prefix makes any key case-sensitive.

So the second spelling now gets an error. A ULID whose time is 0 is logged as spelled, and its letter case replaces 16 of the 128 bits of its payload hash. An append, Resolve or lookup
in another case gets `INVALID_REQUEST`. The cost: a real ULID with time 0 must be retried as spelled. What remains: keys of earlier releases, and look-alikes that do not start with ten zeros, still merge.

`PaddedKeyScenarioTest` fails without that, as does `tools/reproductions/run padded-counter-keys-merge-by-case`. The script required two payments, and now also accepts the refusal.
`tools/reproductions/run resolve-under-payee-answers-never` shows the open case.
