package io.fencelog.replica.state;

import io.fencelog.api.Limits;
import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.LittleEndian;
import java.util.Arrays;

/** A reusable buffer in the layout of {@link AppliedEntry#results}. */
final class ResultBuffer {
    /** Every shard has a buffer, so one that a large entry has grown is not kept. */
    private static final int MAX_RETAINED_BYTES = 32 << 10;

    private byte[] bytes = new byte[256];
    private int length;

    void clear() {
        length = 0;
        if (bytes.length > MAX_RETAINED_BYTES) {
            bytes = new byte[MAX_RETAINED_BYTES];
        }
    }

    byte[] getArray() {
        return bytes;
    }

    int getLength() {
        return length;
    }

    void addSkipped() {
        addHeader(AppliedEntry.SKIPPED);
    }

    void addResult(byte[] result) {
        Limits.checkRange("result length", result.length, 0, Limits.MAX_RESULT_BYTES);
        addHeader((short) result.length);
        System.arraycopy(result, 0, bytes, length, result.length);
        length += result.length;
    }

    byte[] copyFrom(int startIndex) {
        return Arrays.copyOfRange(bytes, startIndex, length);
    }

    /** Returns all results, followed by the first {@code suffixLength} bytes of {@code suffix}. */
    byte[] copyWithSuffix(byte[] suffix, int suffixLength) {
        byte[] copy = Arrays.copyOf(bytes, length + suffixLength);
        System.arraycopy(suffix, 0, copy, length, suffixLength);
        return copy;
    }

    private void addHeader(short resultLength) {
        int requiredLength = length + Short.BYTES + Math.max(0, resultLength);
        if (requiredLength > bytes.length) {
            bytes = Arrays.copyOf(bytes, 2 * requiredLength);
        }
        LittleEndian.putShort(bytes, length, resultLength);
        length += Short.BYTES;
    }
}
