package io.fencelog.protocol;

import org.jspecify.annotations.Nullable;

/**
 * A committed entry with what applying it produced. {@link AppliedRecordCursor} reads its records.
 *
 * @param firstOffset the shard's end offset before this entry
 * @param recordCount the number of records that were applied
 * @param results for every record of every batch in order, a little-endian int16 length and the result; the length is
 *     {@link #SKIPPED} for a record that had no effect. Any {@linkplain LinkBuffer links} and spilled messages follow
 * @param sequenceRows the entry's rows for the segments' index by request; null in an entry that was decoded, not applied
 */
public record AppliedEntry(
        LogEntry entry, long firstOffset, int recordCount, byte[] results, long @Nullable [] sequenceRows) {
    public static final short SKIPPED = -1;

    public AppliedEntry(LogEntry entry, long firstOffset, int recordCount, byte[] results) {
        this(entry, firstOffset, recordCount, results, null);
    }

    public long getEndOffset() {
        return firstOffset + recordCount;
    }
}
