package io.fencelog.storage;

import io.fencelog.protocol.LogEntry;
import io.fencelog.storage.snapshot.SnapshotLoader;

/** Derives from one replica's snapshot and later entries which records and keys its other files must hold. */
public interface RequiredData extends SnapshotLoader {
    /** Takes an entry after the snapshot, which may be uncommitted. */
    void addEntry(LogEntry entry);

    /** Returns the number of keys in the snapshot. */
    long getKeyCount();

    /** Returns the first offset from {@code fromOffset} on that can be neither trimmed nor abandoned. */
    long findRequiredOffset(long fromOffset);

    /** Creates the instance for {@code shard}. {@code metadata} is the stored {@link NodeValue#METADATA}. */
    @FunctionalInterface
    interface Factory {
        RequiredData create(int shard, byte[] metadata);
    }
}
