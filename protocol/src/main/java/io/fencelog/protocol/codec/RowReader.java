package io.fencelog.protocol.codec;

import io.fencelog.api.Limits;
import io.fencelog.protocol.LittleEndian;
import io.fencelog.protocol.LogEntry;
import java.util.Arrays;

/** Reads the fields that {@link RowWriter} wrote. A read beyond the array throws {@link IndexOutOfBoundsException}. */
final class RowReader {
    private final byte[] array;
    private int position;

    RowReader(byte[] array) {
        this.array = array;
    }

    boolean hasRemaining() {
        return position < array.length;
    }

    long getVarint() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            byte next = array[position++];
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return value;
            }
        }
        throw new IllegalArgumentException("a varint in a bundle has more than 10 bytes");
    }

    int getIntVarint() {
        return (int) getVarint();
    }

    boolean getFlag() {
        return getVarint() != 0;
    }

    long getLong() {
        position += Long.BYTES;
        return LittleEndian.getLong(array, position - Long.BYTES);
    }

    /** Returns the number of the following elements, each of which takes at least one byte. */
    int getCount(String name) {
        long count = getVarint();
        Limits.checkRange(name, count, 0, array.length - position);
        return (int) count;
    }

    byte[] getBytes() {
        int length = getCount("array length");
        position += length;
        return Arrays.copyOfRange(array, position - length, position);
    }

    /** Returns an entry whose data is the next field, without a copy. */
    LogEntry getEntry(long index, long term, LogEntry.Kind kind) {
        int length = getCount("entry length");
        position += length;
        return new LogEntry(index, term, kind, array, position - length, length);
    }
}
