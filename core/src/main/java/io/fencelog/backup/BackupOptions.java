package io.fencelog.backup;

import io.fencelog.protocol.Generation;

/**
 * The choices for one backup.
 *
 * @param keepCheckpoint whether the cluster keeps the records after the cut until the next backup into the directory
 * @param acceptedGeneration the generation through which losses of history have been reconciled, or {@link Generation#UNSPECIFIED}
 * @param fileBytes the size at which a file is completed, which bounds what an interrupted backup copies again per shard
 */
public record BackupOptions(boolean keepCheckpoint, long acceptedGeneration, int fileBytes) {
    public static final BackupOptions DEFAULT = new BackupOptions(false, Generation.UNSPECIFIED, 32 << 20);
}
