package io.fencelog.storage.wal;

import java.nio.ByteBuffer;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;

/** The records that wait for a frame. Only the WAL executor calls it, except for {@link #addGroup}. */
final class RecordQueue {
    private final Deque<List<WalRecord>> groups = new ConcurrentLinkedDeque<>();
    private long copiedWriteId;
    private long oldestSequence;

    /** The next record of the first group. */
    private int recordIndex;

    /** The data bytes of that record in earlier frames, or -1 if its header is not written either. */
    private int copiedBytes = -1;

    RecordQueue(long oldestSequence) {
        this.oldestSequence = oldestSequence;
    }

    void addGroup(List<WalRecord> group) {
        groups.add(group);
    }

    boolean isEmpty() {
        return groups.isEmpty();
    }

    long getCopiedWriteId() {
        return copiedWriteId;
    }

    /** Returns the first write of which no byte is copied. */
    long getFirstUnstartedWriteId() {
        return copiedWriteId + (copiedBytes < 0 ? 1 : 2);
    }

    /** Returns the first file that recovery needs after the copied records. */
    long getOldestSequence() {
        return oldestSequence;
    }

    /** Fills {@code frame}, and returns how many of its bytes continue a record. A record header is never split. */
    int copyRecords(ByteBuffer frame) {
        int continuedBytes = 0;
        for (List<WalRecord> group = groups.peek(); group != null; group = groups.peek()) {
            for (; recordIndex < group.size(); recordIndex++) {
                WalRecord record = group.get(recordIndex);
                if (copiedBytes >= 0) {
                    continuedBytes = copyData(record, frame);
                } else if (frame.remaining() >= WalRecord.HEADER_BYTES) {
                    beginRecord(record, frame);
                }
                if (copiedBytes < record.body().length()) {
                    return continuedBytes;
                }
                copiedBytes = -1;
                copiedWriteId++;
                if (record.type() == WalRecord.Type.RELEASE) {
                    oldestSequence = Math.max(oldestSequence, record.index());
                }
            }
            groups.remove();
            recordIndex = 0;
        }
        return continuedBytes;
    }

    private void beginRecord(WalRecord record, ByteBuffer frame) {
        record.encodeHeader(frame);
        copiedBytes = 0;
        copyData(record, frame);
    }

    private int copyData(WalRecord record, ByteBuffer frame) {
        int length = Math.min(frame.remaining(), record.body().length() - copiedBytes);
        frame.put(record.body().array(), record.body().offset() + copiedBytes, length);
        copiedBytes += length;
        return length;
    }
}
