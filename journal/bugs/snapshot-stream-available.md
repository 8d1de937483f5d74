# A snapshot stream had no available bytes

A model found it by reading the code. The stream that `StateMachine.restore` gets inherited an `available()` of 0, so a machine that loops on it would restore an empty state.

The pass that verifies the file now also sums its payload, and the method returns the exact remainder, up to the range of an `int`. It costs nothing.

`SnapshotStreamTest` fails without the fix.
