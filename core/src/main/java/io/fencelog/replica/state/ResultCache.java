package io.fencelog.replica.state;

import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.LittleEndian;
import io.fencelog.protocol.LogEntry;
import io.fencelog.raft.BinarySearch;
import io.fencelog.raft.EntryList;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * What applying the latest entries produced, in chunks of bytes. The entries themselves stay in the log. Positions count
 * the added entries.
 *
 * <pre>
 * int64 logIndex, int64 firstOffset, int32 recordCount, results          (little-endian)
 * </pre>
 */
final class ResultCache {
    private static final int LOG_INDEX_FIELD = 0;
    private static final int FIRST_OFFSET_FIELD = 8;
    private static final int RECORD_COUNT_FIELD = 16;
    private static final int HEADER_BYTES = 20;

    private static final int ROW_BUFFER_BYTES = 16 << 10;
    private static final ThreadLocal<byte[]> ROW_BUFFER = ThreadLocal.withInitial(() -> new byte[ROW_BUFFER_BYTES]);

    private final EntryList rows = new EntryList();
    private final LongFunction<LogEntry> log;

    /** The results that do not fit into the row buffer, by position. They are not copied, and their rows have only a header. */
    private final NavigableMap<Long, byte[]> largeResults = new TreeMap<>();

    private long largeResultBytes;

    /** Consecutive lookups, and the subscribers of a shard, mostly need the same entry. */
    private @Nullable AppliedEntry lastUsed;

    private long lastUsedPosition;

    ResultCache(LongFunction<LogEntry> log) {
        this.log = log;
    }

    void add(AppliedEntry entry) {
        int rowBytes = HEADER_BYTES + entry.results().length;
        if (rowBytes > ROW_BUFFER_BYTES) {
            largeResults.put(getEndPosition(), entry.results());
            largeResultBytes += entry.results().length;
            rowBytes = HEADER_BYTES;
        }
        byte[] row = ROW_BUFFER.get();
        LittleEndian.putLong(row, 0, entry.entry().index());
        LittleEndian.putLong(row, FIRST_OFFSET_FIELD, entry.firstOffset());
        LittleEndian.putInt(row, RECORD_COUNT_FIELD, entry.recordCount());
        System.arraycopy(entry.results(), 0, row, HEADER_BYTES, rowBytes - HEADER_BYTES);
        lastUsed = entry;
        lastUsedPosition = getEndPosition();
        rows.append(new LogEntry(lastUsedPosition, 0, LogEntry.Kind.COMMANDS, row, 0, rowBytes));
    }

    void evictThrough(long logIndex) {
        if (!isEmpty() && getLongField(getStartPosition(), LOG_INDEX_FIELD) <= logIndex) {
            rows.removeThrough(findLastPosition(LOG_INDEX_FIELD, logIndex));
        }
        while (!largeResults.isEmpty() && largeResults.firstKey() < getStartPosition()) {
            largeResultBytes -= largeResults.pollFirstEntry().getValue().length;
        }
        if (lastUsedPosition < getStartPosition()) {
            lastUsed = null;
        }
    }

    AppliedEntry getEntry(long position) {
        if (lastUsed == null || lastUsedPosition != position) {
            LogEntry row = rows.getSlice(position);
            byte[] results = largeResults.get(position);
            lastUsed = new AppliedEntry(
                    log.apply(getLongField(position, LOG_INDEX_FIELD)),
                    getFirstOffset(position),
                    LittleEndian.getInt(row.array(), row.offset() + RECORD_COUNT_FIELD),
                    results != null
                            ? results
                            : Arrays.copyOfRange(
                                    row.array(), row.offset() + HEADER_BYTES, row.offset() + row.length()));
            lastUsedPosition = position;
        }
        return lastUsed;
    }

    long getFirstOffset(long position) {
        return getLongField(position, FIRST_OFFSET_FIELD);
    }

    /** Returns the position of the last entry that starts at or before {@code offset}. The first entry must. */
    long findPosition(long offset) {
        return findLastPosition(FIRST_OFFSET_FIELD, offset);
    }

    private long findLastPosition(int field, long maxValue) {
        long start = getStartPosition();
        return start
                + BinarySearch.findFloorIndex(
                        (int) (getEndPosition() - start), i -> getLongField(start + i, field), maxValue);
    }

    boolean isEmpty() {
        return getStartPosition() == getEndPosition();
    }

    long getStartPosition() {
        return rows.getBaseIndex() + 1;
    }

    long getEndPosition() {
        return rows.getLastIndex() + 1;
    }

    /** Omits the headers, which the log's overhead per entry covers. */
    long getByteCount() {
        long headerBytes = (getEndPosition() - getStartPosition()) * HEADER_BYTES;
        return rows.getBytesBetween(rows.getBaseIndex(), rows.getLastIndex()) - headerBytes + largeResultBytes;
    }

    private long getLongField(long position, int field) {
        LogEntry row = rows.getSlice(position);
        return LittleEndian.getLong(row.array(), row.offset() + field);
    }
}
