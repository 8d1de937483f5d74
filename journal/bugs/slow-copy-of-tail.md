# A restart copied a long tail one chunk at a time

A model found it, by an independent test of the time limits. After a restart of all nodes, four copied an uncommitted tail of 6.4 MB from a node with 200 ms of delay, which took 12 s.

The tail cannot be skipped: with an old disk among the four, it may be committed. But `LogCopier` fetched one chunk per round trip. It now asks for 1, 8 and then 64 chunks, and the donor stops early if its connection is congested.
In one run, writes resumed after 3.1 s. Entries from segments or from a loading node still take a round trip per chunk.

`RecoveryDelayScenarioTest` fails without the fix. On processes: `tools/reproductions/run restart-copies-tail-from-delayed-node`.
