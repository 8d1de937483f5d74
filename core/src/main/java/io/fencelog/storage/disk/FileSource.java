package io.fencelog.storage.disk;

import java.io.IOException;

/** Opens the files of a directory for reading. */
public interface FileSource {
    /** Throws {@link java.nio.file.NoSuchFileException} if the file is missing. */
    DiskFile openForReading(String name) throws IOException;
}
