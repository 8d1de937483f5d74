package io.fencelog.storage.keys;

import io.fencelog.protocol.LittleEndian;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Builds and tests the pages of a {@link DiskFilter}. A key has an 11-bit fingerprint and a 5-bit tag in one bucket. The tag names the runs
 * that may have the key, so a lookup searches only those.
 *
 * <pre>
 * 256 times uint8 count, then the uint16 entries of each bucket in turn          (little-endian)
 * </pre>
 *
 * A bucket whose entries do not fit has the count 255 and no entries, and matches every tag.
 */
final class FilterPage {
    static final int BUCKET_COUNT = 256;
    static final int TAG_COUNT = Integer.SIZE;
    static final int ALL_TAGS = -1;

    /** In place of a tag whose entries are dropped. */
    static final int NO_TAG = -1;

    /** The most keys for an average page, which is four standard deviations below its capacity. One test in 300 is then a false positive. */
    static final int MAX_MEAN_KEYS = 1690;

    private static final int TAG_BITS = Integer.numberOfTrailingZeros(TAG_COUNT);
    private static final int FINGERPRINT_BITS = Character.SIZE - TAG_BITS;
    private static final int SATURATED = 255;

    /** {@link #SATURATED} elements for each bucket. */
    private final char[] entries = new char[BUCKET_COUNT * SATURATED];

    private final int[] counts = new int[BUCKET_COUNT];

    /** Returns a mask of the tags under which {@code bucket} of the little-endian {@code page} may hold the key with {@code hash}. */
    static int findTags(ByteBuffer page, int bucket, long hash) {
        int count = Byte.toUnsignedInt(page.get(bucket));
        if (count == SATURATED) {
            return ALL_TAGS;
        }
        int index = BUCKET_COUNT;
        for (int earlier = 0; earlier < bucket; earlier++) {
            int earlierCount = Byte.toUnsignedInt(page.get(earlier));
            index += earlierCount == SATURATED ? 0 : earlierCount * Character.BYTES;
        }
        int tagMask = 0;
        for (; count > 0; count--, index += Character.BYTES) {
            char entry = page.getChar(index);
            tagMask |= entry >>> TAG_BITS == toFingerprint(hash) ? 1 << (entry & (TAG_COUNT - 1)) : 0;
        }
        return tagMask;
    }

    void addKey(int bucket, long hash, int tag) {
        addEntry(bucket, toFingerprint(hash), tag);
    }

    /** Adds the entries of the page at {@code pageIndex} of {@code pages}, each under the element of {@code newTags} for its tag. */
    void addPage(byte[] pages, int pageIndex, int[] newTags) {
        int index = pageIndex + BUCKET_COUNT;
        for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
            int count = Byte.toUnsignedInt(pages[pageIndex + bucket]);
            if (count == SATURATED) {
                counts[bucket] = SATURATED;
                continue;
            }
            for (; count > 0; count--, index += Character.BYTES) {
                char entry = (char) LittleEndian.getShort(pages, index);
                int tag = newTags[entry & (TAG_COUNT - 1)];
                if (tag != NO_TAG) {
                    addEntry(bucket, entry >>> TAG_BITS, tag);
                }
            }
        }
    }

    /** Moves the added entries to the page at {@code pageIndex} of {@code pages}. */
    void writePage(byte[] pages, int pageIndex) {
        int index = pageIndex + BUCKET_COUNT;
        int endIndex = pageIndex + RunPages.CONTENT_BYTES;
        for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
            int count = index + counts[bucket] * Character.BYTES > endIndex ? SATURATED : counts[bucket];
            pages[pageIndex + bucket] = (byte) count;
            for (int position = 0; count != SATURATED && position < count; position++, index += Character.BYTES) {
                LittleEndian.putShort(pages, index, (short) entries[bucket * SATURATED + position]);
            }
        }
        Arrays.fill(pages, index, endIndex, (byte) 0);
        Arrays.fill(counts, 0);
    }

    private void addEntry(int bucket, int fingerprint, int tag) {
        if (counts[bucket] < SATURATED) {
            entries[bucket * SATURATED + counts[bucket]++] = (char) ((fingerprint << TAG_BITS) | tag);
        }
    }

    private static int toFingerprint(long hash) {
        return (int) (hash >>> (Long.SIZE - FINGERPRINT_BITS));
    }
}
