package io.fencelog.protocol.transport;

import io.fencelog.protocol.codec.MessageCodec;
import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.Semaphore;

/**
 * The thread that uses some {@link MessageChannel}s, as seen from the one I/O thread of their sockets. The I/O thread reads, decrypts, decodes,
 * encrypts and writes. The owner encodes, so that it knows the size of its output at once. The two may be the same thread.
 */
public final class ChannelOwner {
    /** The I/O thread waits while this much input is queued for the owner, which can neither count nor refuse it yet. */
    static final int MAX_QUEUED_BYTES = 2 << 20;

    private final EventExecutor executor;
    private final MessageCodec encoder;
    private final MessageCodec decoder;
    private final Semaphore freeBytes = new Semaphore(MAX_QUEUED_BYTES);

    /**
     * @param executor must never wait for the I/O thread, and must stop after it
     * @param encoder belongs to {@code executor}
     * @param decoder belongs to the I/O thread
     */
    public ChannelOwner(EventExecutor executor, MessageCodec encoder, MessageCodec decoder) {
        this.executor = executor;
        this.encoder = encoder;
        this.decoder = decoder;
    }

    EventExecutor getExecutor() {
        return executor;
    }

    MessageCodec getEncoder() {
        return encoder;
    }

    MessageCodec getDecoder() {
        return decoder;
    }

    /** Runs {@code event}, which holds {@code memoryBytes}, on the owner's thread and after every earlier event. Called on the I/O thread. */
    void submitEvent(Runnable event, long memoryBytes) {
        if (executor.inEventLoop()) {
            event.run();
            return;
        }
        int reservedBytes = (int) Math.min(memoryBytes, MAX_QUEUED_BYTES);
        freeBytes.acquireUninterruptibly(reservedBytes);
        executor.execute(() -> {
            freeBytes.release(reservedBytes);
            event.run();
        });
    }
}
