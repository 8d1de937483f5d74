# A stopped node could still write its revocations

A model found this when `RevocationTest` once failed to delete the data directory of a node that it had stopped. That a write caused this failure was inferred from the code, and not observed.

`BackgroundThreads.close` did not wait for the thread that stores revocations. It now waits up to 5 s for each thread with a repeating task. Only a node that is embedded in another process outlives its `close`.

`BackgroundThreadsTest` fails without the fix.
