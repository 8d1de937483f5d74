# Black-holed connections timed out one after another

A model found this in an independent test of timing. A proxy discarded all bytes of the established peer connections, while new ones worked. Writes
stalled for 6.4 s (`tools/reproductions/run black-holed-connections`).

**Cause.** A connection's reset timeout starts with its first unanswered message. An idle connection, such as the second one after two nodes have
dialed each other, carried none until the one before it had timed out.

**Fix.** While a node sends a peer control messages, it sends an empty `Bundle` on each of that peer's connections that has had no input for an eighth of the timeout.
So their timeouts overlap. The script's longest stall was 3.5 s.

**Cost.** A few small messages per second on each idle connection between peers.

**Test.** `IdleConnectionProbeTest`.
