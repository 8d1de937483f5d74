package io.fencelog.raft;

import io.fencelog.protocol.LittleEndian;
import io.fencelog.protocol.LogEntry;

/**
 * Consecutive entries of one term and kind, in one array. Their data grows from its start, and their int32 end offsets
 * from its end. Nothing is overwritten, so the log cache, the WAL and other threads share a chunk without copying it.
 */
public final class EntryChunk {
    static final int OFFSET_BYTES = Integer.BYTES;

    final long term;

    /** The bytes that its {@link EntryList} counts before the first entry. */
    final long startPosition;

    private final long firstIndex;
    private final LogEntry.Kind kind;
    private final byte[] array;
    private int entryCount;
    private int dataBytes;

    /** Copies {@code first}, and leaves {@code freeBytes} for its successors. */
    EntryChunk(LogEntry first, int freeBytes, long startPosition) {
        this.startPosition = startPosition;
        firstIndex = first.index();
        term = first.term();
        kind = first.kind();
        array = new byte[first.length() + OFFSET_BYTES + freeBytes];
        tryAppend(first);
    }

    public long getFirstIndex() {
        return firstIndex;
    }

    /** A later chunk of the same log may have replaced the entries from its first index on. */
    public long getLastIndex() {
        return firstIndex + entryCount - 1;
    }

    public LogEntry getSlice(long index) {
        int offset = getEndOffset(index - 1);
        return new LogEntry(index, term, kind, array, offset, getEndOffset(index) - offset);
    }

    /** Copies {@code entry}, if it continues this chunk and fits. */
    boolean tryAppend(LogEntry entry) {
        if (entry.index() != getLastIndex() + 1
                || entry.term() != term
                || entry.kind() != kind
                || entry.length() + OFFSET_BYTES > getFreeBytes()) {
            return false;
        }
        System.arraycopy(entry.array(), entry.offset(), array, dataBytes, entry.length());
        dataBytes += entry.length();
        entryCount++;
        LittleEndian.putInt(array, array.length - entryCount * OFFSET_BYTES, dataBytes);
        return true;
    }

    int getFreeBytes() {
        return array.length - dataBytes - entryCount * OFFSET_BYTES;
    }

    int getEndOffset(long index) {
        int count = (int) (index - firstIndex + 1);
        return count == 0 ? 0 : LittleEndian.getInt(array, array.length - count * OFFSET_BYTES);
    }
}
