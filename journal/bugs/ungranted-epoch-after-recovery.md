# Open: after the recovery of a home shard, an epoch that was never granted is accepted

A model found it, by an independent test of the clients. On a shard that had lost nothing, a Resolve with epoch 11 in place of 1 answered never, and so fenced the running engine there. No verdict was wrong.

The home shard cannot know which epochs it granted in its lost history. Let the client ID have connected ten more times in that history, without reaching the other shard. All surviving disks are then the same as after the typing error,
and the same Resolve must answer never, which needs that fence. `UNKNOWN_EPOCH` would be false there. So `SessionOpener` accepts every epoch of an earlier generation; none of those can fence a process that connects after the recovery.

Expected failure: `ungranted-epoch-fences-client-after-recovery`.
