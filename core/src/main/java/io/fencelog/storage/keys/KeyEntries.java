package io.fencelog.storage.keys;

import io.fencelog.api.table.Hashing;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.LittleEndian;
import io.fencelog.raft.BinarySearch;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * The layout of an index entry in memory, on disk and between peers. Entries sort as their {@link KeyId}s do.
 *
 * <pre>
 * int48 timeMillis, int64 highBits, int64 lowBits,
 * int48 ordinal, int48 offset (-1: fence, -2: lost), 6 bytes of payloadHash, int16 tailLength, tail          (little-endian)
 * </pre>
 *
 * The tail is the result. If bit 15 of {@code tailLength} is set, the other 10 bytes of the payload hash precede it, or 14
 * if bit 13 is set too.
 */
final class KeyEntries {
    static final int ID_BYTES = 22;
    static final int FIXED_BYTES = 42;
    static final int DIGIT_COUNT = 6;

    private static final int HIGH_FIELD = 6;
    private static final int LOW_FIELD = 14;
    private static final int OFFSET_FIELD = 28;
    private static final int PAYLOAD_HASH_FIELD = 34;
    private static final int TAIL_LENGTH_FIELD = 40;
    private static final int DIGEST_FLAG = 1 << 15;
    private static final int SPELLING_FLAG = 1 << 13;

    private KeyEntries() {}

    static byte[] encodeId(KeyId id) {
        byte[] bytes = new byte[ID_BYTES];
        putId(bytes, 0, id);
        return bytes;
    }

    static KeyId decodeId(byte[] array, int index) {
        return new KeyId(
                getTimeMillis(array, index),
                LittleEndian.getLong(array, index + HIGH_FIELD),
                LittleEndian.getLong(array, index + LOW_FIELD));
    }

    /** Writes the fields in ascending order, so that each overwrites the two excess bytes of its predecessor. */
    static void putEntry(byte[] array, int index, KeyId id, long ordinal, KeyLookup.Settled verdict) {
        putId(array, index, id);
        LittleEndian.putLong(array, index + ID_BYTES, ordinal);
        LittleEndian.putLong(array, index + OFFSET_FIELD, verdict.offset());
        byte[] hash = verdict.payloadHash();
        int hashTailBytes = hash.length - PayloadHash.CHECKSUM_BYTES;
        int tailLength = hashTailBytes + verdict.result().length;
        System.arraycopy(hash, 0, array, index + PAYLOAD_HASH_FIELD, PayloadHash.CHECKSUM_BYTES);
        int flags =
                (hashTailBytes > 0 ? DIGEST_FLAG : 0) | (hash.length > PayloadHash.DIGEST_BYTES ? SPELLING_FLAG : 0);
        LittleEndian.putShort(array, index + TAIL_LENGTH_FIELD, (short) (tailLength | flags));
        System.arraycopy(hash, PayloadHash.CHECKSUM_BYTES, array, index + FIXED_BYTES, hashTailBytes);
        System.arraycopy(verdict.result(), 0, array, index + FIXED_BYTES + hashTailBytes, verdict.result().length);
    }

    static KeyLookup.Settled decodeVerdict(byte[] array, int index) {
        int flags = LittleEndian.getShort(array, index + TAIL_LENGTH_FIELD);
        int digestBytes = (flags & SPELLING_FLAG) != 0 ? PayloadHash.SPELLED_DIGEST_BYTES : PayloadHash.DIGEST_BYTES;
        byte[] hash = new byte[(flags & DIGEST_FLAG) != 0 ? digestBytes : PayloadHash.CHECKSUM_BYTES];
        int hashTailBytes = hash.length - PayloadHash.CHECKSUM_BYTES;
        System.arraycopy(array, index + PAYLOAD_HASH_FIELD, hash, 0, PayloadHash.CHECKSUM_BYTES);
        System.arraycopy(array, index + FIXED_BYTES, hash, PayloadHash.CHECKSUM_BYTES, hashTailBytes);
        return new KeyLookup.Settled(
                getInt48(array, index + OFFSET_FIELD),
                hash,
                Arrays.copyOfRange(array, index + FIXED_BYTES + hashTailBytes, index + getLength(array, index)));
    }

