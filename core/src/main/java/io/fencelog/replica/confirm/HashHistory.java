package io.fencelog.replica.confirm;

import io.fencelog.raft.BinarySearch;
import java.util.Arrays;

/** The hash of a replica's results at increasing indexes. Each holds until the next. */
final class HashHistory {
    private static final int MIN_FREE_ROWS = 8;

    private long[] indexes = new long[0];
    private long[] hashes = new long[0];
    private int startRow;
    private int endRow;

    /** Requires that {@code index} is not below any earlier one. */
    void addHash(long index, long hash) {
        if (endRow > startRow && indexes[endRow - 1] == index) {
            endRow--;
        } else if (endRow == indexes.length) {
            int rowCount = endRow - startRow;
            indexes = Arrays.copyOfRange(indexes, startRow, startRow + 2 * rowCount + MIN_FREE_ROWS);
            hashes = Arrays.copyOfRange(hashes, startRow, startRow + indexes.length);
            startRow = 0;
            endRow = rowCount;
        }
        indexes[endRow] = index;
        hashes[endRow++] = hash;
    }

    boolean containsIndex(long index) {
        return endRow > startRow && indexes[startRow] <= index;
    }

    /** Requires {@link #containsIndex}. */
    long getHash(long index) {
        return hashes[startRow + BinarySearch.findFloorIndex(endRow - startRow, row -> indexes[startRow + row], index)];
    }

    long getLastHash() {
        return hashes[endRow - 1];
    }

    void removeBefore(long index) {
        while (startRow < endRow && indexes[startRow] < index) {
            startRow++;
        }
    }

    void clear() {
        startRow = 0;
        endRow = 0;
    }
}
