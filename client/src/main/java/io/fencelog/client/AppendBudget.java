package io.fencelog.client;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.FencelogException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Counts the memory of sent, unsettled appends. The limit is checked before a sequence is taken, so a refusal leaves no
 * gap. A prepared request is charged only when it is sent, so one that the application drops leaks nothing.
 */
final class AppendBudget {
    static final int RECORD_OVERHEAD_BYTES = 256;

    private final long maxBytes;
    private final AtomicLong usedBytes = new AtomicLong();

    AppendBudget(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    static long computeCharge(int recordBytes) {
        return (long) recordBytes + RECORD_OVERHEAD_BYTES;
    }

    static long computeCharge(List<BatchRecord> records) {
        return records.stream()
                .mapToLong(record -> computeCharge(record.getByteCount()))
                .sum();
    }

    /** Throws {@link IllegalArgumentException} for a batch that would not fit even into the empty buffer. */
    void checkBatchCapacity(List<BatchRecord> records) {
        long chargeBytes = computeCharge(records);
        if (chargeBytes > maxBytes) {
            throw new IllegalArgumentException(
                    "a batch that takes " + chargeBytes + " bytes exceeds maxBufferedBytes=" + maxBytes + "; split it");
        }
        checkCapacity(chargeBytes);
    }

    /** Throws {@code OVERLOADED}, or {@link IllegalArgumentException} if {@code chargeBytes} exceeds even the empty buffer. */
    void checkCapacity(long chargeBytes) {
        if (chargeBytes > maxBytes) {
            throw new IllegalArgumentException("a record that takes " + chargeBytes + " bytes exceeds maxBufferedBytes="
                    + maxBytes + "; raise that limit");
        }
        long used = usedBytes.get();
        if (chargeBytes > maxBytes - used) {
            throw new BufferFullException("a request that takes " + chargeBytes + " bytes and " + used
                    + " bytes of unsettled appends exceed maxBufferedBytes=" + maxBytes
                    + "; no request ID was used");
        }
    }

    /** Returns how many appends the used memory can hold. */
    long getMaxAppendCount() {
        return usedBytes.get() / RECORD_OVERHEAD_BYTES;
    }

    void charge(long chargeBytes) {
        usedBytes.addAndGet(chargeBytes);
    }

    void release(long chargeBytes) {
        usedBytes.addAndGet(-chargeBytes);
    }

    /** Has no stack trace, which would make a refusal cost more than an append while the application is overloaded. */
    private static final class BufferFullException extends FencelogException {
        private static final long serialVersionUID = 1;

        BufferFullException(String message) {
            super(ErrorCode.OVERLOADED, message);
        }

        @Override
        @SuppressWarnings("UnsynchronizedOverridesSynchronized") // It changes no state.
        public Throwable fillInStackTrace() {
            return this;
        }
    }
}
