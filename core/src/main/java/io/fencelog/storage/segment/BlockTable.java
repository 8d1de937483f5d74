package io.fencelog.storage.segment;

import io.fencelog.raft.BinarySearch;

/** The sparse index of a segment by log index and offset: one row per entry block. Rows before {@code firstBlock} are cut off. */
record BlockTable(IndexRows rows, int firstBlock) {
    private static final int FIRST_INDEX = 0;
    private static final int LAST_INDEX = 1;
    private static final int FIRST_OFFSET = 2;
    private static final int END_OFFSET = 3;
    private static final int POSITION = 4;
    private static final int LENGTH = 5;
    private static final int END_SEQUENCE_ROW = 6;

    BlockTable() {
        this(new IndexRows(END_SEQUENCE_ROW + 1), 0);
    }

    void addBlock(Extent extent, long position, int length, int endSequenceRow) {
        rows.addRows(
                extent.firstIndex(),
                extent.lastIndex(),
                extent.firstOffset(),
                extent.endOffset(),
                position,
                length,
                endSequenceRow);
    }

    int getBlockCount() {
        return rows.getRowCount();
    }

    /** Returns the first block that ends at or after both {@code index} and {@code offset}. */
    int findBlock(long index, long offset) {
        return Math.max(firstBlock, Extent.findFirst(getBlockCount(), this::getExtent, index, offset));
    }

    Extent getExtent(int block) {
        return new Extent(
                rows.get(block, FIRST_INDEX),
                rows.get(block, LAST_INDEX),
                rows.get(block, FIRST_OFFSET),
                rows.get(block, END_OFFSET));
    }

    long getPosition(int block) {
        return rows.get(block, POSITION);
    }

    int getLength(int block) {
        return (int) rows.get(block, LENGTH);
    }

    /** Returns the first offset of the last block from which {@code retainedBytes} of the file remain, or 0. */
    long findRetentionOffset(long retainedBytes) {
        int firstSmallerBlock =
                BinarySearch.findFirstIndex(getBlockCount(), block -> getBytesFrom(block) < retainedBytes);
        return firstSmallerBlock == 0 ? 0 : getExtent(firstSmallerBlock - 1).firstOffset();
    }

    /** Returns the share of the bytes in blocks whose records all precede {@code offset}. */
    double getShareBefore(long offset) {
        int block = findBlock(0, offset + 1);
        return block == getBlockCount() ? 1 : 1 - (double) getBytesFrom(block) / getBytesFrom(0);
    }

    long getBytesFrom(int block) {
        int lastBlock = getBlockCount() - 1;
        return getPosition(lastBlock) + getLength(lastBlock) - getPosition(block);
    }

    /** Returns the number of rows in the segment's {@link SequenceTable} for the blocks before {@code block}. */
    int getFirstSequenceRow(int block) {
        return block == 0 ? 0 : (int) rows.get(block - 1, END_SEQUENCE_ROW);
    }
}
