# Two checkers excused exceeded time limits

A model found this in an independent test of timing: `bench` passed a [delayed leader](gradually-delayed-leader.md) although 38,124 transfers took over 2 s.

| Cause | Fix | Test |
| --- | --- | --- |
| Any commit ended a stall, however late | While a node is impaired and the other voters are a majority, only a commit within the clients' timeout of 2 s counts | `LateWritesTest` |
| A run without `faults` took each exit for an operator's kill | A local node whose log reports a crash is not exempt | `BenchRunTest.treatsCrashAsViolationInRunWithoutFaults` |
| The promise check counted the 5 s from the first status answer | It counts from the start of the last restarted process, as `/proc` reports it | `test_cluster.py`, for the start time |

**Cost.** Runs on an overloaded machine fail sooner. `bench` still cannot tell the kernel's SIGKILL from an operator's, or see a remote node's log.
