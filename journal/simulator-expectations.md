# Seeds whose expectation contradicted the manual

A model traced these failures among the default seeds 7,001 to 22,000 of 31e1d32d.

- **12123, 14929, 15060, 17150 and 19890** required writes from a shard in a [tie](../docs/state-machines.md#copied-states-and-ties), after the diverged node had been wiped and had failed again before it voted.
  The other nodes cannot tell that run from one in which the silent node has the only correct state, so they must refuse. The simulator now requires that the wipe ends the tie within 5 s, and only then injects further faults.
- **17386 and 17880** started a node with a damaged WAL on a full disk. [It refuses to start](../docs/storage.md), because it would overwrite what may be the only copy of entries. The simulator took that refusal for a crash.
  It now accepts it from a node whose data it has damaged, and from no other.
