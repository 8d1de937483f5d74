package io.fencelog.storage.segment;

import java.util.Optional;
import java.util.stream.Stream;

/**
 * How much of a replica's history is fsynced.
 *
 * @param index the entries after the snapshot and through this index are in segments, and need not be in the WAL
 * @param appended the open segment that receives applied entries
 * @param imported the open segment that receives entries from peers
 */
public record SyncPoint(long index, FilePrefix appended, FilePrefix imported) {
    public static final SyncPoint EMPTY = new SyncPoint(0, FilePrefix.NONE, FilePrefix.NONE);

    /** The fsynced bytes of an open segment, which end with a footer. Recovery ignores any later bytes. */
    public record FilePrefix(long fileId, long length) {
        static final FilePrefix NONE = new FilePrefix(0, 0);
    }

    /** Returns the fsynced part of the open segment {@code fileId}. */
    public Optional<FilePrefix> findPrefix(long fileId) {
        return Stream.of(appended, imported)
                .filter(prefix -> prefix.fileId == fileId)
                .findFirst();
    }

    public SyncPoint withIndex(long newIndex) {
        return new SyncPoint(newIndex, appended, imported);
    }
}
