package io.fencelog.storage.keys;

import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One Bloom filter over the recent runs of a replica, outside the heap. The snapshot writer adds keys while the event loop and the key readers test
 * others. That needs no lock: bits are only set, and a run counts as added only after the writer's completion has reached the loop.
 */
final class MemoryFilter {
    /** A full filter has about one false positive in 240 tests. */
    static final int BITS_PER_KEY = 12;

    final long seed;
    final int blockCount;

    /** The keys that were added. Event loop only. */
    long keyCount;

    private final FilterMemory memory;
    private final @Nullable ByteBuffer[] chunks;
    private final int chunkShift;

    /** Reserves the memory. {@link #clearBlocks} must precede every other use. */
    MemoryFilter(FilterMemory memory, long seed, int blockCount) {
        this.memory = memory;
        this.seed = seed;
        this.blockCount = blockCount;
        chunks = memory.reserveChunks(blockCount);
        chunkShift = Integer.numberOfTrailingZeros(memory.chunkBytes / KeyFilter.BLOCK_BYTES);
    }

    /** Returns a filter without blocks, which no key can be added to. */
    static MemoryFilter createEmpty(FilterMemory memory) {
        return new MemoryFilter(memory, 0, 0);
    }

    /** Returns the keys that were added, relative to the capacity. */
    double computeLoadFactor() {
        return (double) keyCount / (getCapacity() + 1);
    }

    long getCapacity() {
        return KeyFilter.computeCapacity(blockCount, BITS_PER_KEY);
    }

    long getMemoryBytes() {
        return (long) chunks.length * memory.chunkBytes;
    }

    /** The filter must have a block. */
    boolean mayContain(byte[] id) {
        int block = KeyFilter.selectOrderedBlock(KeyEntries.getHighBits(id, 0), blockCount);
        return KeyFilter.mayContain(getChunk(block), getBlockInChunk(block), KeyEntries.hashId(id, 0, seed));
    }

    /** Loads the block of an ID, and returns an arbitrary number. The filter must have a block. */
    int prefetchBlock(long highBits) {
        int block = KeyFilter.selectOrderedBlock(highBits, blockCount);
        return getChunk(block).get(getBlockInChunk(block) * KeyFilter.BLOCK_BYTES);
    }

    /** Snapshot writer only. */
    void clearBlocks() {
        for (int index = 0; index < chunks.length; index++) {
            chunks[index] = memory.prepareChunk(chunks[index]);
        }
    }

    /** Snapshot writer only. */
    void addEntry(byte[] array, int index) {
        int block = KeyFilter.selectOrderedBlock(KeyEntries.getHighBits(array, index), blockCount);
        KeyFilter.addHash(getChunk(block), getBlockInChunk(block), KeyEntries.hashId(array, index, seed));
    }

    /** Fills {@code bytes} with the blocks from {@code firstBlock} on. Snapshot writer only. */
    void getBlocks(int firstBlock, byte[] bytes) {
        for (int index = 0, block = firstBlock; index < bytes.length; index += KeyFilter.BLOCK_BYTES, block++) {
            getChunk(block).get(getBlockInChunk(block) * KeyFilter.BLOCK_BYTES, bytes, index, KeyFilter.BLOCK_BYTES);
        }
    }

    /** Reverses {@link #getBlocks}. */
    void putBlocks(int firstBlock, byte[] bytes) {
        for (int index = 0, block = firstBlock; index < bytes.length; index += KeyFilter.BLOCK_BYTES, block++) {
            getChunk(block).put(getBlockInChunk(block) * KeyFilter.BLOCK_BYTES, bytes, index, KeyFilter.BLOCK_BYTES);
        }
    }

    /** No task that uses this filter may be submitted afterwards, and {@link #clearBlocks} must not be pending. */
    void releaseMemory() {
        memory.releaseChunks(chunks);
    }

    private ByteBuffer getChunk(int block) {
        return Objects.requireNonNull(chunks[block >>> chunkShift]);
    }

    private int getBlockInChunk(int block) {
        return block & ((1 << chunkShift) - 1);
    }
}
