package io.fencelog.server.net;

import io.fencelog.protocol.Command;
import io.fencelog.protocol.Request;

/** The calls of one connection and shard that share a queue, because they wait for the same resource. */
enum CallKind {
    /** Appends and every other command but Resolve. */
    WRITE,
    RESOLVE,
    LOG_READ,
    QUERY;

    /** A queue starts no lookup while its unanswered ones have this estimated cost. */
    static final int LOOKUP_WINDOW_BYTES = 1 << 20;

    /** A lookup of one old record reads a block. */
    private static final int LOOKUP_BYTES = 8 << 10;

    private static final int RECORD_BYTES = 256;

    static CallKind of(Request request) {
        if (request instanceof Command) {
            return request instanceof Command.Resolve resolve
                    // The Resolve of a message waits for its delivery, so it must not fill a window.
                    ? (resolve.session().isMessageStream() ? QUERY : RESOLVE)
                    : WRITE;
        }
        return request instanceof Request.Read read && read.waitMillis() == 0 ? LOG_READ : QUERY;
    }

    /** Returns the estimated bytes that a request of this kind reads and returns, or 0 if the kind has no window. */
    int estimateLookupBytes(Request request) {
        if (this == RESOLVE) {
            return limitToWindow((long) ((Command.Resolve) request).count() * RECORD_BYTES);
        }
        if (this == LOG_READ) {
            Request.Read read = (Request.Read) request;
            return limitToWindow(Math.min(read.maxBytes(), (long) read.maxRecords() * RECORD_BYTES));
        }
        return 0;
    }

    private static int limitToWindow(long recordBytes) {
        return (int) Math.min(LOOKUP_WINDOW_BYTES, LOOKUP_BYTES + Math.max(0, recordBytes));
    }
}
