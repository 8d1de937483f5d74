package io.fencelog.replica.state;

import io.fencelog.api.table.Hashing;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;

/**
 * A hash set of row addresses, without removal. It stores no hash, because the row's key yields it, so a row takes 5 to
 * 8 bytes. Each partition is a linear-probing table that grows by itself, so an insertion never rehashes many rows.
 */
final class RowIndex {
    private static final int PARTITION_COUNT = 1024;

    /** Up to this size, one partition has all rows, because every shard has several of these sets. */
    private static final int MAX_UNPARTITIONED_ROWS = 256;

    private static final int BYTES_PER_ROW = 7;
    private static final int[] EMPTY_PARTITION = new int[1];

    /** Differs between processes, so that chosen keys cannot share a partition. It affects only the iteration order. */
    private static final long SEED = new SplittableRandom().nextLong();

    /** Invariant: every partition has an empty slot, which is 0. */
    private int[][] partitions = new int[0][];

    private int[] rowCounts = new int[0];
    private final LongUnaryOperator rowHashes;
    private long rowCount;

    RowIndex(LongUnaryOperator rowHashes, int expectedRowCount) {
        this.rowHashes = rowHashes;
        createPartitions(expectedRowCount);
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
        if (partitions.length == 1 && rowCount == MAX_UNPARTITIONED_ROWS) {
            IntStream rows = freezeRows(Long.MAX_VALUE);
            createPartitions(MAX_UNPARTITIONED_ROWS + 1);
            rows.forEach(movedRow -> addRow(movedRow, rowHashes.applyAsLong(movedRow)));
        }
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

    /** Empties this set. */
    private void createPartitions(int expectedRowCount) {
        partitions = new int[expectedRowCount > MAX_UNPARTITIONED_ROWS ? PARTITION_COUNT : 1][];
        rowCounts = new int[partitions.length];
        rowCount = 0;
        int slotCount = expectedRowCount / partitions.length * 5 / 3;
        Arrays.setAll(partitions, partition -> slotCount == 0 ? EMPTY_PARTITION : new int[slotCount]);
    }

    private static void insertRow(int[] slots, int row, long hash) {
        int slot = getHomeSlot(hash, slots);
        while (slots[slot] != 0) {
            slot = slot + 1 == slots.length ? 0 : slot + 1;
        }
        slots[slot] = row;
    }

    private int getPartition(long hash) {
        return (int) Hashing.mix(hash ^ SEED) & (partitions.length - 1);
    }

    private static int getHomeSlot(long hash, int[] slots) {
        long fraction = Hashing.mix(hash ^ SEED) >>> Integer.SIZE;
        return (int) ((fraction * slots.length) >>> Integer.SIZE);
    }
}
