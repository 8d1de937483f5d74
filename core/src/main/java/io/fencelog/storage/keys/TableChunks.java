package io.fencelog.storage.keys;

import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicInteger;

/** The chunks of a node's {@link MemoryTable}s. Those of a flushed table are reused, so a steady load allocates none. Thread-safe. */
final class TableChunks {
    /** Holds the longest entry. */
    private static final int MIN_CHUNK_BYTES = 2048;

    /** Every replica with a recent key has a chunk. */
    private static final int MAX_CHUNK_BYTES = 16 << 10;

    private static final int MIN_CHUNKS_PER_FULL_TABLE = 128;

    /** A power of two. */
    final int chunkBytes;

    private final long maxFreeCount;
    private final Deque<byte[]> freeChunks = new ConcurrentLinkedDeque<>();
    private final AtomicInteger freeCount = new AtomicInteger();

    /** Keeps the chunks of at most one full table. */
    TableChunks(long maxTableBytes) {
        chunkBytes = (int) Long.highestOneBit(
                Math.min(MAX_CHUNK_BYTES, Math.max(MIN_CHUNK_BYTES, maxTableBytes / MIN_CHUNKS_PER_FULL_TABLE)));
        maxFreeCount = maxTableBytes / chunkBytes;
    }

    /** The chunk has arbitrary contents. */
    byte[] acquireChunk() {
        byte[] chunk = freeChunks.poll();
        if (chunk == null) {
            return new byte[chunkBytes];
        }
        freeCount.decrementAndGet();
        return chunk;
    }

    void releaseChunk(byte[] chunk) {
        if (freeCount.get() < maxFreeCount) {
            freeCount.incrementAndGet();
            freeChunks.push(chunk);
        }
    }
}
