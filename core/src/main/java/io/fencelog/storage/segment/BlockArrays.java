package io.fencelog.storage.segment;

import java.util.ArrayDeque;
import java.util.Deque;

/** The arrays of the blocks in memory. Busy shards fill theirs, and reuse those of written blocks. Event loop only. */
final class BlockArrays {
    private static final int MAX_FREE_COUNT = 16;

    private final int blockBytes;
    private final Deque<byte[]> freeArrays = new ArrayDeque<>();

    BlockArrays(int blockBytes) {
        this.blockBytes = blockBytes;
    }

    /** Returns an array for the successor of a block of {@code previousBytes}, so that an idle shard takes little memory. */
    byte[] takeArray(int previousBytes) {
        if (previousBytes < blockBytes / 2) {
            return new byte[Math.max(previousBytes / 8 * 9, EntryBlocks.PREFIX_BYTES)];
        }
        return freeArrays.isEmpty() ? new byte[getFullLength()] : freeArrays.pop();
    }

    /** Requires that no thread reads {@code block} any more. */
    void releaseArray(MemoryBlock block) {
        byte[] array = block.body().array();
        if (array.length == getFullLength() && freeArrays.size() < MAX_FREE_COUNT) {
            freeArrays.push(array);
        }
    }

    /** Leaves room for the entry that crosses {@link #blockBytes}. */
    private int getFullLength() {
        return EntryBlocks.PREFIX_BYTES + blockBytes / 4 * 5;
    }
}
