# An abandoned UUIDv7 from a clock over 60 s ahead paid again

A model predicted it from the code, and another reproduced it. After `--abandon-before` had lost keys, a UUIDv7 or ULID with a time more than 60 s after the command counted as new.
A key that had committed with such a time therefore paid again, without any acceptance of the loss.

Only the index knew the highest time, and it was lost. Refusing every key would force callers with UUIDv7s to accept the loss. So `KeyTimeBound` makes a leader log a bound when its index has a time
more than 60 s ahead of the log. An abandonment freezes the bound, and keys through it do not count as new. The bound is a `RecordKeyLoss` with a negative destination, so logs and snapshots keep their layouts, and have nothing new
unless a clock is wrong.

The cost: one entry per minute while a caller's clock is ahead. After one key from the far future, an abandonment refuses every absent key until its loss is accepted.
The bound follows its key by up to 100 ms, and misses keys that were already lost at the upgrade.

`KeyLossScenarioTest.keyFromAClockThatIsAheadDoesNotCountAsNew` fails without the fix. On processes: `tools/reproductions/run abandoned-uuid7-of-fast-clock-pays-again`.
