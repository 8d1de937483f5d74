# A peer's message crashed a starting node

A model found this in an independent test of the report of a WAL read, which caused it. No release had it. A plain restart sometimes ended with a `NullPointerException`.

The peer port rejected connections until the admission was set, but the receiver of their messages was set by a later task. It now rejects them until that task. This has no cost.

Test: `WalReadReportTest`. Script: `peer-message-crashes-starting-node`.
