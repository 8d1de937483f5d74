package io.fencelog.storage.keys;

import io.fencelog.api.table.Hashing;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.KeyTimes;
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
 * The tail ends with the result. If bit 15 of {@code tailLength} is set, the other 10 bytes of the payload hash precede it, or 14
 * if bit 13 is set too. If bit 14 is set, the tail starts with int48 createdAtMillis and int48 expiryMillis.
 */
final class KeyEntries {
    static final int ID_BYTES = 22;
    static final int FIXED_BYTES = 42;
    static final int DIGIT_COUNT = 6;

    /** What {@link #getExpiryMillis} returns for an entry that never expires. */
    static final long NO_EXPIRY = Long.MAX_VALUE;

    /** The longest entry without its result. */
    static final int MAX_HEADER_BYTES =
            FIXED_BYTES + 12 + PayloadHash.SPELLED_DIGEST_BYTES - PayloadHash.CHECKSUM_BYTES;

    private static final int INT48_BYTES = 6;
    private static final int TIMES_BYTES = 2 * INT48_BYTES;
    private static final int HIGH_FIELD = 6;
    private static final int LOW_FIELD = 14;
    private static final int OFFSET_FIELD = 28;
    private static final int PAYLOAD_HASH_FIELD = 34;
    private static final int TAIL_LENGTH_FIELD = 40;
    private static final int DIGEST_FLAG = 1 << 15;
    private static final int TIMES_FLAG = 1 << 14;
    private static final int SPELLING_FLAG = 1 << 13;

    private KeyEntries() {}

    static byte[] encodeId(KeyId id) {
        byte[] bytes = new byte[ID_BYTES];
        putId(bytes, 0, id.timeMillis(), id.highBits(), id.lowBits());
        return bytes;
    }

    static KeyId decodeId(byte[] array, int index) {
        return new KeyId(
                getTimeMillis(array, index),
                LittleEndian.getLong(array, index + HIGH_FIELD),
                LittleEndian.getLong(array, index + LOW_FIELD));
    }

    /** Begins an entry. {@link #putVerdict} and then {@link #putResult} complete it. */
    static void putId(byte[] array, int index, long timeMillis, long highBits, long lowBits) {
        putInt48(array, index, timeMillis);
        LittleEndian.putLong(array, index + HIGH_FIELD, highBits);
        LittleEndian.putLong(array, index + LOW_FIELD, lowBits);
    }

    static void putOrdinal(byte[] array, int index, long ordinal) {
        putInt48(array, index + ID_BYTES, ordinal);
    }

    /** Takes the first {@code hashLength} bytes of {@code hash}. See {@link KeyLookup.Settled} for the other parameters. */
    static void putVerdict(
            byte[] array,
            int index,
            long offset,
            byte[] hash,
            int hashLength,
            long createdAtMillis,
            long expiryMillis) {
        putInt48(array, index + OFFSET_FIELD, offset);
        System.arraycopy(hash, 0, array, index + PAYLOAD_HASH_FIELD, PayloadHash.CHECKSUM_BYTES);
        int hashTailBytes = hashLength - PayloadHash.CHECKSUM_BYTES;
        int flags = (hashTailBytes > 0 ? DIGEST_FLAG : 0) | (hashLength > PayloadHash.DIGEST_BYTES ? SPELLING_FLAG : 0);
        int timesBytes = 0;
        if (createdAtMillis != KeyTimes.NO_TIME || expiryMillis != KeyTimes.NO_TIME) {
            flags |= TIMES_FLAG;
            timesBytes = TIMES_BYTES;
            putInt48(array, index + FIXED_BYTES, createdAtMillis);
            putInt48(array, index + FIXED_BYTES + INT48_BYTES, expiryMillis);
        }
        System.arraycopy(hash, PayloadHash.CHECKSUM_BYTES, array, index + FIXED_BYTES + timesBytes, hashTailBytes);
        LittleEndian.putShort(array, index + TAIL_LENGTH_FIELD, (short) (flags | (timesBytes + hashTailBytes)));
    }

    static void putResult(byte[] array, int index, byte[] source, int resultIndex, int resultLength) {
        System.arraycopy(source, resultIndex, array, index + getLength(array, index), resultLength);
        LittleEndian.putShort(array, index + TAIL_LENGTH_FIELD, (short) (getFlags(array, index) + resultLength));
    }

