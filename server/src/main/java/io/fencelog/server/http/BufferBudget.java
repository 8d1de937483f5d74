package io.fencelog.server.http;

import io.fencelog.api.ErrorCode;
import io.fencelog.server.config.ClusterConfig;
import io.fencelog.server.config.Limit;
import java.util.concurrent.atomic.AtomicLong;

/** Counts the request and response bytes that one connection holds, against its own limit and that of all connections. */
final class BufferBudget {
    /** Admitted whatever other connections hold, so that large uploads and reads cannot starve transfers and status. */
    private static final int GUARANTEED_BYTES = 64 << 10;

    private final AtomicLong totalBytes;
    private final int maxConnectionBytes;
    private final int maxTotalBytes;
    private long connectionBytes;

    BufferBudget(AtomicLong totalBytes, ClusterConfig config) {
        this.totalBytes = totalBytes;
        maxConnectionBytes = config.getLimit(Limit.MAX_CONNECTION_BUFFER_BYTES);
        maxTotalBytes = config.getLimit(Limit.MAX_TOTAL_BUFFER_BYTES);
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
        return connectionBytes > GUARANTEED_BYTES && totalBytes.get() > maxTotalBytes;
    }

    ApiException createRefusal() {
        return new ApiException(
                ErrorCode.OVERLOADED,
                "HTTP buffers hold %d bytes for this connection (limit %d) and %d in all (limit %d)"
                        .formatted(connectionBytes, maxConnectionBytes, totalBytes.get(), maxTotalBytes));
    }
}
