package io.fencelog.storage.segment;

import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.LogEntry;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.file.EntryKinds;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The body of a block of consecutive applied entries.
 *
 * <pre>
 * int32 shard, int64 firstIndex, int64 firstOffset
 * per entry: int64 term, int8 kind, int32 recordCount, int32 dataLength, int32 resultsLength, data, results
 * </pre>
 *
 * If {@code dataLength} is -1, a {@link WalReference} replaces the data. Only releases before 1e01aa45 wrote references, and
 * blocks sent to peers hold none.
 */
final class EntryBlocks {
    static final int PREFIX_BYTES = 20;
    static final long ALL_OFFSETS = -1;
    private static final int ENTRY_HEADER_BYTES = 21;
    private static final int REFERENCE_MARKER = -1;

    /** Returns the data to which a block refers. */
    @FunctionalInterface
    interface ReferenceResolver<E extends IOException> {
        byte[] readData(WalReference reference) throws E;
    }

    /** An entry as a block holds it: if {@code reference} is set, {@code applied} lacks its data. */
    record StoredEntry(AppliedEntry applied, @Nullable WalReference reference) {
        <E extends IOException> AppliedEntry loadEntry(ReferenceResolver<E> resolver) throws E {
            if (reference == null) {
                return applied;
            }
            LogEntry entry = applied.entry();
            return new AppliedEntry(
                    new LogEntry(entry.index(), entry.term(), entry.kind(), resolver.readData(reference)),
                    applied.firstOffset(),
                    applied.recordCount(),
                    applied.results());
        }
    }

    private EntryBlocks() {}

    static int getEncodedBytes(AppliedEntry applied) {
        return ENTRY_HEADER_BYTES + applied.entry().length() + applied.results().length;
    }

    /** Returns the leading entries that form one block: consecutive, below {@code endIndex}, about {@code maxBytes}. */
    static List<AppliedEntry> selectBlock(List<AppliedEntry> entries, long endIndex, int maxBytes) {
        long nextIndex = entries.get(0).entry().index();
        int count = 0;
        long bytes = 0;
        do {
            bytes += getEncodedBytes(entries.get(count++));
            nextIndex++;
        } while (count < entries.size()
                && bytes < maxBytes
                && nextIndex < endIndex
                && entries.get(count).entry().index() == nextIndex);
        return entries.subList(0, count);
    }

    /** Returns a complete block, in a new buffer. */
    static ByteBuffer encode(int shard, List<AppliedEntry> entries) {
        ByteBuffer block = Blocks.allocateBlock(getBodyBytes(entries));
        putPrefix(block, shard, entries.get(0));
        entries.forEach(applied -> putEntry(block, applied));
        return Blocks.finishBlock(block);
    }

    static int getBodyBytes(List<AppliedEntry> entries) {
        return PREFIX_BYTES
                + entries.stream().mapToInt(EntryBlocks::getEncodedBytes).sum();
    }

    static void putPrefix(ByteBuffer body, int shard, AppliedEntry first) {
        body.putInt(shard).putLong(first.entry().index()).putLong(first.firstOffset());
    }

    static void putEntry(ByteBuffer body, AppliedEntry applied) {
        LogEntry entry = applied.entry();
        body.putLong(entry.term()).put(EntryKinds.encode(entry.kind())).putInt(applied.recordCount());
        body.putInt(entry.length()).putInt(applied.results().length);
        body.put(entry.array(), entry.offset(), entry.length()).put(applied.results());
    }

    /** Returns the index of the first entry in {@code body}, which must belong to {@code shard}. */
    static long getFirstIndex(int shard, ByteBuffer body) throws DamagedFileException {
        if (body.limit() <= PREFIX_BYTES || body.getInt(0) != shard) {
            throw new DamagedFileException("a block does not hold entries of shard=" + shard);
        }
        return body.getLong(Integer.BYTES);
    }

    /** Decodes a block that must not hold references. */
    static List<AppliedEntry> decode(int shard, ByteBuffer body) throws DamagedFileException {
        return decode(shard, body, ALL_OFFSETS);
    }

    /** As {@link #decode(int, ByteBuffer)}, for the entry that has the record at {@code selectedOffset}. */
    static List<AppliedEntry> decode(int shard, ByteBuffer body, long selectedOffset) throws DamagedFileException {
        List<AppliedEntry> entries = new ArrayList<>();
        for (StoredEntry stored : decodeStored(shard, body, selectedOffset)) {
            if (stored.reference != null) {
                throw new DamagedFileException("a block holds " + stored.reference + " instead of data");
            }
            entries.add(stored.applied);
        }
        return entries;
    }

    /** Decodes a block without reading the data to which it refers. */
    static List<StoredEntry> decodeStored(int shard, ByteBuffer body) throws DamagedFileException {
        return decodeStored(shard, body, ALL_OFFSETS);
    }

    /** Copies only the entry that has the record at {@code selectedOffset}, unless that is {@link #ALL_OFFSETS}. */
    static List<StoredEntry> decodeStored(int shard, ByteBuffer body, long selectedOffset) throws DamagedFileException {
        long index = getFirstIndex(shard, body);
        long offset = body.position(PREFIX_BYTES - Long.BYTES).getLong();
        List<StoredEntry> entries = new ArrayList<>();
        while (body.hasRemaining()) {
            if (body.remaining() < ENTRY_HEADER_BYTES) {
                throw new DamagedFileException("the header of the entry at index=" + index + " is incomplete");
            }
            long term = body.getLong();
            LogEntry.Kind kind = EntryKinds.decode(body.get());
            int recordCount = body.getInt();
            int storedLength = body.getInt();
            boolean isReference = storedLength == REFERENCE_MARKER;
            int dataLength = isReference ? WalReference.BYTES : storedLength;
            int resultsLength = body.getInt();
            if ((recordCount | dataLength | resultsLength) < 0
                    || (long) dataLength + resultsLength > body.remaining()) {
                throw new DamagedFileException("the entry at index=" + index + " exceeds its block");
            }
            if (selectedOffset == ALL_OFFSETS || (offset <= selectedOffset && selectedOffset < offset + recordCount)) {
                WalReference reference = isReference ? WalReference.decode(body) : null;
                LogEntry entry = new LogEntry(index, term, kind, readBytes(body, isReference ? 0 : dataLength));
                byte[] results = readBytes(body, resultsLength);
                entries.add(new StoredEntry(new AppliedEntry(entry, offset, recordCount, results), reference));
            } else {
                body.position(body.position() + dataLength + resultsLength);
            }
            index++;
            offset += recordCount;
        }
        return entries;
    }

    private static byte[] readBytes(ByteBuffer body, int length) {
        byte[] bytes = new byte[length];
        body.get(bytes);
        return bytes;
    }
}
