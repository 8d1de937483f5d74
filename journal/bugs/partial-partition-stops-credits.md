# A partly cut-off leader stopped its shard's credits

A model found this, by an independent test of the core. Two shards had no node in common, and the payer's leader lost its links to all nodes of the payee's shard. It kept its followers and its role,
so it went on debiting, and no credit arrived until the links returned.

`Route` tried only the destination's replicas as relays, and only those forwarded. After 20 probes, about 2 s, every other probe now also goes to a follower of the source. A node without a replica of the destination
passes a probe to all of its replicas, and a delivery to the leader that answered. The existing probes are unchanged, and nothing is added if every node has every shard. Moving the leader was not tried:
the source cannot tell this fault from a destination that is down.

The cost is that the source's followers connect to the replicas of a destination that does not answer for 2 s. As with any relay, the direct path is tried again every 5 s, which delays the credits of that moment by under 1 s in the simulator.
A follower of an earlier release does not forward.

`DeliveryScenarioTest.sourceFollowerRelaysToAShardThatItsLeaderCannotReach` fails without the fix. On processes, `tools/reproductions/run partial-partition-stops-credits` got the credit after 2.7 s (one run); before, it got none in 20 s.
