# Closing blocked a callback executor with one thread

A model found it, by an independent test of the Java client. On that thread, `close` with a pending append took the whole deadline of 10 s. No release had it.

It waited for a task that was queued behind its caller. `ConfiguredExecutor` now records whether the executor has used a second thread. If it has used only the caller's, `close` waits 250 ms for another, and then returns; the run took 325 ms.
The outcomes are settled by then, and their futures complete afterwards. A transport that is opened and closed within one task of that executor still waits, because the executor has run none of its tasks.

`CloseTest.doesNotWaitForTasksQueuedBehindItsCaller` fails without the fix. On processes: `tools/reproductions/run close-blocks-callback-executor`.
