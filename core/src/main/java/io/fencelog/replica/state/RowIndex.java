package io.fencelog.replica.state;

import io.fencelog.api.table.Hashing;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;

/**
 * A hash set of row addresses, without removal. It stores no hash, because the row's key yields it, so a row takes 5 to
 * 8 bytes. Each partition is a linear-probing table that grows by itself, so an insertion never rehashes all rows.
 */
final class RowIndex {
    private static final int PARTITION_COUNT = 1024;
    private static final int BYTES_PER_ROW = 7;
    private static final int[] EMPTY_PARTITION = new int[1];

    /** Differs between processes, so that chosen keys cannot share a partition. It affects only the iteration order. */
    private static final long SEED = new SplittableRandom().nextLong();

    /** Invariant: every partition has an empty slot, which is 0. */
    private final int[][] partitions = new int[PARTITION_COUNT][];

    private final int[] rowCounts = new int[PARTITION_COUNT];
    private final LongUnaryOperator rowHashes;
    private long rowCount;

    RowIndex(LongUnaryOperator rowHashes, int expectedRowCount) {
        this.rowHashes = rowHashes;
        int slotCount = expectedRowCount / PARTITION_COUNT * 5 / 3;
        Arrays.setAll(partitions, partition -> slotCount == 0 ? EMPTY_PARTITION : new int[slotCount]);
    }

    /** Returns the row that has {@code hash}, or 0. */
    long findRow(long hash) {
        int[] slots = partitions[getPartition(hash)];
        int slot = getHomeSlot(hash, slots);
        while (slots[slot] != 0 && rowHashes.applyAsLong(slots[slot]) != hash) {
            slot = slot + 1 == slots.length ? 0 : slot + 1;
        }
        return slots[slot];
    }

    /** Adds a row whose hash no other row has. */
    void addRow(long row, long hash) {
        int partition = getPartition(hash);
        int[] slots = partitions[partition];
        if (4L * ++rowCounts[partition] > 3L * slots.length) {
            partitions[partition] = new int[2 * rowCounts[partition] + 2];
            for (int movedRow : slots) {
                if (movedRow != 0) {
                    insertRow(partitions[partition], movedRow, rowHashes.applyAsLong(movedRow));
                }
            }
        }
        insertRow(partitions[partition], Math.toIntExact(row), hash);
        rowCount++;
    }

    long getRowCount() {
        return rowCount;
    }

    long getHeapBytes() {
        return rowCount * BYTES_PER_ROW;
    }

    /**
     * Returns the present rows, which are those below {@code endAddress}. Any thread may consume the stream: a slot
     * changes only from 0 to a later row, and the filter removes both.
     */
    IntStream freezeRows(long endAddress) {
        return Arrays.stream(partitions.clone())
                .flatMapToInt(Arrays::stream)
                .filter(row -> row != 0 && row < endAddress);
    }

    private static void insertRow(int[] slots, int row, long hash) {
        int slot = getHomeSlot(hash, slots);
        while (slots[slot] != 0) {
            slot = slot + 1 == slots.length ? 0 : slot + 1;
        }
        slots[slot] = row;
    }

    private static int getPartition(long hash) {
        return (int) Hashing.mix(hash ^ SEED) & (PARTITION_COUNT - 1);
    }

    private static int getHomeSlot(long hash, int[] slots) {
        long fraction = Hashing.mix(hash ^ SEED) >>> Integer.SIZE;
        return (int) ((fraction * slots.length) >>> Integer.SIZE);
    }
}
