# An orphan from before the upgrade refused later replays

A model found this by an independent test of recovery. An orphan was settled under 1e01aa45, and trimmed after the upgrade. A later restore needed `--skip-orphans`, and then refused the replay of an unpaid transfer for good.

Earlier releases logged no settled ranges, so the search took the old orphan for a new, unidentified one. A shard now records at its upgrade the last generation whose search had ended.
An unidentified orphan of an earlier stream is settled without an operator. The keys of identified ones are still stored.

A shard that is upgraded during its search records nothing, since its state does not say whether the previous search ended. Format 4 has the new field.

`OrphanScenarioTest.orphanFromBeforeAnUpgradeRefusesNoReplayOfALaterRecovery` shows it, as does `tools/reproductions/run orphan-before-upgrade-refuses-later-replays`.
