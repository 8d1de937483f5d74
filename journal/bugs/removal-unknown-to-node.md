# A copy of a removed node took over after an upgrade

A model found it, by an independent test of the fix for [copies with a removed node](copy-with-removed-node.md). A recovered copy of a removed node, which the configuration still listed, stopped the original.
It needed a removal under 1e01aa45, or one node that had since started on an empty directory.

Each node stored only the removals that it had seen, and took any other configured ID for a new node. From replicated format 4 on, the metadata itself marks every removed ID, and the local list is gone.
The metadata leader commits the marks of earlier removals when it first serves. Each removed node costs one reserved setting.

A node has no marks before that commit, or while it has no metadata at all. Delete a removed node from the configuration to exclude it then too.

`RetiredNodeScenarioTest` shows it. On processes: `tools/reproductions/run node-removed-before-upgrade-takes-over`, also with `--wiped-node`.
