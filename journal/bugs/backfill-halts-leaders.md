# An exception in recoverMessages halted every replica

A model suspected this from the code, and a directed simulation confirmed it. `Backfill` halted the leader, and each successor made the same call.

The call changes no state, so the shard now continues. The pairs of that pass wait, show as undelivered messages, and try again every 5 s. They keep the source's log from being trimmed until the machine is corrected.

`BackfillFailureScenarioTest` shows it.
