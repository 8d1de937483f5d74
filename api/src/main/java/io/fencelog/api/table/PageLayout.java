package io.fencelog.api.table;

/**
 * The layout of a {@link LongTable} page: a header, then slots. A slot has the key's complement, which is 0 only if the slot is
 * empty, the value, and the tag if {@code slotLength} is 3. A slot is identified by the index of its first element.
 */
record PageLayout(int slotLength) {
    static final PageLayout PLAIN = new PageLayout(2);
    static final PageLayout TAGGED = new PageLayout(3);

    // The header.
    static final int GENERATION = 0;
    static final int DEPTH = 1;
    static final int ENTRY_COUNT = 2;
    static final int SLOT_COUNT = 3;
    static final int FIRST_SLOT = 4;

    // Indexes relative to a slot.
    static final int VALUE = 1;
    static final int TAG = 2;

    /** A page has a multiple of this many slots. */
    static final int SLOT_STEP = 128;

    static final int MAX_SLOT_COUNT = 9 * SLOT_STEP;
    static final int MAX_PAGE_LENGTH = FIRST_SLOT + 3 * MAX_SLOT_COUNT;

    /** The entries per {@link #SLOT_STEP} of a full page. */
    private static final int ENTRY_STEP = 104;

    /** Odd, so that every change of a tag changes the hash. */
    private static final long TAG_FACTOR = 0x9E3779B97F4A7C15L;

    boolean hasTags() {
        return slotLength > TAG;
    }

    static long getMaxEntryCount(long slotCount) {
        return slotCount / SLOT_STEP * ENTRY_STEP;
    }

    /** Returns the size of the smallest page that has room for one more entry, or that of the largest. */
    static int computeSlotCount(long entryCount) {
        return (int) Math.min(MAX_SLOT_COUNT, (entryCount / ENTRY_STEP + 1) * SLOT_STEP);
    }

    static boolean isFull(long[] page) {
        return page[ENTRY_COUNT] == getMaxEntryCount(page[SLOT_COUNT]);
    }

    /** Returns what a change of one entry adds to the content hash. An entry with tag 0 has the hash of one without a tag. */
    static long hashChange(long key, long valueChange, long tagChange) {
        return Hashing.hashChange(key, 0, valueChange + TAG_FACTOR * tagChange);
    }

    long[] createPage(long generation, long depth, int slotCount) {
        long[] page = new long[FIRST_SLOT + slotLength * slotCount];
        page[GENERATION] = generation;
        page[DEPTH] = depth;
        page[SLOT_COUNT] = slotCount;
        return page;
    }

    long getTag(long[] page, int slot) {
        return hasTags() ? page[slot + TAG] : 0;
    }

    void setSlot(long[] page, int slot, long keyComplement, long value, long tag) {
        page[slot] = keyComplement;
        page[slot + VALUE] = value;
        if (hasTags()) {
            page[slot + TAG] = tag;
        }
    }

    /** Uses the low half of {@code hash}, which selects no page. */
    int getHomeSlot(long slotCount, long hash) {
        return FIRST_SLOT + slotLength * (int) (((hash & 0xFFFFFFFFL) * slotCount) >>> Integer.SIZE);
    }

    int getNextSlot(long[] page, int slot) {
        return slot + slotLength == page.length ? FIRST_SLOT : slot + slotLength;
    }

    /** Returns the slot that holds {@code key}, or the empty slot where it belongs. A page always has an empty slot. */
    int findSlot(long[] page, long key, long hash) {
        int slot = getHomeSlot(page[SLOT_COUNT], hash);
        while (page[slot] != ~key && page[slot] != 0) {
            slot = getNextSlot(page, slot);
        }
        return slot;
    }

    /** Includes the empty slots, because a read returns their values for absent keys. {@code page} may be a longer copy. */
    long hashEntries(long[] page) {
        long hash = 0;
        int endSlot = FIRST_SLOT + slotLength * (int) page[SLOT_COUNT];
        for (int slot = FIRST_SLOT; slot < endSlot; slot += slotLength) {
            hash += hashChange(~page[slot], page[slot + VALUE], getTag(page, slot));
        }
        return hash;
    }
}
