package io.fencelog.server.http;

import io.fencelog.api.ErrorCode;
import java.util.concurrent.atomic.AtomicLong;

/** Counts the request and response bytes that one connection holds, against its own limit and that of all connections. */
final class BufferBudget {
    /** A connection with at most this much may use the reserve, so that large uploads and reads cannot starve transfers. */
    private static final int MAX_RESERVE_SHARE_BYTES = 64 << 10;

    /** The reserve beyond the total limit is this fraction of it. */
    private static final int RESERVE_DIVISOR = 4;

    /** Admitted whatever other connections hold; enough for one transfer. */
    private static final int GUARANTEED_BYTES = 1 << 10;

    private final AtomicLong totalBytes;
    private final int maxConnectionBytes;
    private final int maxTotalBytes;
    private long connectionBytes;

    BufferBudget(AtomicLong totalBytes, int maxConnectionBytes, int maxTotalBytes) {
        this.totalBytes = totalBytes;
        this.maxConnectionBytes = maxConnectionBytes;
        this.maxTotalBytes = maxTotalBytes;
    }

    void acquire(long byteCount) {
        connectionBytes += byteCount;
        totalBytes.addAndGet(byteCount);
    }

    void release(long byteCount) {
        acquire(-Math.min(byteCount, connectionBytes));
    }

    boolean isEmpty() {
        return connectionBytes == 0;
    }

    boolean isConnectionLimitExceeded() {
        return connectionBytes > maxConnectionBytes;
    }

    boolean isTotalLimitExceeded() {
        return connectionBytes > MAX_RESERVE_SHARE_BYTES
                ? totalBytes.get() > maxTotalBytes
                : connectionBytes > GUARANTEED_BYTES && isReserveExhausted();
    }

    /** Returns whether only the reserve is left, and {@code byteCount} further bytes would exceed this connection's share of it. */
    boolean exceedsReserveShare(int byteCount) {
        return connectionBytes + byteCount > MAX_RESERVE_SHARE_BYTES && totalBytes.get() > maxTotalBytes;
    }

    boolean isReserveExhausted() {
        return totalBytes.get() - maxTotalBytes > maxTotalBytes / RESERVE_DIVISOR;
    }

    ApiException createRefusal() {
        return new ApiException(
                ErrorCode.OVERLOADED,
                "HTTP buffers hold %d bytes for this connection (limit %d) and %d in all (limit %d)"
                        .formatted(connectionBytes, maxConnectionBytes, totalBytes.get(), maxTotalBytes));
    }
}
