package io.fencelog.replica.messages;

import io.fencelog.api.table.Hashing;
import io.fencelog.protocol.LittleEndian;

/**
 * Hashes results and messages from replicated format 4 on, so it must never change. Unlike a CRC, it distinguishes values that
 * contain their own checksum.
 */
public final class OutputHash {
    private OutputHash() {}

    /** Returns the hash of the outputs of {@code hash}, followed by {@code length} bytes from {@code startIndex} on. */
    public static long extend(long hash, byte[] bytes, int startIndex, int length) {
        long result = Hashing.combine(hash, length);
        int endIndex = startIndex + length;
        int index = startIndex;
        for (; index <= endIndex - Long.BYTES; index += Long.BYTES) {
            result = Hashing.combine(result, LittleEndian.getLong(bytes, index));
        }
        long remainder = 0;
        for (; index < endIndex; index++) {
            remainder = (remainder << Byte.SIZE) | Byte.toUnsignedLong(bytes[index]);
        }
        return Hashing.combine(result, remainder);
    }
}
