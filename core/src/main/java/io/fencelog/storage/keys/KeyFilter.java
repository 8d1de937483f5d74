package io.fencelog.storage.keys;

import io.fencelog.protocol.LittleEndian;

/** A split-block Bloom filter: a key sets one bit in each of the eight words of one block. */
final class KeyFilter {
    static final int BLOCK_BYTES = 64;

    /** About one false positive in 5,000 tests. */
    private static final int BITS_PER_KEY = 20;

    private static final int BIT_INDEX_BITS = 6;

    private KeyFilter() {}

    static byte[] createFilter(long[] hashes, int hashCount) {
        int blockCount = hashCount * BITS_PER_KEY / (Byte.SIZE * BLOCK_BYTES) + 1;
        byte[] filter = new byte[blockCount * BLOCK_BYTES];
        for (int position = 0; position < hashCount; position++) {
            int startIndex = selectBlock(hashes[position], blockCount) * BLOCK_BYTES;
            long bits = hashes[position];
            for (int index = startIndex; index < startIndex + BLOCK_BYTES; index += Long.BYTES) {
                LittleEndian.putLong(filter, index, LittleEndian.getLong(filter, index) | (1L << bits));
                bits >>>= BIT_INDEX_BITS;
            }
        }
        return filter;
    }

    /** Uses the 16 bits of {@code hash} that select no bit. */
    static int selectBlock(long hash, int blockCount) {
        return (int) (((hash >>> (Long.SIZE - Short.SIZE)) * blockCount) >>> Short.SIZE);
    }

    static boolean mayContain(byte[] blocks, int block, long hash) {
        long matches = 1;
        for (int word = 0; word < BLOCK_BYTES / Long.BYTES; word++) {
            matches &= LittleEndian.getLong(blocks, block * BLOCK_BYTES + word * Long.BYTES)
                    >>> (hash >>> (word * BIT_INDEX_BITS));
        }
        return matches != 0;
    }
}
