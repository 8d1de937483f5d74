package io.fencelog.storage.keys;

import io.fencelog.protocol.LittleEndian;
import java.nio.ByteBuffer;

/** The blocks of split-block Bloom filters: a key sets one bit in each of the eight words of one block. */
final class KeyFilter {
    static final int BLOCK_BYTES = 64;
    static final int BLOCKS_PER_PAGE = RunPages.CONTENT_BYTES / BLOCK_BYTES;

    /** For the filter of a group. About one false positive in 5,000 tests. */
    private static final int GROUP_BITS_PER_KEY = 20;

    private static final int BIT_INDEX_BITS = 6;
    private static final long DIGEST_LIMIT = 1L << 56;
    private static final long FIRST_MARKER = 1L << 62;

    /** Replay markers get a 64th as many blocks as other IDs. */
    private static final int MARKER_SHIFT = 6;

    private static final int POSITION_SHIFT = 25;
    private static final long POSITION_LIMIT = (DIGEST_LIMIT + (DIGEST_LIMIT >> MARKER_SHIFT)) >> POSITION_SHIFT;

    private KeyFilter() {}

    static ByteBuffer createGroupFilter(long[] hashes, int hashCount) {
        int blockCount = countBlocks(hashCount, GROUP_BITS_PER_KEY);
        ByteBuffer filter = LittleEndian.wrap(new byte[blockCount * BLOCK_BYTES]);
        for (int position = 0; position < hashCount; position++) {
            addHash(filter, selectGroupBlock(hashes[position], blockCount), hashes[position]);
        }
        return filter;
    }

    static int countBlocks(long keyCount, int bitsPerKey) {
        return Math.toIntExact(keyCount * bitsPerKey / (Byte.SIZE * BLOCK_BYTES) + 1);
    }

    static long computeCapacity(int blockCount, int bitsPerKey) {
        return (long) blockCount * Byte.SIZE * BLOCK_BYTES / bitsPerKey;
    }

    /** Uses the 16 bits of {@code hash} that select no bit. */
    static int selectGroupBlock(long hash, int blockCount) {
        return (int) (((hash >>> (Long.SIZE - Short.SIZE)) * blockCount) >>> Short.SIZE);
    }

    /**
     * Returns the block of an ID in a filter over many runs. It never decreases with {@code highBits}, so one pass over sorted runs
     * writes such a filter in order. A caller who searches for digests that fill one block slows only the lookups of that block.
     */
    static int selectOrderedBlock(long highBits, int blockCount) {
        long position = highBits < FIRST_MARKER
                ? Math.max(0, Math.min(highBits, DIGEST_LIMIT))
                : DIGEST_LIMIT + (Math.min(highBits - FIRST_MARKER, DIGEST_LIMIT - 1) >> MARKER_SHIFT);
        return (int) ((position >> POSITION_SHIFT) * blockCount / POSITION_LIMIT);
    }

    /** {@code blocks} is little-endian. */
    static void addHash(ByteBuffer blocks, int block, long hash) {
        for (int word = 0; word < BLOCK_BYTES / Long.BYTES; word++) {
            int index = block * BLOCK_BYTES + word * Long.BYTES;
            blocks.putLong(index, blocks.getLong(index) | (1L << (hash >>> (word * BIT_INDEX_BITS))));
        }
    }

    static boolean mayContain(ByteBuffer blocks, int block, long hash) {
        long matches = 1;
        for (int word = 0; word < BLOCK_BYTES / Long.BYTES; word++) {
            matches &= blocks.getLong(block * BLOCK_BYTES + word * Long.BYTES) >>> (hash >>> (word * BIT_INDEX_BITS));
        }
        return matches != 0;
    }
}
