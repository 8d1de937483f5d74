# One stall within a query paused the queries of its shard

A model suspected this from the code of the [pause after slow queries](query-checks-stall-writes.md), and a directed simulation confirmed it. The pause is up to seven times a query's duration, which includes a garbage collection or a stop of the process.
After one stall of 120 ms, the next query took 741 ms.

A query of 50 ms or more now causes a pause only if its shard had another within 10 s. A shorter stall still does, for at most 250 ms on an otherwise idle shard.

The cost is one more slow query per shard before the first pause. `repeated-query-checks-stall-writes` stalled for 1.8 s in one run, against 1.4 s in an earlier one.

`QueryConfirmationScenarioTest.singleStallWithinAQueryPausesNoLaterQuery` failed without the fix. There is no script.
