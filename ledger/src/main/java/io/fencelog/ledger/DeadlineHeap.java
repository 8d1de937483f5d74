package io.fencelog.ledger;

import io.fencelog.api.table.LongArena;

/** A 4-ary min-heap of deadlines, each with the row that it belongs to. The children of an entry share a cache line or two. */
final class DeadlineHeap {
    private static final int ARITY = 4;

    // The arena holds the entry count, and then a deadline and a row for each entry.
    private static final int COUNT = 0;
    private static final int ENTRY_VALUES = 2;

    private final LongArena values;
    private final IndexListener listener;

    /** Receives the new index of each entry that is added or moves. */
    @FunctionalInterface
    interface IndexListener {
        void onIndex(long row, long index);
    }

    /** {@code values} is empty, or was that of another heap. */
    DeadlineHeap(LongArena values, IndexListener listener) {
        this.values = values;
        this.listener = listener;
        if (values.size() == 0) {
            values.allocate(1);
        }
    }

    long size() {
        return values.get(COUNT);
    }

    /** The entry at index 0 has the earliest deadline. */
    long getDeadline(long index) {
        return values.get(getAddress(index));
    }

    long getRow(long index) {
        return values.get(getAddress(index) + 1);
    }

    void addEntry(long deadline, long row) {
        long index = size();
        values.set(COUNT, index + 1);
        if (getAddress(index) == values.size()) {
            values.allocate(ENTRY_VALUES);
        }
        setEntry(raiseGap(index, deadline), deadline, row);
    }

    void removeEntry(long index) {
        long lastIndex = size() - 1;
        values.set(COUNT, lastIndex);
        if (index < lastIndex) {
            long deadline = getDeadline(lastIndex);
            setEntry(lowerGap(raiseGap(index, deadline), deadline), deadline, getRow(lastIndex));
        }
    }

    /** Moves the unused entry at {@code index} past each ancestor with a later deadline, and returns its new index. */
    private long raiseGap(long index, long deadline) {
        long gap = index;
        while (gap > 0 && getDeadline((gap - 1) / ARITY) > deadline) {
            gap = fillGap(gap, (gap - 1) / ARITY);
        }
        return gap;
    }

    /** Moves the unused entry at {@code index} past each descendant with an earlier deadline, and returns its new index. */
    private long lowerGap(long index, long deadline) {
        long gap = index;
        long count = size();
        while (gap * ARITY + 1 < count) {
            long earliest = gap * ARITY + 1;
            for (long child = earliest + 1; child < Math.min(count, gap * ARITY + 1 + ARITY); child++) {
                earliest = getDeadline(child) < getDeadline(earliest) ? child : earliest;
            }
            if (getDeadline(earliest) >= deadline) {
                break;
            }
            gap = fillGap(gap, earliest);
        }
        return gap;
    }

    /** Returns {@code sourceIndex}, which is the new gap. */
    private long fillGap(long gap, long sourceIndex) {
        setEntry(gap, getDeadline(sourceIndex), getRow(sourceIndex));
        return sourceIndex;
    }

    private void setEntry(long index, long deadline, long row) {
        values.set(getAddress(index), deadline);
        values.set(getAddress(index) + 1, row);
        listener.onIndex(row, index);
    }

    private static long getAddress(long index) {
        return 1 + index * ENTRY_VALUES;
    }
}
