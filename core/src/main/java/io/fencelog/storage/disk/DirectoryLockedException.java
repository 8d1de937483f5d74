package io.fencelog.storage.disk;

import java.io.IOException;
import java.nio.file.Path;

/** The lock of a directory has another holder. */
public final class DirectoryLockedException extends IOException {
    private static final long serialVersionUID = 1;

    DirectoryLockedException(Path directory) {
        super("dataDirectory=" + directory + " is locked by a running node; stop it first");
    }
}
