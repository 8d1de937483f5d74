package io.fencelog.backup;

import io.fencelog.protocol.Generation;

/**
 * The choices for one backup.
 *
 * @param keepCheckpoint whether the cluster keeps the records after the cut until the next backup into the directory
 * @param acceptedGeneration the generation through which losses of history have been reconciled, or {@link Generation#UNSPECIFIED}
 * @param fileBytes the size at which a file is completed, which bounds what an interrupted backup copies again per shard
 * @param owner the identity of the consumer that takes the backup, or {@link BackupCheckpoints#NO_OWNER}; a new directory keeps it
 */
public record BackupOptions(boolean keepCheckpoint, long acceptedGeneration, int fileBytes, String owner) {
    public static final BackupOptions DEFAULT = new BackupOptions(false, Generation.UNSPECIFIED, 32 << 20);

    public BackupOptions {
        BackupCheckpoints.checkOwner(owner);
    }

    public BackupOptions(boolean keepCheckpoint, long acceptedGeneration, int fileBytes) {
        this(keepCheckpoint, acceptedGeneration, fileBytes, BackupCheckpoints.NO_OWNER);
    }

    BackupOptions withKeptCheckpoint() {
        return new BackupOptions(true, acceptedGeneration, fileBytes, owner);
    }
}
