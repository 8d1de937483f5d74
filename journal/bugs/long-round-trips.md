# No new leader committed with 300 ms on all links

A model found this in an independent test of timing (`tools/reproductions/run uniform-link-delay`).

**Cause.** Fixed timeouts were shorter than the round trip of 600 ms. A candidate gave up before its votes arrived, a new leader stepped down before its
first reply, a forwarded call failed, and a credit was sent four times in the simulator.

**Fix.** Heartbeats already measured each link's round trip. An election now waits one round trip longer, and the other three timeouts two. A sample counts for
at most four times `quorumTimeoutMillis`. The detection of a silent peer is unchanged.

**What failed.** That alone left stalls of up to 5.35 s. A leader transfer released its proposals before the election had reached the old leader, so its target could lose.
A transfer now waits two round trips longer too. Three runs then stalled for 2.6 to 3.0 s.

**Cost.** A fault that lets heartbeats pass and drops other messages is detected two round trips later. A failover and the first write take four to six
round trips, so no timeout can keep the 5 s once a round trip approaches 1 s.

**Tests.** `LongRoundTripScenarioTest`, up to 400 ms in each direction, and `DelayedReceiptScenarioTest`.
