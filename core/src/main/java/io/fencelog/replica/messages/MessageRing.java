package io.fencelog.replica.messages;

import io.fencelog.protocol.LittleEndian;
import java.util.ArrayList;
import java.util.List;

/**
 * One circular array with the rows of several {@link MessageQueue}s, in the order of their addition. A queue frees a row without
 * accessing it, and a later row overwrites it. If a row in use blocks that, all rows in use move to a new array.
 *
 * <pre>
 * row: int32 rowBytes, int32 queueId, int32 the low half of the pair number, the queue's own fields
 * </pre>
 */
final class MessageRing {
    static final int HEADER_BYTES = 3 * Integer.BYTES;

    private static final int QUEUE_ID_FIELD = Integer.BYTES;
    private static final int NUMBER_FIELD = 2 * Integer.BYTES;
    private static final int NOT_WRAPPED = -1;
    private static final byte[] NO_BYTES = new byte[0];

    private final List<MessageQueue> queues = new ArrayList<>();
    private byte[] bytes = NO_BYTES;

    // The rows lie from startIndex to endIndex; or from startIndex to wrapIndex, and then from 0 to endIndex.
    private int startIndex;
    private int endIndex;
    private int wrapIndex = NOT_WRAPPED;

    private int usedBytes;

    /** Returns the array, which each change of the capacity replaces. */
    byte[] getArray() {
        return bytes;
    }

    /** Returns the ID of {@code queue} for {@link #addRow}. */
    int addQueue(MessageQueue queue) {
        queues.add(queue);
        return queues.size() - 1;
    }

    /** Returns the index of a new row of {@code rowBytes}, which include the header. */
    int addRow(int queueId, long number, int rowBytes) {
        reserveBytes(rowBytes);
        int index = endIndex;
        LittleEndian.putInt(bytes, index, rowBytes);
        LittleEndian.putInt(bytes, index + QUEUE_ID_FIELD, queueId);
        LittleEndian.putInt(bytes, index + NUMBER_FIELD, (int) number);
        endIndex += rowBytes;
        usedBytes += rowBytes;
        return index;
    }

    /** Makes room for consecutive rows of {@code rowBytes} in all. */
    void reserveBytes(int rowBytes) {
        if (rowBytes > getSpareBytes() && !tryReuse(rowBytes)) {
            moveRows(Math.max(bytes.length, Math.addExact(Math.multiplyExact(2, usedBytes), rowBytes)));
        }
    }

    int getRowBytes(int index) {
        return LittleEndian.getInt(bytes, index);
    }

    void onRowsFreed(int freedBytes) {
        usedBytes -= freedBytes;
    }

    /** Releases an array without a row in use, and shrinks one above {@code retainedBytes} of which under a quarter is in use. */
    void trimCapacity(long retainedBytes) {
        if (usedBytes == 0) {
            replaceArray(NO_BYTES, 0);
        } else if (bytes.length > Math.max(retainedBytes, 4L * usedBytes)) {
            moveRows(2 * usedBytes);
        }
    }

    void releaseSpareBytes() {
        if (bytes.length > usedBytes) {
            moveRows(usedBytes);
        }
    }

    private int getSpareBytes() {
        return (wrapIndex == NOT_WRAPPED ? bytes.length : startIndex) - endIndex;
    }

    /** Returns whether the freed rows have left {@code rowBytes} of consecutive space at {@link #endIndex}. */
    private boolean tryReuse(int rowBytes) {
        if (rowBytes > bytes.length - usedBytes) {
            return false;
        }
        while (rowBytes > getSpareBytes()) {
            if (wrapIndex == NOT_WRAPPED) {
                wrapIndex = endIndex;
                endIndex = 0;
            } else if (startIndex == wrapIndex) {
                wrapIndex = NOT_WRAPPED;
                startIndex = 0;
            } else if (isInUse(startIndex)) {
                return false;
            } else {
                startIndex += getRowBytes(startIndex);
            }
        }
        return true;
    }

    private void moveRows(int capacity) {
        byte[] target = new byte[capacity];
        int targetIndex = copyRows(startIndex, wrapIndex == NOT_WRAPPED ? endIndex : wrapIndex, target, 0);
        replaceArray(target, wrapIndex == NOT_WRAPPED ? targetIndex : copyRows(0, endIndex, target, targetIndex));
    }

    /** Copies the rows in use from {@code fromIndex} to {@code toIndex}, and returns their end in {@code target}. */
    private int copyRows(int fromIndex, int toIndex, byte[] target, int firstTargetIndex) {
        int targetIndex = firstTargetIndex;
        for (int index = fromIndex; index < toIndex; index += getRowBytes(index)) {
            if (isInUse(index)) {
                int rowBytes = getRowBytes(index);
                System.arraycopy(bytes, index, target, targetIndex, rowBytes);
                getQueue(index).linkRow(target, targetIndex, LittleEndian.getInt(bytes, index + NUMBER_FIELD));
                targetIndex += rowBytes;
            }
        }
        return targetIndex;
    }

    private void replaceArray(byte[] array, int length) {
        bytes = array;
        startIndex = 0;
        endIndex = length;
        wrapIndex = NOT_WRAPPED;
    }

    /** A queue has fewer than 2^31 rows in the array, so the low halves of their numbers show their order. */
    private boolean isInUse(int index) {
        return LittleEndian.getInt(bytes, index + NUMBER_FIELD)
                        - (int) getQueue(index).getFirstNumber()
                >= 0;
    }

    private MessageQueue getQueue(int index) {
        return queues.get(LittleEndian.getInt(bytes, index + QUEUE_ID_FIELD));
    }
}
