# Open: two ambiguities in a key's identity

A model found both in the manual, which admits them. Neither is fixed, because in each the same calls require two different answers.

**A Resolve under the payee's account says never for a paid transfer.** A key is unique only per debited account. Let account 1 pay account 2 under `payment-17`, while the owner of account 2
cancels its own, unsent `payment-17`. That Resolve must answer never. It is byte for byte the Resolve of a caller who means account 1's transfer, and the cluster's state is the same.
Making keys unique across accounts would instead merge those two payments. The answer names its account and `outgoing_transfer_or_deposit`.

**Two keys that only resemble ULIDs merge by letter case.** `0000000000000000000000000a` and `0000000000000000000000000A` may be two values of a base-62 counter. They are also two valid spellings of one ULID,
which must pay once. Requiring a plausible time would separate these two, but a ULID that was converted from a random UUID would then pay twice in two spellings. The log has also stored such keys in lower
case since 1e01aa45, so their retries would pay again. A prefix makes any key case-sensitive.

`tools/reproductions/run resolve-under-payee-answers-never padded-counter-keys-merge-by-case` shows both, as expected failures.
