package io.fencelog.backup;

import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.objects.ObjectStore;

/** A backup directory is damaged, incomplete or foreign, or cannot be written. The message names the cause. */
public class BackupException extends RuntimeException {
    private static final long serialVersionUID = 1;

    static BackupException ofDamage(ObjectStore store, BackupFile file, DamagedFileException cause) {
        return new BackupException(
                "backupDirectory=%s is damaged: file=%s: %s".formatted(store, file, cause.getMessage()), cause);
    }

    BackupException(String message) {
        super(message);
    }

    BackupException(String message, Throwable cause) {
        super(message, cause);
    }
}
