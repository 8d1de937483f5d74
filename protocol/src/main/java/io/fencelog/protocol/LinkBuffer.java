package io.fencelog.protocol;

import io.fencelog.api.Limits;
import io.fencelog.api.RecordLink;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Encodes the {@link RecordLink}s of one entry without allocation. They follow the last result in {@link AppliedEntry#results}, where
 * no earlier release reads. Spilled messages may follow either, and begin with a positive int64.
 *
 * <pre>
 * int64 -length, which includes this field
 * per link: uint16 with the sizes of four numbers, 4 bits each, then the numbers without their high zero bytes (little-endian):
 *     zigzag(offset - 1 - the offset of the link before), which counts from the entry's first offset minus 1
 *     chainId + 1
 *     offset - previousOffset + 2; 0 for NONE, 1 for UNKNOWN
 *     zigzag(value)
 * </pre>
 */
public final class LinkBuffer {
    private static final int NUMBER_COUNT = 4;
    private static final int SIZE_BITS = 4;
    private static final int MAX_LINK_BYTES = Short.BYTES + NUMBER_COUNT * Long.BYTES;

    private byte[] bytes = new byte[2 * MAX_LINK_BYTES];
    private int length = Long.BYTES;
    private long lastOffset;
    private int recordLinkCount;

    /** Discards all links. */
    public void beginEntry(long firstOffset) {
        length = Long.BYTES;
        lastOffset = firstOffset - 1;
    }

    /** Adds a link of the record at {@code offset}, which must not precede that of an earlier call. */
    public void addLink(long offset, long chainId, long previousOffset, long value) {
        Limits.checkRange("chainId", chainId, RecordLink.PRIMARY, Long.MAX_VALUE);
        Limits.checkRange("previousOffset", previousOffset, RecordLink.UNKNOWN, offset);
        recordLinkCount = offset == lastOffset ? recordLinkCount + 1 : 1;
        Limits.checkRange("links of one record", recordLinkCount, 1, RecordLink.MAX_COUNT_PER_RECORD);
        if (length + MAX_LINK_BYTES > bytes.length) {
            bytes = Arrays.copyOf(bytes, 2 * bytes.length);
        }
        int sizesIndex = length;
        length += Short.BYTES;
        int sizes = putNumber(encodeZigzag(offset - 1 - lastOffset))
                | (putNumber(chainId + 1) << SIZE_BITS)
                | (putNumber(previousOffset < 0 ? ~previousOffset : offset - previousOffset + 2) << (2 * SIZE_BITS))
                | (putNumber(encodeZigzag(value)) << (3 * SIZE_BITS));
        LittleEndian.putShort(bytes, sizesIndex, (short) sizes);
        lastOffset = offset;
    }

    /** Completes the encoding in {@link #getArray}, and returns its length, which is 0 without links. */
    public int finishEntry() {
        LittleEndian.putLong(bytes, 0, -length);
        return length == Long.BYTES ? 0 : length;
    }

    public byte[] getArray() {
        return bytes;
    }

    /** Returns the links of each record from {@code fromOffset} up to {@code endOffset} in {@code entry}, whose last result ends at {@code startIndex}. */
    static List<List<RecordLink>> decodeLinks(AppliedEntry entry, int startIndex, long fromOffset, long endOffset) {
        List<List<RecordLink>> links = Stream.<List<RecordLink>>generate(ArrayList::new)
                .limit(endOffset - fromOffset)
                .toList();
        byte[] results = entry.results();
        long endIndex = startIndex == results.length ? 0 : startIndex - LittleEndian.getLong(results, startIndex);
        long offset = entry.firstOffset() - 1;
        long[] numbers = new long[NUMBER_COUNT];
        for (int index = startIndex + Long.BYTES; index < endIndex; ) {
            int sizes = LittleEndian.getShort(results, index);
            index += Short.BYTES;
            for (int number = 0; number < NUMBER_COUNT; number++, sizes >>= SIZE_BITS) {
                numbers[number] = 0;
                for (int shift = 0; shift < (sizes & 0xF) * Byte.SIZE; shift += Byte.SIZE) {
                    numbers[number] |= Byte.toUnsignedLong(results[index++]) << shift;
                }
            }
            offset += 1 + decodeZigzag(numbers[0]);
            if (offset >= endOffset) {
                break;
            }
            if (offset >= fromOffset) {
                long previousOffset = numbers[2] < 2 ? ~numbers[2] : offset + 2 - numbers[2];
                links.get((int) (offset - fromOffset))
                        .add(new RecordLink(numbers[1] - 1, previousOffset, decodeZigzag(numbers[3])));
            }
        }
        return links;
    }

    /** Returns the number's size. It has no branch, because the sizes are unpredictable. */
    private int putNumber(long number) {
        LittleEndian.putLong(bytes, length, number);
        int size = Long.BYTES - Long.numberOfLeadingZeros(number) / Byte.SIZE;
        length += size;
        return size;
    }

    private static long encodeZigzag(long number) {
        return (number << 1) ^ (number >> (Long.SIZE - 1));
    }

    private static long decodeZigzag(long number) {
        return (number >>> 1) ^ -(number & 1);
    }
}
