# Keys that expire by `createdAtMillis`

## Problem

Payment APIs recommend random keys, and those could never expire: at 300,000/s, five replicas gain 7.5 TB of key runs a day. A cluster cannot expire a key by its own log time alone,
because it then cannot tell a late retry from a new request.

## Options

| option | why not |
| --- | --- |
| Expire by log time, as most payment APIs do | A retry after the retention pays twice |
| Make the time part of the key's identity, as a UUIDv7's is | Lookups would skip old runs, but a caller that sends the current time in each attempt would pay for each one. A Resolve with a wrong time would answer never |
| **Kept:** the time is stated beside the key, and only decides about an absent one | |

## Rules, and what each prevents

The invariant is in `KeyTimeRules`: an entry is absent only if its `createdAtMillis` is below the horizon.

- An entry expires at the later of its time and its log time. Without the first, a caller whose clock is ahead would pay twice. Without the second, a Resolve with an earlier time than the append's would
  leave a fence that ends too soon.
- An absent key without a time is refused under `requireKeyTime`, and for good once the lowest stored expiry has passed the horizon. The state keeps that one number.
- The setting reaches a shard as a command, ahead of the first key that it affects. So an idle shard logs nothing, and no key slips in between. The command has the metadata's version, so a leader with
  an old copy cannot set it back. The state keeps the offsets at which it changed, because a restoration must compute the expiry of a retained record again.
- An expired entry counts as absent whether or not a merge has dropped it. Otherwise two leaders would answer differently for a key with a new time.
- After a restore, a run's horizon can exceed the state's. The leader uses the higher one, and a merge now keeps the highest of its sources. It used to take the state's, and forget what a source had dropped.
- A hold's key expires no earlier than the hold's timeout, also if it is a UUIDv7. Ending that earlier, at a capture, would need a second entry for the key, and apply cannot look keys up.
- `holdCreatedAtMillis` is in the void's payload, in the amount that a void does not use. A field beside the key was the first idea, but a void in a session has no key.
- A far-future time is accepted, and only keeps its key longer. Refusing it would make every payment depend on the cluster's clocks. The state keeps the highest time, so that such a key does not count as new after an abandonment.

## Storage

Bit 14 of an entry announces 12 bytes: the time, and the expiry. Such entries sort by digest, so the footer of their run has 64 quantiles of the expiries, from which a merge sees the expired share.
A flush that may hold one key twice records the horizon, or its run would seem to have lost an entry.

## What the simulator found

- **`FENCED` for a paid transfer.** The leader checked an absent key's sender before its time, so an ended session's retry of an expired key was told that it had not committed. Six of 390 seeds found it,
  but only after a tenth of the seeds began with both settings on. Before that, 400 seeds had not expired one stored random key, which a counter of that state showed.

Two more came from reasoning about a key that is in the log twice, and have scenarios:

- A Resolve with a later time can fence an expired key, and the original caller's retry would then get never. A fence now stores its time, and an earlier, expired one gets `KEY_EXPIRED`.
- A restoration would read the expired first verdict of a reused key before the second, and keep it. So it skips expired verdicts.

Thirteen seeded bugs in `simulator/mutants/` each remove one of these rules.

## Limits

- A caller that sends a later time with a retry gets `PAYLOAD_MISMATCH` during the retention, and pays twice after it.
- `bench` cannot combine `timed` keys with card payments, since its voids do not know their hold's time.