    static int computeLength(KeyLookup.Settled verdict) {
        return FIXED_BYTES + verdict.payloadHash().length - PayloadHash.CHECKSUM_BYTES + verdict.result().length;
    }

    static int getLength(byte[] array, int index) {
        return FIXED_BYTES + (LittleEndian.getShort(array, index + TAIL_LENGTH_FIELD) & (SPELLING_FLAG - 1));
    }

    static long getTimeMillis(byte[] array, int index) {
        return getInt48(array, index);
    }

    static long getHighBits(byte[] array, int index) {
        return LittleEndian.getLong(array, index + HIGH_FIELD);
    }

    static boolean hasId(byte[] array, int index, KeyId id) {
        return getHighBits(array, index) == id.highBits()
                && LittleEndian.getLong(array, index + LOW_FIELD) == id.lowBits()
                && getTimeMillis(array, index) == id.timeMillis();
    }

    static long getOrdinal(byte[] array, int index) {
        return getInt48(array, index + ID_BYTES);
    }

    static int compareIds(byte[] left, int leftIndex, byte[] right, int rightIndex) {
        int order = Long.compare(getTimeMillis(left, leftIndex), getTimeMillis(right, rightIndex));
        for (int field = HIGH_FIELD; order == 0 && field <= LOW_FIELD; field += Long.BYTES) {
            order = Long.compare(
                    LittleEndian.getLong(left, leftIndex + field), LittleEndian.getLong(right, rightIndex + field));
        }
        return order;
    }

    /** Returns 32 bits of an ID. Comparing the digits in order, as signed numbers, equals {@link #compareIds}. */
    static int getDigit(byte[] array, int index, int digitIndex) {
        long field = digitIndex < 2
                ? getTimeMillis(array, index)
                : LittleEndian.getLong(array, index + (digitIndex < 4 ? HIGH_FIELD : LOW_FIELD));
        return digitIndex % 2 == 0 ? (int) (field >> Integer.SIZE) : (int) field ^ Integer.MIN_VALUE;
    }

    /** Callers choose the IDs, but do not know {@code seed}. */
    static long hashId(byte[] array, int index, long seed) {
        return hashFields(
                getTimeMillis(array, index),
                getHighBits(array, index),
                LittleEndian.getLong(array, index + LOW_FIELD),
                seed);
    }

    static long hashId(KeyId id, long seed) {
        return hashFields(id.timeMillis(), id.highBits(), id.lowBits(), seed);
    }

    /** Returns the first of {@code rowCount} sorted rows that starts with {@code id} or a higher one, or {@code rowCount}. */
    static int findCeilingRow(byte[] rows, int rowBytes, int rowCount, byte[] id) {
        return BinarySearch.findFirstIndex(rowCount, row -> compareIds(rows, row * rowBytes, id, 0) >= 0);
    }

    /** Returns the entries whose start index in {@code entries} meets {@code condition}. */
    static byte[] selectEntries(byte[] entries, IntPredicate condition) {
        ByteArrayOutputStream selected = new ByteArrayOutputStream(entries.length);
        for (int index = 0; index < entries.length; index += getLength(entries, index)) {
            if (condition.test(index)) {
                selected.write(entries, index, getLength(entries, index));
            }
        }
        return selected.toByteArray();
    }

    private static long hashFields(long timeMillis, long highBits, long lowBits, long seed) {
        return Hashing.mix(Hashing.mix(Hashing.mix(seed ^ highBits) ^ lowBits) ^ timeMillis);
    }

    private static void putId(byte[] array, int index, KeyId id) {
        LittleEndian.putLong(array, index, id.timeMillis());
        LittleEndian.putLong(array, index + HIGH_FIELD, id.highBits());
        LittleEndian.putLong(array, index + LOW_FIELD, id.lowBits());
    }

    private static long getInt48(byte[] array, int index) {
        return (LittleEndian.getLong(array, index) << Short.SIZE) >> Short.SIZE;
    }
}
