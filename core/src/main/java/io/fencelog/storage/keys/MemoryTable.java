package io.fencelog.storage.keys;

import io.fencelog.protocol.KeyId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Entries with consecutive ordinals that are in no run yet. Once no more are added, any thread may call {@link #writeTo}. */
final class MemoryTable {
    private static final int INITIAL_BYTES = 2048;

    final long fromOrdinal;

    private final long seed;
    private byte[] entries = new byte[INITIAL_BYTES];
    private int length;
    private int entryCount;

    /** Open addressing; a slot holds an entry's index plus one. Lookups fill it, so followers have none. */
    private int[] slots = new int[0];

    private int hashedLength;

    MemoryTable(long fromOrdinal, long seed) {
        this.fromOrdinal = fromOrdinal;
        this.seed = seed;
    }

    void addEntry(KeyId id, KeyLookup.Settled verdict) {
        int endIndex = length + KeyEntries.FIXED_BYTES + verdict.result().length;
        if (endIndex > entries.length) {
            entries = Arrays.copyOf(entries, endIndex + endIndex / 2);
        }
        KeyEntries.putEntry(entries, length, id, getEndOrdinal(), verdict);
        length = endIndex;
        entryCount++;
    }

    KeyLookup.@Nullable Settled findVerdict(byte[] id) {
        if (2 * entryCount >= slots.length) {
            slots = new int[4 * Integer.highestOneBit(entryCount + 1)];
            hashedLength = 0;
        }
        for (; hashedLength < length; hashedLength += KeyEntries.getLength(entries, hashedLength)) {
            slots[findSlot(entries, hashedLength)] = hashedLength + 1;
        }
        int index = slots[findSlot(id, 0)] - 1;
        return index < 0 ? null : KeyEntries.decodeVerdict(entries, index);
    }

    long getEndOrdinal() {
        return fromOrdinal + entryCount;
    }

    int getEntryBytes() {
        return length;
    }

    long getHeapBytes() {
        return entries.length + (long) Integer.BYTES * slots.length;
    }

    void writeTo(RunWriter writer) throws IOException {
        List<Integer> indexes = new ArrayList<>(entryCount);
        for (int index = 0; index < length; index += KeyEntries.getLength(entries, index)) {
            indexes.add(index);
        }
        indexes.sort((left, right) -> KeyEntries.compareIds(entries, left, entries, right));
        for (int index : indexes) {
            writer.addEntry(entries, index);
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
