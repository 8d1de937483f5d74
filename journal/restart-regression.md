# The restart that took 6 s

## Problem

`sessions-restart` [stalled for 5.3 to 6.7 s](restart-budget.md#against-050), and for 4.5 to 4.9 s in 0.5.0. The suspects were the changes of that entry.

## The client refused every append

Added log lines gave the time at which each shard's leader began to serve, received its first Resolve and its first Append, and answered them. In one run on 8 processors of a busy machine,
leaders served after 3.9 to 5.5 s, but 34 of 40 got their first Append only after 5.2 to 5.8 s. A shard that had answered a Resolve after 4.3 s waited as long as the others.

[The limit of an overloaded shard](client-overload.md) falls to 64 pending appends during a stall. About 3,400 were pending from before the kill. Their deadline of 10 s passed within 4 s of the restart, so they could only be resolved.
Until nearly all had a verdict or were reported as unknown, 12 s after their start and so 6 s after the restart, the client refused both new appends and the resends after a never verdict.

Appends that are too old to be sent now leave the count. A stalled shard therefore always holds some that it can send.

| Rejected | Reason |
| --- | --- |
| A never verdict admits one append | Under a lasting overload, expiries would no longer shrink the backlog |
| Count the records that a session has fenced | A session extends its fence only when it gets its turn, and keyed appends have none |
