package io.fencelog.storage.keys;

import io.fencelog.protocol.KeyCursor;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.LittleEndian;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.file.FileBytes;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Sorted index entries in the form that peers and backups exchange.
 *
 * <pre>
 * int64 fromOrdinal, int64 endOrdinal, int64 horizonMillis, int8 flags (1: isLast, 2: hasAbandonedKeys), afterId, lastId, entries, int32 CRC32C
 * </pre>
 *
 * @param start the range, which may end before the requested one, and the ID after which this chunk starts
 * @param lastId the chunk has every entry of the range through this ID, except those below {@code horizonMillis}
 * @param isLast whether the range has no further entry
 * @param hasAbandonedKeys whether an operator may have given up keys of the range
 */
public record KeyChunk(
        KeyCursor start, KeyId lastId, boolean isLast, long horizonMillis, byte[] entries, boolean hasAbandonedKeys) {
    private static final int LAST_FLAG = 1;
    private static final int ABANDONED_FLAG = 2;
    private static final int IDS_FIELD = 3 * Long.BYTES + 1;
    private static final int ENTRIES_FIELD = IDS_FIELD + 2 * KeyEntries.ID_BYTES;

    public KeyChunk(KeyCursor start, KeyId lastId, boolean isLast, long horizonMillis, byte[] entries) {
        this(start, lastId, isLast, horizonMillis, entries, false);
    }

    /** Reverses {@link #encode}. */
    public static KeyChunk decode(byte[] bytes) throws DamagedFileException {
        ByteBuffer input = LittleEndian.wrap(bytes);
        int endIndex = bytes.length - Integer.BYTES;
        int index = ENTRIES_FIELD;
        while (index + KeyEntries.FIXED_BYTES <= endIndex
                && KeyEntries.getLength(bytes, index) <= RunPages.CONTENT_BYTES) {
            index += KeyEntries.getLength(bytes, index);
        }
        if (index != endIndex || input.getInt(endIndex) != FileBytes.computeChecksum(input, 0, endIndex)) {
            throw new DamagedFileException(
                    "a chunk of keys with length=" + bytes.length + " has a wrong layout or checksum");
        }
        KeyCursor start = new KeyCursor(input.getLong(), input.getLong(), KeyEntries.decodeId(bytes, IDS_FIELD));
        long horizonMillis = input.getLong();
        int flags = input.get();
        return new KeyChunk(
                start,
                KeyEntries.decodeId(bytes, IDS_FIELD + KeyEntries.ID_BYTES),
                (flags & LAST_FLAG) != 0,
                horizonMillis,
                Arrays.copyOfRange(bytes, ENTRIES_FIELD, endIndex),
                (flags & ABANDONED_FLAG) != 0);
    }

    public byte[] encode() {
        byte[] bytes = new byte[ENTRIES_FIELD + entries.length + Integer.BYTES];
        ByteBuffer output =
                LittleEndian.wrap(bytes).putLong(start.fromOrdinal()).putLong(start.endOrdinal());
        output.putLong(horizonMillis).put((byte) ((isLast ? LAST_FLAG : 0) | (hasAbandonedKeys ? ABANDONED_FLAG : 0)));
        output.put(KeyEntries.encodeId(start.after()))
                .put(KeyEntries.encodeId(lastId))
                .put(entries);
        output.putInt(FileBytes.computeChecksum(output, 0, output.position()));
        return bytes;
    }

    /** Returns whether the IDs ascend from that of {@code start} through the entries to {@code lastId}. */
    public boolean isSorted() {
        byte[] previous = KeyEntries.encodeId(start.after());
        int previousPosition = 0;
        for (int position = 0; position < entries.length; position += KeyEntries.getLength(entries, position)) {
            if (KeyEntries.compareIds(previous, previousPosition, entries, position) > 0) {
                return false;
            }
            previous = entries;
            previousPosition = position;
        }
        return KeyEntries.compareIds(previous, previousPosition, KeyEntries.encodeId(lastId), 0) <= 0;
    }

    /** Returns where a transfer of the keys below {@code endOrdinal} continues, or null if it is complete. */
    public @Nullable KeyCursor getNextCursor(long endOrdinal) {
        if (!isLast) {
            return new KeyCursor(start.fromOrdinal(), start.endOrdinal(), lastId);
        }
        return start.endOrdinal() < endOrdinal ? new KeyCursor(start.endOrdinal(), endOrdinal, KeyId.MIN) : null;
    }

    /** Returns this chunk as part of a range that ends at {@code endOrdinal} at the latest. */
    public KeyChunk limitRange(long endOrdinal) {
        if (start.endOrdinal() <= endOrdinal) {
            return this;
        }
        return new KeyChunk(
                new KeyCursor(start.fromOrdinal(), endOrdinal, start.after()),
                lastId,
                isLast,
                horizonMillis,
                KeyEntries.selectEntries(entries, index -> KeyEntries.getOrdinal(entries, index) < endOrdinal),
                hasAbandonedKeys);
    }
}
