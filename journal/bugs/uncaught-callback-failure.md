# A throwable left a future pending

A model found it, by an independent test of the clients. A listener that threw a checked exception, as Kotlin code can, stopped its subscription without an error.
Reading the code showed that an `Error` in the decoding of a reply did the same to its future.

Both places caught too narrow a type, and now catch `Throwable`. It costs nothing.

`SessionReadTest` and `CallFailureTest` fail without the fix. On processes: `tools/reproductions/run subscription-hangs-after-checked-exception`.
