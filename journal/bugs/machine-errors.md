# An `Error` in a query ended the node

Found by a model that read the code. `MachineFailures` treated all but three kinds of `Error` as fatal, and a client would retry the query through every node.

Whatever a query throws now fails only that query. Elsewhere, only errors of the JVM and of the node's own code end the process. An exhausted heap still
does, through `ExitOnOutOfMemoryError`. Test: `ReadLimitScenarioTest`.
