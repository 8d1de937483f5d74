# One start with a wrong state machine halted a correct replica

A model found this in an independent test of the stored replay mismatch, which caused it. Two of five nodes started with a wrong machine, reached no majority and stored nothing.
After a restart with the right machine, both halted for good.

The node value named only the shard, so no later replay could refute it. It now holds the first and last index that differed. A replay that covers both replaces the
finding, and one that starts after a newer snapshot keeps it. The value takes 20 bytes for each such shard.

`DivergenceScenarioTest.replayWithTheCorrectMachineClearsTheMismatchOfAWrongOne` and `corrected-replay-mismatch-halts-correct-replicas` show it.
