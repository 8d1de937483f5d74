# `cluster restart --exec` took all nodes down

With a program that returns before the node has stopped, such as `systemctl restart --no-block` or a deletion of a pod, the command restarted every node
within seconds, and exited with 0.

After the program, the command waited until the node had recovered and led its shards. The process that was about to stop met both conditions, and also counted
as a healthy voter when the command asked whether the next node was safe to stop.

The command now first waits for a new start: the node's status has `uptimeMillis`, which must be less than the time since the program was called. That also stops the
command at a program that restarts nothing, or another node.

Comparing a boot ID from before the call was rejected: a node that misses that one status request would look stopped, and its old process would then pass as the new one. A start time would depend on two clocks.

Tests: `AdministrationTest.rollingRestartWaitsForAProgramThatReturnsBeforeTheNodeStops` and `rollingRestartEndsAtAProgramThatRestartsNothing`.
