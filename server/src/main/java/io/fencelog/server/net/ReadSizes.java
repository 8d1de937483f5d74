package io.fencelog.server.net;

import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import java.util.function.BooleanSupplier;

/** Gives each socket one read per poll, of a size that follows its last one. */
final class ReadSizes extends DefaultMaxMessagesRecvByteBufAllocator {
    /** Keeps a flooding sender from starving the others. */
    private static final int MAX_BYTES = 512 << 10;

    /** The largest power of two that Netty pools with a small heap. A larger buffer is allocated for every read. */
    private static final int MIN_BYTES = 16 << 10;

    /** A socket is read once more before it learns that it must stop, and there may be thousands. */
    private static final int BACKLOGGED_BYTES = 4 << 10;

    private final BooleanSupplier isBacklogged;

    ReadSizes(BooleanSupplier isBacklogged) {
        super(1);
        this.isBacklogged = isBacklogged;
    }

    @Override
    @SuppressWarnings("deprecation") // Netty's interface still returns the deprecated type.
    public Handle newHandle() {
        return new MaxMessageHandle() {
            private int nextBytes = MIN_BYTES;

            @Override
            public int guess() {
                return isBacklogged.getAsBoolean() ? BACKLOGGED_BYTES : nextBytes;
            }

            @Override
            public void readComplete() {
                if (lastBytesRead() == attemptedBytesRead()) {
                    nextBytes = Math.min(MAX_BYTES, 4 * nextBytes);
                } else if (lastBytesRead() < nextBytes / 2) {
                    nextBytes = Math.max(MIN_BYTES, nextBytes / 2);
                }
            }
        };
    }
}
