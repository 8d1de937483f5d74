# A recovery ignored a stopped, draining voter

A model found this in an independent test of the operator's tools. Node 4 was replacing node 1, and was still empty. Nodes 2 and 3 were lost, and node 1 was down.
`unsafe-recover --lost 2,3` continued from node 4, and lost all 150,000 deposits.

`GenerationPlanner` waited only for the placement and for the voters in the best log. An empty or old log does not name the nodes that the shard has moved from or to.
The planner now waits for every registered node, unless the best log's voters are the placement and the metadata shard needs no recovery. The second condition
covers a survivor that has missed a whole change of nodes.

The cost is that an operator may have to start, or name with `--lost`, a node that never held the shard. Always requiring every node would make the offline form
unusable for one shard of a large cluster. So a survivor that has missed both a move and its reversal, while the metadata shard kept its majority, still does not wait for the temporary voter.

Test: `UnplacedReplicaScenarioTest.recoveryFromAnEmptyReplicaWaitsForTheDrainingVoter`. Script: `tools/reproductions/run unsafe-recover-ignores-draining-voter`.
