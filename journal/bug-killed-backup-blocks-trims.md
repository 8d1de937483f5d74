# A killed backup blocks trims

This bug is open. The manual admits it, and a model reproduced it. A `backup create` without `--keep-checkpoint` got SIGKILL, and its checkpoint
at offset 0 then kept a trim from deleting any of the shard's 10,000 records.

Only the command deletes its checkpoint, and the cluster stores no time by which one could expire. The next backup into that directory, or `consumer delete`, removes it.

`tools/reproductions/run killed-backup-blocks-trims` shows it.
