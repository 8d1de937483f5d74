# A granted epoch got `UNKNOWN_EPOCH`

A model found it, by an independent test of consensus. A request named an epoch before its grant, and requests that were sent after the grant were refused with it.

They joined the pending check on the home shard, and got its outdated answer. A refusal now applies only to the calls that preceded the check. The others share a new one, which is the only cost.

`SessionOpenerTest` fails without the fix. On processes: `tools/reproductions/run unknown-epoch-after-grant`.
