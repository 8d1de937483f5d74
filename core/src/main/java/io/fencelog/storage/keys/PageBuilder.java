package io.fencelog.storage.keys;

import io.fencelog.protocol.LittleEndian;
import java.nio.ByteBuffer;

/** Collects as many entries as fit into one page of {@link PageLayout}. For one thread at a time. */
final class PageBuilder {
    private static final long LOW_BITS = 0x7f7f_7f7f_7f7f_7f7fL;

    /** Multiplication by this moves the highest bit of each byte into the highest byte. */
    private static final long GATHER_FACTOR = 0x0002_0408_1020_4081L;

    private final PageLayout layout = new PageLayout();

    /** Also has room for an entry that turns out not to fit. */
    private final byte[] entries = new byte[PageLayout.MAX_ENTRY_BYTES + RunPages.CONTENT_BYTES];

    private final byte[] page = new byte[RunPages.CONTENT_BYTES + PageLayout.SLACK_BYTES];
    private int length;
    private int entryCount;
    private long sharedMask = -1;

    /** Copies the entry at {@code index} of {@code array}, unless the page is full. An empty page takes any entry. */
    boolean tryAddEntry(byte[] array, int index) {
        int entryBytes = KeyEntries.getLength(array, index);
        System.arraycopy(array, index, entries, length, entryBytes);
        int comparedBytes = Math.min(Long.SIZE, entryBytes);
        long mask = sharedMask & (-1L >>> (Long.SIZE - comparedBytes));
        for (int field = 0; field < comparedBytes; field += Long.BYTES) {
            long difference = LittleEndian.getLong(entries, field) ^ LittleEndian.getLong(entries, length + field);
            mask &= ~(findNonZeroBytes(difference) << field);
        }
        int packedBytes = PageLayout.HEADER_BYTES + length + entryBytes - entryCount * Long.bitCount(mask);
        if (packedBytes > RunPages.CONTENT_BYTES || length + entryBytes > PageLayout.MAX_ENTRY_BYTES) {
            return false;
        }
        sharedMask = mask;
        length += entryBytes;
        entryCount++;
        return true;
    }

    /** Returns the contents of the page, which are valid until the next call, and starts a new one. There must be an entry. */
    ByteBuffer finishPage() {
        int pageBytes = layout.packEntries(entries, length, sharedMask, page);
        length = 0;
        entryCount = 0;
        sharedMask = -1;
        return ByteBuffer.wrap(page, 0, pageBytes);
    }

    /** Returns one bit for each byte of {@code word}. */
    private static long findNonZeroBytes(long word) {
        long highBits = (((word & LOW_BITS) + LOW_BITS) | word) & ~LOW_BITS;
        return (highBits * GATHER_FACTOR) >>> (Long.SIZE - Byte.SIZE);
    }
}
