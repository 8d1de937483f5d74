# A replay paid an orphaned credit again

Models found this, by independent tests of keys and credits, and of cases that the manual suggested. After a recovery, the documented replay paid a payee twice.

| Case | Cause | Fix |
| --- | --- | --- |
| A session's orphan was trimmed before the audit | The search stored nothing for it | Its request ID is stored, and `OrphanFilter` refuses the key that spells that ID. Retention waits while any shard is closed |
| `post-missing` had paid it | Skipped numbers were not searched | A skipped number that the source has lost counts as an unidentified orphan |
| It was skipped with `--skip-orphans` | Nothing told its replay from that of an unpaid transfer | Each replay that would send to that destination gets `HISTORY_LOST` for good |
| An old, trimmed orphan forced that flag | Each search began with the first loss | The shard logs the ranges that it has settled |

The third fix also refuses transfers that were never paid, which the operator then sends under another key. Identifying a trimmed orphan would need an index entry for every credit
on its destination, which was not built. So a skipped orphan's key that is not replayed still counts as new once the shard opens, and a machine without `predictMessages` is not protected.
A skipped number that nobody posted needs the flag too. Disks fill while a shard stays closed. Format 4 has the new state.

`OrphanScenarioTest` and `RepeatedRecoveryTest` show them, as does `tools/reproductions/run` with `trimmed-session-orphan-is-paid-again`,
`replay-pays-posted-missing-credit-again`, `skipped-orphan-is-paid-again` and `settled-orphan-blocks-later-restores`.
