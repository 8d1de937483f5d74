package io.fencelog.storage.segment;

import io.fencelog.api.table.Hashing;
import io.fencelog.storage.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * Loads whole chunks of WAL files into the page cache, which their direct writes bypassed. The entries of all shards are
 * interleaved, so a scan would otherwise wait for the disk once per entry. Thread-safe.
 */
final class ChunkPrefetcher {
    private static final int CHUNK_BYTES = 1 << 20;
    private static final int SLOT_COUNT = 1 << 13;

    /** Never read, so all threads may fill it at once. */
    private static final ByteBuffer DISCARDED_BYTES = ByteBuffer.allocateDirect(CHUNK_BYTES);

    /** The hashes of recently loaded chunks. A collision only repeats a read. */
    private final AtomicIntegerArray loadedChunks = new AtomicIntegerArray(SLOT_COUNT);

    /** Loads the chunk that holds the start of {@code reference}, unless that was done recently. */
    void prefetchChunk(DiskFile walFile, WalReference reference) {
        long chunk = Integer.toUnsignedLong(reference.position()) / CHUNK_BYTES;
        long hash = Hashing.combine(reference.fileId(), chunk);
        int tag = (int) (hash >>> Integer.SIZE);
        if (loadedChunks.getAndSet((int) hash & (SLOT_COUNT - 1), tag) != tag) {
            try {
                walFile.read(DISCARDED_BYTES.duplicate(), chunk * CHUNK_BYTES);
            } catch (IOException e) {
                // The unreadable page may belong to another shard. If not, the read of the entry reports it.
            }
        }
    }
}
