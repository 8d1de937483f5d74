package io.fencelog.server.http;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.Reply;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Passes replies from the node's loop to the HTTP threads, and bounds their bytes. The loop produces a page much faster
 * than an HTTP thread renders it, so concurrent reads would otherwise fill the heap. Thread-safe.
 */
final class ReplyQueue {
    private final long maxBytes;
    private final AtomicLong queuedBytes = new AtomicLong();

    ReplyQueue(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** Runs {@code callback} on {@code executor}. While the queue is full, a large reply becomes {@code OVERLOADED}. */
    void deliverReply(Reply reply, Executor executor, Consumer<Reply> callback) {
        Reply admitted = countBytes(reply) > HttpConnection.SMALL_RESPONSE_BYTES && queuedBytes.get() >= maxBytes
                ? new Reply.Failure(
                        ErrorCode.OVERLOADED,
                        "replies that wait for an HTTP thread exceed maxConnectionBufferBytes=" + maxBytes)
                : reply;
        long byteCount = countBytes(admitted);
        queuedBytes.addAndGet(byteCount);
        try {
            executor.execute(() -> {
                queuedBytes.addAndGet(-byteCount);
                callback.accept(admitted);
            });
        } catch (RejectedExecutionException expected) {
            // The listener has stopped and closed the connection. The node's loop must not see this exception.
        }
    }

    private static long countBytes(Reply reply) {
        if (reply instanceof Reply.Entries page) {
            return page.entries().stream()
                    .mapToLong(applied -> (long) applied.entry().length() + applied.results().length)
                    .sum();
        }
        return reply instanceof Reply.Value value ? value.bytes().length : 0;
    }
}
