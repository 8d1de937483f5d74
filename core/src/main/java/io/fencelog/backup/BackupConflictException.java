package io.fencelog.backup;

/** Another process has taken the number of a backup or a prune. The directory is intact. */
final class BackupConflictException extends BackupException {
    private static final long serialVersionUID = 1;

    BackupConflictException(String message) {
        super(message);
    }
}
