# A node kept forwarding to a halted leader

A model suspected this from reading the code, and the simulator confirmed it. It was not tried on processes. After a diverged leader had halted and another replica
led, a node without replicas answered each attempt with `SHARD_HALTED`.

**Cause.** Such a node gets no heartbeats, and looked for another leader only after `NO_QUORUM` or a timeout.

**Fix.** `Forwarder` also does so after `SHARD_HALTED`, at no cost. The first call still gets that error.

**Test.** `HaltedLeaderScenarioTest`.
