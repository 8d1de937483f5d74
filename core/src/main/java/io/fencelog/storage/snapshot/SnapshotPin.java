package io.fencelog.storage.snapshot;

import java.util.function.Consumer;

/** A reference that defers the deletion of one snapshot file. */
public interface SnapshotPin extends AutoCloseable {
    SnapshotInfo getInfo();

    /** Reads up to {@code maxBytes} of the file; the array is empty if the file is damaged. */
    void read(long position, int maxBytes, Consumer<byte[]> callback);

    @Override
    void close();
}
