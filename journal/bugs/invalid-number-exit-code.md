# An invalid number exited with 1

A model found it by reading the code. A negative account, `--shard` or `--from`, and `--limit 0`, exited with the code of a failure instead of that of invalid usage.

Their range checks threw a plain `IllegalArgumentException`. `read`, `tail`, `resolve`, `keys lookup` and `ledger balance` now throw the usage error. It costs nothing.

`ExitCodeTest.refusesNumberBelowItsMinimumAsInvalidUsage` fails without the fix.
