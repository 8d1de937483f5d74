package io.fencelog.harness.bench.workload;

import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One payment, which may be sent under several request IDs.
 *
 * @param payload the ledger operation, random padding, and the intended send time in the last 8 bytes. With several generators, the byte before that time is the index of the one whose clock it belongs to
 * @param card null for a plain transfer
 */
public record Transfer(
        long id,
        long debitAccount,
        long creditAccount,
        long amount,
        byte[] key,
        byte[] payload,
        @Nullable CardStep card) {
    static final int MIN_RECORD_BYTES = 64;

    /** The intended send time of a transfer that is outside the schedule, and so outside the latency figures. */
    public static final long UNSCHEDULED = -1;

    /**
     * What an operation of a {@link CardPayments} has besides its payload.
     *
     * @param holdKey the idempotency key if the operation is a hold
     * @param followUps are sent together once the operation has committed
     */
    public record CardStep(@Nullable String holdKey, List<Transfer> followUps) {}

    public Transfer(long id, long debitAccount, long creditAccount, long amount, byte[] key, byte[] payload) {
        this(id, debitAccount, creditAccount, amount, key, payload, null);
    }

    public @Nullable String findHoldKey() {
        return card == null ? null : card.holdKey();
    }

    /** Sets the intended send time of a follow-up, before it is sent. */
    public void writeIntendedMicros(long intendedMicros) {
        ByteBuffer.wrap(payload).putLong(payload.length - Long.BYTES, intendedMicros);
    }

    /** Returns the intended send time in a transfer's payload. */
    public static long readIntendedMicros(byte[] payload) {
        return ByteBuffer.wrap(payload).getLong(payload.length - Long.BYTES);
    }

    /** Marks this transfer as {@code generator}'s, before it is sent. */
    public void writeGenerator(GeneratorShare generator) {
        if (generator.count() > 1) {
            payload[payload.length - Long.BYTES - 1] = (byte) generator.index();
            if (card != null) {
                card.followUps().forEach(followUp -> followUp.writeGenerator(generator));
            }
        }
    }

    public static boolean isFromGenerator(byte[] payload, GeneratorShare generator) {
        return generator.count() == 1 || payload[payload.length - Long.BYTES - 1] == (byte) generator.index();
    }
}
