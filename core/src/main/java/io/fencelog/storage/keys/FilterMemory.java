package io.fencelog.storage.keys;

import io.fencelog.storage.disk.Disk;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The budget of a node's {@link MemoryFilter}s, in chunks outside the heap. A chunk is allocated when it is first needed, and is then
 * reused, so no garbage collection has to free it. Event loop only, except for {@link #prepareChunk}.
 */
final class FilterMemory {
    private static final int PREFERRED_CHUNK_COUNT = 2048;
    private static final int MAX_CHUNK_BYTES = 16 << 20;
    private static final int CHUNKS_PER_ALLOCATION = 16;

    /** A power of two. */
    final int chunkBytes;

    private final Disk disk;
    private final int chunkCount;
    private final Queue<ByteBuffer> releasedChunks = new ArrayDeque<>();
    private int freeChunkCount;

    /** Snapshot writer only. */
    private ByteBuffer unusedBytes = ByteBuffer.allocate(0);

    FilterMemory(Disk disk, long budgetBytes) {
        this.disk = disk;
        chunkBytes = (int) Math.max(
                KeyFilter.BLOCK_BYTES,
                Math.min(MAX_CHUNK_BYTES, Long.highestOneBit(budgetBytes / PREFERRED_CHUNK_COUNT)));
        chunkCount = (int) (budgetBytes / chunkBytes);
        freeChunkCount = chunkCount;
    }

    /** Returns the blocks that each of {@code replicaCount} filters may have. One more share remains, for a filter that replaces another. */
    int computeShareBlocks(int replicaCount) {
        return toBlocks(chunkCount / (replicaCount + 1));
    }

    int getFreeBlocks() {
        return toBlocks(freeChunkCount);
    }

    int roundUpToChunks(int blockCount) {
        return toBlocks(countChunks(blockCount));
    }

    /** Reserves at most {@link #getFreeBlocks}. An element is null if it has no memory yet. */
    @Nullable
    ByteBuffer[] reserveChunks(int blockCount) {
        @Nullable ByteBuffer[] chunks = new ByteBuffer[countChunks(blockCount)];
        freeChunkCount -= chunks.length;
        for (int index = 0; index < chunks.length; index++) {
            chunks[index] = releasedChunks.poll();
        }
        return chunks;
    }

    void releaseChunks(@Nullable ByteBuffer[] chunks) {
        freeChunkCount += chunks.length;
        for (ByteBuffer chunk : chunks) {
            if (chunk != null) {
                releasedChunks.add(chunk);
            }
        }
    }

    /**
     * Returns a reserved chunk with all bits cleared. Snapshot writer only, so it follows every write by the chunk's previous
     * owner.
     */
    ByteBuffer prepareChunk(@Nullable ByteBuffer reserved) {
        if (reserved != null) {
            for (int index = 0; index < chunkBytes; index += Long.BYTES) {
                reserved.putLong(index, 0);
            }
            return reserved;
        }
        if (!unusedBytes.hasRemaining()) {
            unusedBytes = disk.allocateBuffer(Math.max(Disk.PAGE_BYTES, CHUNKS_PER_ALLOCATION * chunkBytes));
        }
        ByteBuffer chunk = unusedBytes.slice(unusedBytes.position(), chunkBytes).order(ByteOrder.LITTLE_ENDIAN);
        unusedBytes.position(unusedBytes.position() + chunkBytes);
        return chunk;
    }

    private int countChunks(int blockCount) {
        return (int) (((long) blockCount * KeyFilter.BLOCK_BYTES + chunkBytes - 1) / chunkBytes);
    }

    private int toBlocks(int count) {
        return (int) Math.min(Integer.MAX_VALUE, (long) count * chunkBytes / KeyFilter.BLOCK_BYTES);
    }
}
