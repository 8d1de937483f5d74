package io.fencelog.protocol.admin;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * An encoded {@link MetadataChange} with the voters' time at its proposal. The entry's timestamp cannot replace that time, because it
 * stays ahead after a clock jump. Only a leader creates one, from format 4 on. The layout is int8 type, int64 wallMillis, the change.
 */
public record TimedChange(long wallMillis, byte[] change) {
    private static final int HEADER_BYTES = Byte.BYTES + Long.BYTES;

    /** Returns whether {@code change} sets {@code idempotencyKeyRetentionMillis}, and so may start the key clocks. */
    public static boolean needsTime(byte[] change) {
        return change.length > 0 && change[0] == MetadataChangeCodec.SET_LATER_SETTING;
    }

    /** Reverses {@link #encode}. Any other {@code bytes} are a change at {@code defaultMillis}. */
    public static TimedChange decode(byte[] bytes, long defaultMillis) {
        return bytes.length > HEADER_BYTES && bytes[0] == MetadataChangeCodec.TIMED_CHANGE
                ? new TimedChange(
                        ByteBuffer.wrap(bytes).getLong(Byte.BYTES),
                        Arrays.copyOfRange(bytes, HEADER_BYTES, bytes.length))
                : new TimedChange(defaultMillis, bytes);
    }

    public byte[] encode() {
        return ByteBuffer.allocate(HEADER_BYTES + change.length)
                .put((byte) MetadataChangeCodec.TIMED_CHANGE)
                .putLong(wallMillis)
                .put(change)
                .array();
    }
}
