package io.fencelog.storage.keys;

import io.fencelog.protocol.LittleEndian;

/**
 * The layout of a page of {@link KeyEntries} in a run. Bytes that are equal in all its entries are stored once: an absent time, the high
 * bytes of IDs, ordinals, offsets and expiries, the length, and often the result. For one thread at a time.
 *
 * <pre>
 * int64 sharedMask, the first entry, each later entry without its shared bytes          (little-endian)
 * </pre>
 *
 * Bit {@code i} of {@code sharedMask} is set if byte {@code i} is shared. Entries are copied in words, so every array needs
 * {@link #SLACK_BYTES} after its contents.
 */
final class PageLayout {
    static final int HEADER_BYTES = Long.BYTES;
    static final int SLACK_BYTES = Long.BYTES;

    /** The most that the entries of one page may take unpacked. */
    static final int MAX_ENTRY_BYTES = 2 * RunPages.CONTENT_BYTES;

    // An entry's prefix is cut into pieces of up to one word: some bytes of its own, and then shared ones.
    private final int[] pieceIndexes = new int[Long.SIZE];
    private final int[] ownByteCounts = new int[Long.SIZE];
    private final long[] ownMasks = new long[Long.SIZE];
    private int pieceCount;

    /** Includes all shared bytes, and the length of the entry. */
    private int prefixBytes;

    /** Writes the {@code length} bytes of {@code entries}, which agree in {@code sharedMask}, to {@code page}, and returns their size there. */
    int packEntries(byte[] entries, int length, long sharedMask, byte[] page) {
        cutPieces(sharedMask);
        int index = KeyEntries.getLength(entries, 0);
        LittleEndian.putLong(page, 0, sharedMask);
        System.arraycopy(entries, 0, page, HEADER_BYTES, index);
        int pageIndex = HEADER_BYTES + index;
        while (index < length) {
            for (int piece = 0; piece < pieceCount; piece++) {
                LittleEndian.putLong(page, pageIndex, LittleEndian.getLong(entries, index + pieceIndexes[piece]));
                pageIndex += ownByteCounts[piece];
            }
            int suffixBytes = KeyEntries.getLength(entries, index) - prefixBytes;
            copySuffix(entries, index + prefixBytes, page, pageIndex, suffixBytes);
            pageIndex += suffixBytes;
            index += prefixBytes + suffixBytes;
        }
        return pageIndex;
    }

    /** Reverses {@link #packEntries} for the {@code length} bytes at {@code startIndex} of {@code pages}. */
    int unpackEntries(byte[] pages, int startIndex, int length, byte[] entries) {
        cutPieces(LittleEndian.getLong(pages, startIndex));
        int firstIndex = startIndex + HEADER_BYTES;
        int index = KeyEntries.getLength(pages, firstIndex);
        System.arraycopy(pages, firstIndex, entries, 0, index);
        for (int pageIndex = firstIndex + index; pageIndex < startIndex + length; ) {
            for (int piece = 0; piece < pieceCount; piece++) {
                long sharedBytes = LittleEndian.getLong(pages, firstIndex + pieceIndexes[piece]) & ~ownMasks[piece];
                long ownBytes = LittleEndian.getLong(pages, pageIndex) & ownMasks[piece];
                LittleEndian.putLong(entries, index + pieceIndexes[piece], sharedBytes | ownBytes);
                pageIndex += ownByteCounts[piece];
            }
            int suffixBytes = KeyEntries.getLength(entries, index) - prefixBytes;
            copySuffix(pages, pageIndex, entries, index + prefixBytes, suffixBytes);
            pageIndex += suffixBytes;
            index += prefixBytes + suffixBytes;
        }
        return index;
    }

    private void cutPieces(long sharedMask) {
        prefixBytes = Math.max(KeyEntries.FIXED_BYTES, Long.SIZE - Long.numberOfLeadingZeros(sharedMask));
        pieceCount = 0;
        for (int index = 0; index < prefixBytes; pieceCount++) {
            int maxBytes = Math.min(Long.BYTES, prefixBytes - index);
            int ownBytes = Math.min(maxBytes, Long.numberOfTrailingZeros(sharedMask >>> index));
            pieceIndexes[pieceCount] = index;
            ownByteCounts[pieceCount] = ownBytes;
            ownMasks[pieceCount] = ownBytes == Long.BYTES ? -1 : (1L << (Byte.SIZE * ownBytes)) - 1;
            index += Math.min(maxBytes, ownBytes + Long.numberOfTrailingZeros(~(sharedMask >>> index >>> ownBytes)));
        }
    }

    private static void copySuffix(byte[] source, int sourceIndex, byte[] target, int targetIndex, int length) {
        for (int index = 0; index < length; index += Long.BYTES) {
            LittleEndian.putLong(target, targetIndex + index, LittleEndian.getLong(source, sourceIndex + index));
        }
    }
}
