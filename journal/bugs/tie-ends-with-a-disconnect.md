# A tie of hashes ended when a voter disconnected

A model found this by reading. The refusal of service was recomputed from the votes of connected peers, so a crash of the correct side let the wrong side serve.

A tie is now a node value, which only a majority for the latest hash removes. The smaller side donates no records or keys. The cost is that stopping
the wrong side no longer suffices: it must restart on empty directories.

`DivergenceScenarioTest.tieOutlivesTheLossOfAVoterUntilOneSideIsWiped` shows it. In a tie, the simulator had accepted a diverged replica that merely stopped leading.
`DivergenceFault.isContained` now also requires that it donates nothing and that every voter refuses service. It cannot require a halt, because the votes are the same whichever side is wrong.
