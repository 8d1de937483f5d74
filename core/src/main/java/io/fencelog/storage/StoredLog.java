package io.fencelog.storage;

import io.fencelog.protocol.EntryDigest;
import io.fencelog.protocol.LogEntry;
import java.util.List;

/**
 * What the WAL holds for one replica. It is immutable, so any thread may read it.
 *
 * @param term the term of the hard state
 * @param syncedIndex the entries through this index are in the snapshot or in segments
 * @param syncedDigest of the entry at {@code syncedIndex}, or unknown
 * @param tail the entries after {@code syncedIndex}
 */
public record StoredLog(long term, long syncedIndex, EntryDigest syncedDigest, List<LogEntry> tail) {
    public static final StoredLog EMPTY = new StoredLog(0, 0, EntryDigest.UNKNOWN, List.of());

    public long getLastIndex() {
        return syncedIndex + tail.size();
    }

    /** Returns {@link EntryDigest#UNKNOWN} unless the WAL holds the entry or its digest. */
    public EntryDigest findDigest(long index) {
        if (index < syncedIndex || index > getLastIndex()) {
            return EntryDigest.UNKNOWN;
        }
        return index == syncedIndex ? syncedDigest : EntryDigest.of(getEntry(index));
    }

    /** Requires that {@code index} is in the tail. */
    public LogEntry getEntry(long index) {
        return tail.get((int) (index - syncedIndex - 1));
    }
}
