package io.fencelog.api.table;

import static io.fencelog.api.table.PageLayout.ENTRY_COUNT;
import static io.fencelog.api.table.PageLayout.FIRST_SLOT;
import static io.fencelog.api.table.PageLayout.MAX_SLOT_COUNT;
import static io.fencelog.api.table.PageLayout.SLOT_COUNT;
import static io.fencelog.api.table.PageLayout.TAG;
import static io.fencelog.api.table.PageLayout.VALUE;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;
import java.util.Arrays;

/**
 * Stores the slots of one {@link LongTable} page with their positions, so that loading them needs no probe.
 *
 * <pre>
 * int32 wordCount (big-endian), then that many int32 words (little-endian):
 * entryCount, a bitmap of the occupied slots, the column of keys, the column of values, any column of tags
 *
 * column: the entries' low halves, highCount, highCount high halves; highCount is 1 if all high halves are equal
 * </pre>
 *
 * The loops over slots have no branch, because the occupied slots are unpredictable. They read arrays from local variables, because C1
 * repeats the collector's barrier at each load of a field.
 */
final class SlotCodec {
    private static final int MAX_BITMAP_WORDS = MAX_SLOT_COUNT / Integer.SIZE;
    private static final int MAX_WORDS = 1 + MAX_BITMAP_WORDS + 3 * (1 + 2 * MAX_SLOT_COUNT);

    private final int slotLength;
    private final byte[] bytes = new byte[MAX_WORDS * Integer.BYTES];
    private final IntBuffer words =
            ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).asIntBuffer();
    private final int[] bitmap = new int[MAX_BITMAP_WORDS];

    /** The slot of each entry. */
    private final int[] slots = new int[MAX_SLOT_COUNT];

    // The halves of each column.
    private final int[][] lows = new int[TAG + 1][MAX_SLOT_COUNT];
    private final int[][] highs = new int[TAG + 1][MAX_SLOT_COUNT];

    SlotCodec(PageLayout layout) {
        slotLength = layout.slotLength();
    }

    void writeSlots(long[] page, DataOutput output) throws IOException {
        int slotCount = (int) page[SLOT_COUNT];
        Arrays.fill(bitmap, 0);
        for (int index = 0; index < slotCount; index++) {
            bitmap[index >>> 5] |= (int) (page[FIRST_SLOT + slotLength * index] >>> (Long.SIZE - 1)) << (index & 31);
        }
        int entryCount = listSlots(slotCount);
        words.clear().put(entryCount).put(bitmap, 0, slotCount / Integer.SIZE);
        for (int column = 0; column < slotLength; column++) {
            putColumn(page, column, entryCount);
        }
        output.writeInt(words.position());
        output.write(bytes, 0, words.position() * Integer.BYTES);
    }

    /** Fills the slots of an empty {@code page}, and its entry count, and returns its {@link PageLayout#hashEntries}. */
    long readSlots(DataInput input, long[] page) throws IOException {
        int slotCount = (int) page[SLOT_COUNT];
        int wordCount = input.readInt();
        input.readFully(bytes, 0, wordCount * Integer.BYTES);
        int entryCount = words.clear().limit(wordCount).get();
        words.get(bitmap, 0, slotCount / Integer.SIZE);
        if (listSlots(slotCount) != entryCount) {
            throw new IOException("the bitmap of a page contradicts its entryCount=" + entryCount);
        }
        for (int column = 0; column < slotLength; column++) {
            getColumn(column, entryCount);
        }
        page[ENTRY_COUNT] = entryCount;
        return fillSlots(page, entryCount);
    }

    /** Converts {@link #bitmap} to {@link #slots}, and returns their number. */
    private int listSlots(int slotCount) {
        int[] entrySlots = slots;
        int entryCount = 0;
        int slot = FIRST_SLOT;
        for (int wordIndex = 0; wordIndex < slotCount / Integer.SIZE; wordIndex++) {
            int word = bitmap[wordIndex];
            for (int bit = 0; bit < Integer.SIZE; bit++, slot += slotLength) {
                entrySlots[entryCount] = slot;
                entryCount += (word >>> bit) & 1;
            }
        }
        return entryCount;
    }

    private void putColumn(long[] page, int column, int entryCount) {
        int[] entrySlots = slots;
        int[] columnLows = lows[column];
        int[] columnHighs = highs[column];
        for (int index = 0; index < entryCount; index++) {
            long element = page[entrySlots[index] + column];
            columnLows[index] = (int) element;
            columnHighs[index] = (int) (element >>> Integer.SIZE);
        }
        boolean isConstant =
                entryCount == 0 || Arrays.equals(columnHighs, 0, entryCount - 1, columnHighs, 1, entryCount);
        int highCount = isConstant ? 1 : entryCount;
        words.put(columnLows, 0, entryCount).put(highCount).put(columnHighs, 0, highCount);
    }

    private void getColumn(int column, int entryCount) {
        int highCount = words.get(lows[column], 0, entryCount).get();
        words.get(highs[column], 0, highCount);
        if (highCount == 1) {
            Arrays.fill(highs[column], 0, entryCount, highs[column][0]);
        }
    }

    /** Joins the columns and hashes them in one pass. Without tags, that column is all zeros. */
    private long fillSlots(long[] page, int entryCount) {
        int[] entrySlots = slots;
        int[] keyLows = lows[0];
        int[] keyHighs = highs[0];
        int[] valueLows = lows[VALUE];
        int[] valueHighs = highs[VALUE];
        int[] tagLows = lows[TAG];
        int[] tagHighs = highs[TAG];
        boolean hasTags = slotLength > TAG;
        long hash = 0;
        for (int index = 0; index < entryCount; index++) {
            int slot = entrySlots[index];
            long keyComplement = joinHalves(keyHighs[index], keyLows[index]);
            long value = joinHalves(valueHighs[index], valueLows[index]);
            long tag = joinHalves(tagHighs[index], tagLows[index]);
            page[slot] = keyComplement;
            page[slot + VALUE] = value;
            if (hasTags) {
                page[slot + TAG] = tag;
            }
            hash += PageLayout.hashChange(~keyComplement, value, tag);
        }
        return hash;
    }

    private static long joinHalves(int high, int low) {
        return ((long) high << Integer.SIZE) | (low & 0xFFFFFFFFL);
    }
}
