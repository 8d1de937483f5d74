package io.fencelog.storage.segment;

import io.fencelog.storage.file.DamagedFileException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Append-only rows of int64 columns. A view shares the array, which is safe because rows never change. */
final class IndexRows {
    private final int columnCount;
    private long[] values = new long[0];
    private int valueCount;

    IndexRows(int columnCount) {
        this.columnCount = columnCount;
    }

    void reserveRows(int rowCount) {
        reserveValues(rowCount * columnCount);
    }

    int getRowCount() {
        return valueCount / columnCount;
    }

    long get(int row, int column) {
        return values[row * columnCount + column];
    }

    void addRows(long... rows) {
        reserveValues(rows.length);
        System.arraycopy(rows, 0, values, valueCount, rows.length);
        valueCount += rows.length;
    }

    /** Changes a row that no view includes yet. */
    void set(int row, int column, long value) {
        values[row * columnCount + column] = value;
    }

    /** Returns the current rows, for reading on another thread. */
    IndexRows createView() {
        return createView(getRowCount());
    }

    /** Returns the first {@code rowCount} rows. */
    IndexRows createView(int rowCount) {
        IndexRows view = new IndexRows(columnCount);
        view.values = values;
        view.valueCount = rowCount * columnCount;
        return view;
    }

    int getEncodedBytes(int fromRow) {
        return (valueCount - fromRow * columnCount) * Long.BYTES;
    }

    /** Returns a block of the rows from {@code fromRow} on. */
    ByteBuffer encodeBlock(int fromRow) {
        int bytes = getEncodedBytes(fromRow);
        ByteBuffer block = Blocks.allocateBlock(bytes);
        block.asLongBuffer().put(values, fromRow * columnCount, bytes / Long.BYTES);
        return Blocks.finishBlock(block.position(block.position() + bytes));
    }

    /** Appends the rows in the body of a block. */
    void addRows(ByteBuffer body) throws DamagedFileException {
        if (body.remaining() % (columnCount * Long.BYTES) != 0) {
            throw new DamagedFileException(
                    "length=" + body.remaining() + " is not a table of " + columnCount + " columns");
        }
        int count = body.remaining() / Long.BYTES;
        reserveValues(count);
        body.asLongBuffer().get(values, valueCount, count);
        valueCount += count;
    }

    private void reserveValues(int count) {
        if (valueCount + count > values.length) {
            values = Arrays.copyOf(values, valueCount + Math.max(count, valueCount / 2));
        }
    }
}
