# Open: the replay of an orphan that an earlier release skipped pays again

A model found this in an independent test of recoveries.
A cluster was upgraded from 1e01aa45 between `--skip-orphans` and the replays, and the payee got 2,500 for 1,250.

Format 3 did not record the skipped destinations. Not tried yet: repeat the search for orphans after such an upgrade.

Expected failure: `upgrade-before-replays-pays-skipped-orphan`.
