package io.fencelog.client;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.FencelogException;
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

    void checkCapacity(int recordBytes) {
        long used = usedBytes.get();
        if (recordBytes + RECORD_OVERHEAD_BYTES > maxBytes - used) {
            throw new BufferFullException("a record of " + recordBytes + " bytes and " + used
                    + " bytes of unsettled appends exceed maxBufferedBytes=" + maxBytes
                    + "; no request ID was used");
        }
    }

    void charge(int recordBytes) {
        usedBytes.addAndGet(recordBytes + RECORD_OVERHEAD_BYTES);
    }

    void release(int recordBytes) {
        usedBytes.addAndGet(-(recordBytes + RECORD_OVERHEAD_BYTES));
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
