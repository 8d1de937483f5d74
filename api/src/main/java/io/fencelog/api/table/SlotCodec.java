package io.fencelog.api.table;

import static io.fencelog.api.table.LongTable.FIRST_SLOT;
import static io.fencelog.api.table.LongTable.SLOT_COUNT;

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
 * entryCount, a bitmap of the occupied slots, the column of keys, the column of values
 *
 * column: the entries' low halves, highCount, highCount high halves; highCount is 1 if all high halves are equal
 * </pre>
 *
 * The loops over slots have no branch, because the occupied slots are unpredictable.
 */
final class SlotCodec {
    private static final int BITMAP_WORDS = SLOT_COUNT / Integer.SIZE;
    private static final int MAX_WORDS = 1 + BITMAP_WORDS + 2 * (1 + 2 * SLOT_COUNT);

    private final byte[] bytes = new byte[MAX_WORDS * Integer.BYTES];
    private final IntBuffer words =
            ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).asIntBuffer();
    private final int[] bitmap = new int[BITMAP_WORDS];
    private final int[] keyLows = new int[SLOT_COUNT];
    private final int[] keyHighs = new int[SLOT_COUNT];
    private final int[] valueLows = new int[SLOT_COUNT];
    private final int[] valueHighs = new int[SLOT_COUNT];

    void writeSlots(long[] page, DataOutput output) throws IOException {
        int entryCount = gatherEntries(page);
        words.clear().put(entryCount).put(bitmap);
        putColumn(keyLows, keyHighs, entryCount);
        putColumn(valueLows, valueHighs, entryCount);
        output.writeInt(words.position());
        output.write(bytes, 0, words.position() * Integer.BYTES);
    }

    /** Overwrites all slots of {@code page}, and returns the number of occupied ones. */
    int readSlots(DataInput input, long[] page) throws IOException {
        int wordCount = input.readInt();
        input.readFully(bytes, 0, wordCount * Integer.BYTES);
        int entryCount = words.clear().limit(wordCount).get();
        words.get(bitmap);
        getColumn(keyLows, keyHighs, entryCount);
        getColumn(valueLows, valueHighs, entryCount);
        return scatterEntries(page);
    }

    private int gatherEntries(long[] page) {
        Arrays.fill(bitmap, 0);
        int entryCount = 0;
        for (int index = 0; index < SLOT_COUNT; index++) {
            long keyComplement = page[FIRST_SLOT + 2 * index];
            long value = page[FIRST_SLOT + 2 * index + 1];
            keyLows[entryCount] = (int) keyComplement;
            keyHighs[entryCount] = (int) (keyComplement >>> Integer.SIZE);
            valueLows[entryCount] = (int) value;
            valueHighs[entryCount] = (int) (value >>> Integer.SIZE);
            int occupiedBit = (int) (keyComplement >>> (Long.SIZE - 1));
            bitmap[index >>> 5] |= occupiedBit << (index & 31);
            entryCount += occupiedBit;
        }
        return entryCount;
    }

    private int scatterEntries(long[] page) {
        int entryIndex = 0;
        for (int index = 0; index < SLOT_COUNT; index++) {
            int occupiedBit = (bitmap[index >>> 5] >>> (index & 31)) & 1;
            long mask = -(long) occupiedBit;
            page[FIRST_SLOT + 2 * index] =
                    (((long) keyHighs[entryIndex] << Integer.SIZE) | (keyLows[entryIndex] & 0xFFFFFFFFL)) & mask;
            page[FIRST_SLOT + 2 * index + 1] =
                    (((long) valueHighs[entryIndex] << Integer.SIZE) | (valueLows[entryIndex] & 0xFFFFFFFFL)) & mask;
            entryIndex += occupiedBit;
        }
        return entryIndex;
    }

    private void putColumn(int[] lows, int[] highs, int entryCount) {
        boolean isConstant = entryCount == 0 || Arrays.equals(highs, 0, entryCount - 1, highs, 1, entryCount);
        int highCount = isConstant ? 1 : entryCount;
        words.put(lows, 0, entryCount).put(highCount).put(highs, 0, highCount);
    }

    private void getColumn(int[] lows, int[] highs, int entryCount) {
        int highCount = words.get(lows, 0, entryCount).get();
        words.get(highs, 0, highCount);
        if (highCount == 1) {
            Arrays.fill(highs, 0, entryCount, highs[0]);
        }
    }
}