    /** Returns an entry with the ordinal 0. */
    static byte[] encodeEntry(KeyId id, KeyLookup.Settled verdict) {
        byte[] entry = new byte[MAX_HEADER_BYTES + verdict.result().length];
        byte[] hash = verdict.payloadHash();
        putId(entry, 0, id.timeMillis(), id.highBits(), id.lowBits());
        putVerdict(entry, 0, verdict.offset(), hash, hash.length, verdict.createdAtMillis(), verdict.expiryMillis());
        putResult(entry, 0, verdict.result(), 0, verdict.result().length);
        return Arrays.copyOf(entry, getLength(entry, 0));
    }

    static KeyLookup.Settled decodeVerdict(byte[] array, int index) {
        int flags = getFlags(array, index);
        boolean hasTimes = (flags & TIMES_FLAG) != 0;
        int digestBytes = (flags & SPELLING_FLAG) != 0 ? PayloadHash.SPELLED_DIGEST_BYTES : PayloadHash.DIGEST_BYTES;
        byte[] hash = new byte[(flags & DIGEST_FLAG) != 0 ? digestBytes : PayloadHash.CHECKSUM_BYTES];
        int hashTailBytes = hash.length - PayloadHash.CHECKSUM_BYTES;
        int hashTailIndex = index + FIXED_BYTES + (hasTimes ? TIMES_BYTES : 0);
        System.arraycopy(array, index + PAYLOAD_HASH_FIELD, hash, 0, PayloadHash.CHECKSUM_BYTES);
        System.arraycopy(array, hashTailIndex, hash, PayloadHash.CHECKSUM_BYTES, hashTailBytes);
        return new KeyLookup.Settled(
                getInt48(array, index + OFFSET_FIELD),
                hash,
                Arrays.copyOfRange(array, hashTailIndex + hashTailBytes, index + getLength(array, index)),
                hasTimes ? getInt48(array, index + FIXED_BYTES) : KeyTimes.NO_TIME,
                getStoredExpiryMillis(array, index));
    }

    /** Returns {@link KeyLookup.Settled#expiryMillis}. */
    static long getStoredExpiryMillis(byte[] array, int index) {
        return (getFlags(array, index) & TIMES_FLAG) == 0
                ? KeyTimes.NO_TIME
                : getInt48(array, index + FIXED_BYTES + INT48_BYTES);
    }

    /** Returns the highest horizon at which the entry must be kept: its stored expiry, the time in its ID, or {@link #NO_EXPIRY}. */
    static long getExpiryMillis(byte[] array, int index) {
        long expiryMillis = Math.max(getStoredExpiryMillis(array, index), getTimeMillis(array, index));
        return expiryMillis == KeyTimes.NO_TIME ? NO_EXPIRY : expiryMillis;
    }

    static int getLength(byte[] array, int index) {
        return FIXED_BYTES + (getFlags(array, index) & (SPELLING_FLAG - 1));
    }

    static long getTimeMillis(byte[] array, int index) {
        return getInt48(array, index);
    }

    static long getHighBits(byte[] array, int index) {
        return LittleEndian.getLong(array, index + HIGH_FIELD);
    }

    static boolean haveSameId(byte[] left, int leftIndex, byte[] right, int rightIndex) {
        return getHighBits(left, leftIndex) == getHighBits(right, rightIndex)
                && LittleEndian.getLong(left, leftIndex + LOW_FIELD)
                        == LittleEndian.getLong(right, rightIndex + LOW_FIELD)
                && getTimeMillis(left, leftIndex) == getTimeMillis(right, rightIndex);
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
        long hash = Hashing.mix(seed ^ getHighBits(array, index));
        hash = Hashing.mix(hash ^ LittleEndian.getLong(array, index + LOW_FIELD));
        return Hashing.mix(hash ^ getTimeMillis(array, index));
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

    private static int getFlags(byte[] array, int index) {
        return LittleEndian.getShort(array, index + TAIL_LENGTH_FIELD);
    }

    private static void putInt48(byte[] array, int index, long value) {
        LittleEndian.putInt(array, index, (int) value);
        LittleEndian.putShort(array, index + Integer.BYTES, (short) (value >> Integer.SIZE));
    }

    private static long getInt48(byte[] array, int index) {
        return Integer.toUnsignedLong(LittleEndian.getInt(array, index))
                | ((long) (short) LittleEndian.getShort(array, index + Integer.BYTES) << Integer.SIZE);
    }
}
