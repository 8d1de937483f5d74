package io.fencelog.backup;

/** A file was deleted after its directory was listed. */
final class DeletedFileException extends BackupException {
    private static final long serialVersionUID = 1;

    DeletedFileException(String message) {
        super(message);
    }
}
