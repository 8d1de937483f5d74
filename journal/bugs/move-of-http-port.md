# `node move` could not correct an HTTP port

A model found it, by an independent test of the [majority check of a move](missed-node-move.md). After a restart with other HTTP ports, every `node move` reported that the metadata shard had no leader.

The check reads each status at the registered HTTP address, which was the one to correct. No majority depends on that port, so the command and its HTTP call now skip the check for a move that changes nothing else.

`AdministrationTest` shows it. On processes: `tools/reproductions/run node-move-cannot-correct-http-port`.
