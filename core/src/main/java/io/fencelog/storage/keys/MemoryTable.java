package io.fencelog.storage.keys;

import io.fencelog.protocol.KeyId;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Entries with consecutive ordinals that are in no run yet. Once no more are added, any thread may call {@link #writeTo}. */
final class MemoryTable {
    private static final int INITIAL_BYTES = 2048;

    final long fromOrdinal;

    private final long seed;
    private byte[] entries = new byte[INITIAL_BYTES];
    private int length;
    private int entryCount;
    private long maxTimeMillis;

    /** Open addressing; a slot holds an entry's index plus one. Lookups fill it, so followers have none. */
    private int[] slots = new int[0];

    private int hashedLength;

    MemoryTable(long fromOrdinal, long seed) {
        this.fromOrdinal = fromOrdinal;
        this.seed = seed;
    }

    void addEntry(KeyId id, KeyLookup.Settled verdict) {
        int endIndex = length + KeyEntries.computeLength(verdict);
        if (endIndex > entries.length) {
            entries = Arrays.copyOf(entries, endIndex + endIndex / 2);
        }
        KeyEntries.putEntry(entries, length, id, getEndOrdinal(), verdict);
        length = endIndex;
        entryCount++;
        maxTimeMillis = Math.max(maxTimeMillis, id.timeMillis());
    }

    KeyLookup.@Nullable Settled findVerdict(KeyId id) {
        if (2 * entryCount >= slots.length) {
            slots = new int[4 * Integer.highestOneBit(entryCount + 1)];
            hashedLength = 0;
        }
        for (; hashedLength < length; hashedLength += KeyEntries.getLength(entries, hashedLength)) {
            slots[findSlot(entries, hashedLength)] = hashedLength + 1;
        }
        int slot = (int) KeyEntries.hashId(id, seed) & (slots.length - 1);
        while (slots[slot] != 0 && !KeyEntries.hasId(entries, slots[slot] - 1, id)) {
            slot = (slot + 1) & (slots.length - 1);
        }
        return slots[slot] == 0 ? null : KeyEntries.decodeVerdict(entries, slots[slot] - 1);
    }

    long getEndOrdinal() {
        return fromOrdinal + entryCount;
    }

    long getMaxTimeMillis() {
        return maxTimeMillis;
    }

    int getEntryBytes() {
        return length;
    }

    long getHeapBytes() {
        return entries.length + (long) Integer.BYTES * slots.length;
    }

    /** Also adds the keys to {@code filter}. Of the entries with one ID, only that with the highest ordinal is written. */
    void writeTo(RunWriter writer, @Nullable MemoryFilter filter) throws IOException {
        long[] order = new long[entryCount];
        for (int position = 1; position < entryCount; position++) {
            order[position] = order[position - 1] + KeyEntries.getLength(entries, (int) order[position - 1]);
        }
        sortEntries(order, 0, entryCount, 0);
        for (int position = 0; position < entryCount; position++) {
            int index = (int) order[position];
            if (position + 1 == entryCount
                    || KeyEntries.compareIds(entries, index, entries, (int) order[position + 1]) != 0) {
                writer.addEntry(entries, index);
            }
        }
        for (int index = 0; filter != null && index < length; index += KeyEntries.getLength(entries, index)) {
            filter.addEntry(entries, index);
        }
    }

    /** Sorts a range whose IDs are equal before {@code digitIndex}. Each element holds a digit above an entry's index. */
    private void sortEntries(long[] order, int from, int end, int digitIndex) {
        if (end - from < 2 || digitIndex == KeyEntries.DIGIT_COUNT) {
            return;
        }
        for (int position = from; position < end; position++) {
            int index = (int) order[position];
            order[position] = ((long) KeyEntries.getDigit(entries, index, digitIndex) << Integer.SIZE) | index;
        }
        Arrays.sort(order, from, end);
        for (int start = from, position = from + 1; position <= end; position++) {
            if (position == end || (order[position] >> Integer.SIZE) != (order[start] >> Integer.SIZE)) {
                sortEntries(order, start, position, digitIndex + 1);
                start = position;
            }
        }
    }

    private int findSlot(byte[] array, int index) {
        int slot = (int) KeyEntries.hashId(array, index, seed) & (slots.length - 1);
        while (slots[slot] != 0 && KeyEntries.compareIds(entries, slots[slot] - 1, array, index) != 0) {
            slot = (slot + 1) & (slots.length - 1);
        }
        return slot;
    }
}
