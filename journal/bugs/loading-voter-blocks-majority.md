# A loading voter blocked four loaded ones after an upgrade

A model found it, by an independent test of the fix for [uneven restarts](uneven-restart.md). At the first start after an upgrade, a former leader with one unacknowledged entry loaded for 25 s, and no write committed until then.

A loading node sends its tail only with the digest of the preceding entry, which manifests of earlier releases lack. So do those after a snapshot install. It now derives that entry's term from a first entry with commands, which never begins a term,
and answers the peer's request for that digest. The two logs are then compared by term alone at that index. If the tail begins with a fence or a membership, the peers still wait for the load.

`UnevenRestartScenarioTest` shows it. On processes: `tools/reproductions/run loading-node-blocks-majority`.
