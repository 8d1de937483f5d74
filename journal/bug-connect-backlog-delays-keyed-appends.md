# Open: tens of thousands of connects on a transport delay its clients' keyed appends

A model found this in an independent test of related fixes. `CheckSession` waits in their queue.

Expected failure: `connect-backlog-delays-keyed-appends`.
