package io.fencelog.storage.keys;

/**
 * The hash table of a {@link MemoryTable}, with linear probing. A slot holds 32 bits of an ID's hash above its entry's address plus
 * one. So an absent ID costs one cache miss, and growth reads no entry.
 */
final class TableSlots {
    private static final int MIN_SLOT_COUNT = 4;

    private long[] slots;
    private int usedCount;

    TableSlots(int expectedCount) {
        slots = new long[Math.max(MIN_SLOT_COUNT, 2 * Integer.highestOneBit(expectedCount + expectedCount / 2))];
    }

    /** Returns the first slot from {@code fromSlot} on that is free, or has the same 32 bits as {@code hash}. */
    int findCandidate(long hash, int fromSlot) {
        int slot = fromSlot & (slots.length - 1);
        while (slots[slot] != 0 && (slots[slot] ^ hash) >>> Integer.SIZE != 0) {
            slot = (slot + 1) & (slots.length - 1);
        }
        return slot;
    }

    int getHomeSlot(long hash) {
        return (int) (((hash >>> Integer.SIZE) * slots.length) >>> Integer.SIZE);
    }

    /** Returns -1 for a free slot. */
    int getAddress(int slot) {
        return (int) slots[slot] - 1;
    }

    /** {@code slot} is a result of {@link #findCandidate}. Every earlier result is then invalid. */
    void putAddress(int slot, long hash, int address) {
        usedCount += slots[slot] == 0 ? 1 : 0;
        slots[slot] = (hash & (-1L << Integer.SIZE)) | (address + 1);
        if (usedCount > slots.length - slots.length / 4) {
            doubleSlots();
        }
    }

    long getHeapBytes() {
        return (long) Long.BYTES * slots.length;
    }

    private void doubleSlots() {
        long[] oldSlots = slots;
        slots = new long[2 * oldSlots.length];
        for (long value : oldSlots) {
            if (value != 0) {
                int slot = getHomeSlot(value);
                while (slots[slot] != 0) {
                    slot = (slot + 1) & (slots.length - 1);
                }
                slots[slot] = value;
            }
        }
    }
}
