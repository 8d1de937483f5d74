package io.fencelog.protocol.transport;

import io.fencelog.protocol.codec.MessageCodec;
import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The thread that uses some {@link MessageChannel}s, as seen from the one I/O thread of their sockets. The I/O thread reads, decrypts, decodes,
 * encrypts and writes. The owner encodes, so that it knows the size of its output at once. The two may be the same thread.
 */
public final class ChannelOwner {
    /** While this much input is queued for the owner, which can neither count nor refuse it yet, a channel stops after its next batch. */
    private static final int MAX_QUEUED_BYTES = 2 << 20;

    private final EventExecutor executor;
    private final MessageCodec encoder;
    private final MessageCodec decoder;
    private final AtomicLong queuedBytes = new AtomicLong();

    /**
     * @param executor must stop after the I/O thread
     * @param encoder belongs to {@code executor}
     * @param decoder belongs to the I/O thread
     */
    public ChannelOwner(EventExecutor executor, MessageCodec encoder, MessageCodec decoder) {
        this.executor = executor;
        this.encoder = encoder;
        this.decoder = decoder;
    }

    /** Returns whether the input that awaits the owner has reached its limit. Called from any thread. */
    public boolean isQueueFull() {
        return queuedBytes.get() >= MAX_QUEUED_BYTES;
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
        queuedBytes.addAndGet(memoryBytes);
        executor.execute(() -> {
            queuedBytes.addAndGet(-memoryBytes);
            event.run();
        });
    }
}
