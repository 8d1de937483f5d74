package io.fencelog.harness.bench.workload;

import java.nio.ByteBuffer;

/**
 * One payment, which may be sent under several request IDs.
 *
 * @param payload the ledger operation, random padding, and the intended send time in the last 8 bytes. With several generators, the byte before that time is the index of the one whose clock it belongs to
 */
public record Transfer(long id, long debitAccount, long creditAccount, long amount, byte[] key, byte[] payload) {
    static final int MIN_RECORD_BYTES = 64;

    /** The intended send time of a transfer that is outside the schedule, and so outside the latency figures. */
    public static final long UNSCHEDULED = -1;

    /** Returns the intended send time in a transfer's payload. */
    public static long readIntendedMicros(byte[] payload) {
        return ByteBuffer.wrap(payload).getLong(payload.length - Long.BYTES);
    }

    /** Marks this transfer as {@code generator}'s, before it is sent. */
    public void writeGenerator(GeneratorShare generator) {
        if (generator.count() > 1) {
            payload[payload.length - Long.BYTES - 1] = (byte) generator.index();
        }
    }

    public static boolean isFromGenerator(byte[] payload, GeneratorShare generator) {
        return generator.count() == 1 || payload[payload.length - Long.BYTES - 1] == (byte) generator.index();
    }
}
