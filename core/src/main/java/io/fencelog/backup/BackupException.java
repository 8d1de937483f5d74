package io.fencelog.backup;

/** A backup directory is damaged, incomplete or foreign, or cannot be written. The message names the cause. */
public class BackupException extends RuntimeException {
    private static final long serialVersionUID = 1;

    BackupException(String message) {
        super(message);
    }

    BackupException(String message, Throwable cause) {
        super(message, cause);
    }
}
