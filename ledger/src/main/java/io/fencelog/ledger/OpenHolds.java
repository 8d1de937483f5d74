package io.fencelog.ledger;

import io.fencelog.api.StateMachine.Snapshot;
import io.fencelog.api.table.Hashing;
import io.fencelog.api.table.LongArena;
import io.fencelog.api.table.LongTable;
import java.io.DataInput;
import java.io.IOException;

/**
 * The holds of one shard whose amounts are not released yet, by the epoch and sequence of their request IDs, and by deadline.
 * Each is a row of an arena, which a later hold reuses.
 */
final class OpenHolds {
    /** The address of no row. */
    static final long NONE = 0;

    // The addresses of the header.
    private static final int FIRST_FREE_ROW = 0;
    private static final int CLOCK_MILLIS = 1;
    private static final int HEADER_VALUES = 2;

    // Addresses relative to a row.
    private static final int EPOCH = 0;
    private static final int SEQUENCE = 1;
    private static final int ACCOUNT = 2;
    private static final int CURRENCY = 3;
    private static final int AMOUNT = 4;
    private static final int HEAP_INDEX = 5;

    /** The next free row, or the next row with the same sequence. A caller can find two keys whose digests share those 59 bits. */
    private static final int NEXT_ROW = 6;

    private static final int ROW_VALUES = 7;

    private final LongArena rows;
    private final LongTable rowsBySequence;
    private final LongArena heapValues;
    private final DeadlineHeap deadlines;

    OpenHolds() {
        this(new LongArena(), new LongTable(), new LongArena());
        rows.allocate(HEADER_VALUES);
    }

    OpenHolds(DataInput input) throws IOException {
        this(LongArena.restore(input), LongTable.restore(input), LongArena.restore(input));
    }

    private OpenHolds(LongArena rows, LongTable rowsBySequence, LongArena heapValues) {
        this.rows = rows;
        this.rowsBySequence = rowsBySequence;
        this.heapValues = heapValues;
        deadlines = new DeadlineHeap(heapValues, (row, index) -> rows.set(row + HEAP_INDEX, index));
    }

    void addHold(long epoch, long sequence, long account, long currency, long amount, long deadlineMillis) {
        long row = rows.get(FIRST_FREE_ROW);
        if (row == NONE) {
            row = rows.allocate(ROW_VALUES);
        } else {
            rows.set(FIRST_FREE_ROW, rows.get(row + NEXT_ROW));
        }
        rows.set(row + EPOCH, epoch);
        rows.set(row + SEQUENCE, sequence);
        rows.set(row + ACCOUNT, account);
        rows.set(row + CURRENCY, currency);
        rows.set(row + AMOUNT, amount);
        rows.set(row + NEXT_ROW, rowsBySequence.get(sequence));
        rowsBySequence.put(sequence, row);
        deadlines.addEntry(deadlineMillis, row);
    }

    void removeHold(long row) {
        long sequence = rows.get(row + SEQUENCE);
        long nextRow = rows.get(row + NEXT_ROW);
        long previousRow = rowsBySequence.get(sequence);
        if (previousRow != row) {
            while (rows.get(previousRow + NEXT_ROW) != row) {
                previousRow = rows.get(previousRow + NEXT_ROW);
            }
            rows.set(previousRow + NEXT_ROW, nextRow);
        } else if (nextRow == NONE) {
            rowsBySequence.remove(sequence);
        } else {
            rowsBySequence.put(sequence, nextRow);
        }
        deadlines.removeEntry(rows.get(row + HEAP_INDEX));
        rows.set(row + NEXT_ROW, rows.get(FIRST_FREE_ROW));
        rows.set(FIRST_FREE_ROW, row);
    }

    /** Returns the row of a hold that has not expired, or {@link #NONE}. */
    long findRow(long epoch, long sequence) {
        long row = rowsBySequence.get(sequence);
        while (row != NONE && (rows.get(row + EPOCH) != epoch || hasExpired(rows.get(row + HEAP_INDEX)))) {
            row = rows.get(row + NEXT_ROW);
        }
        return row;
    }

    /** Returns the row with the earliest deadline if it has expired, or {@link #NONE}. */
    long findExpiredRow() {
        return deadlines.size() > 0 && hasExpired(0) ? deadlines.getRow(0) : NONE;
    }

    /** Makes every hold with a deadline through {@code timestampMillis} expired, however many rows remain to be removed. */
    void advanceClock(long timestampMillis) {
        rows.set(CLOCK_MILLIS, timestampMillis);
    }

    long getNextDeadlineMillis() {
        return deadlines.size() == 0 ? Long.MAX_VALUE : deadlines.getDeadline(0);
    }

    boolean hasFreeRow() {
        return rows.get(FIRST_FREE_ROW) != NONE;
    }

    long getAccount(long row) {
        return rows.get(row + ACCOUNT);
    }

    long getCurrency(long row) {
        return rows.get(row + CURRENCY);
    }

    long getAmount(long row) {
        return rows.get(row + AMOUNT);
    }

    long getContentHash() {
        return Hashing.combine(
                Hashing.combine(rows.getContentHash(), rowsBySequence.getContentHash()), heapValues.getContentHash());
    }

    long getHeapBytes() {
        return rows.getHeapBytes() + rowsBySequence.getHeapBytes() + heapValues.getHeapBytes();
    }

    Snapshot snapshot() {
        return Snapshot.concat(rows.snapshot(), rowsBySequence.snapshot(), heapValues.snapshot());
    }

    private boolean hasExpired(long heapIndex) {
        return deadlines.getDeadline(heapIndex) <= rows.get(CLOCK_MILLIS);
    }
}
