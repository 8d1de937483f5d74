# An overloaded relay blocked calls between two shards

A model suspected this from reading `ShardCalls`, and another reproduced it in the simulator. It was not shown on processes.
Two leaders could not reach each other, and the queue of one relay expired their calls. The calls then kept failing, although other relays worked.

`ShardCalls` took every `UNAVAILABLE` for the leader's answer, so it kept that node as its relay. A queue expiry on a relayed route now counts as a failure of the route, and starts another search.
If the leader's own queue expired the call, that search is wasted; one starts at most every 300 ms. The direct route is unchanged, because relays would add to a leader's overload.

Test: `ShardCallRelayScenarioTest.relayWhoseQueueExpiresCallsIsReplaced`.
