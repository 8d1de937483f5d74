package io.fencelog.protocol.codec;

import io.fencelog.protocol.LittleEndian;
import java.util.Arrays;

/** Writes the fields of a bundle's rows into one array, which grows as needed. {@link RowReader} reads them. */
final class RowWriter {
    private static final int MAX_VARINT_BYTES = 10;

    private byte[] array = new byte[0];
    private int position;

    void clear() {
        position = 0;
    }

    byte[] getArray() {
        return array;
    }

    int getLength() {
        return position;
    }

    /** Writes {@code value} as unsigned LEB128, so a negative one takes ten bytes. */
    RowWriter putVarint(long value) {
        reserveBytes(MAX_VARINT_BYTES);
        long remaining = value;
        while ((remaining & ~0x7FL) != 0) {
            array[position++] = (byte) (remaining | 0x80);
            remaining >>>= 7;
        }
        array[position++] = (byte) remaining;
        return this;
    }

    RowWriter putFlag(boolean flag) {
        return putVarint(flag ? 1 : 0);
    }

    /** Writes a value whose bits are random. */
    RowWriter putLong(long value) {
        reserveBytes(Long.BYTES);
        LittleEndian.putLong(array, position, value);
        position += Long.BYTES;
        return this;
    }

    /** Writes {@code length}, and then that range of {@code source}. */
    void putBytes(byte[] source, int offset, int length) {
        putVarint(length).reserveBytes(length);
        System.arraycopy(source, offset, array, position, length);
        position += length;
    }

    private void reserveBytes(int byteCount) {
        if (array.length - position < byteCount) {
            array = Arrays.copyOf(array, position * 3 / 2 + byteCount);
        }
    }
}
