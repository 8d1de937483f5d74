package io.fencelog.replica.messages;

import io.fencelog.protocol.LittleEndian;
import io.fencelog.protocol.RecordBatch;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** Consecutive messages of one shard pair, in the record layout of {@link RecordBatch}, so a delivery is one copy. */
public final class MessageQueue {
    private static final int HASH = 0;
    private static final int TIMESTAMP = 1;
    private static final int END_INDEX = 2;
    private static final int COLUMN_COUNT = 3;
    static final int ROW_BYTES = COLUMN_COUNT * Long.BYTES;
    private static final byte[] NO_RECORDS = new byte[0];
    private static final long[] NO_ROWS = new long[0];

    private byte[] records = NO_RECORDS;
    private long[] rows = NO_ROWS;
    private long firstNumber;
    private int messageCount;

    // The range of the last message in records. Reading it from rows would be a cache miss for every message.
    private int lastStartIndex;
    private int lastEndIndex;

    public MessageQueue(long firstNumber) {
        this.firstNumber = firstNumber;
    }

    /** Reverses {@link #encodeThrough}. */
    static MessageQueue decode(byte[] array, int startIndex) {
        ByteBuffer input = LittleEndian.wrap(array).position(startIndex);
        MessageQueue queue = new MessageQueue(input.getLong());
        queue.messageCount = input.getInt();
        queue.rows = new long[queue.messageCount * COLUMN_COUNT];
        Arrays.setAll(queue.rows, unused -> input.getLong());
        queue.records = new byte[queue.getEndIndex(queue.getLastNumber())];
        input.get(queue.records);
        queue.lastEndIndex = queue.records.length;
        return queue;
    }

    /** Appends a message whose running hash is unknown. */
    public void add(byte[] key, int keyLength, byte[] payload, int payloadLength) {
        int startIndex = addRow(RecordBatch.RECORD_HEADER_BYTES + keyLength + payloadLength);
        int keyIndex = startIndex + RecordBatch.RECORD_HEADER_BYTES;
        LittleEndian.putShort(records, startIndex, (short) keyLength);
        LittleEndian.putInt(records, startIndex + Short.BYTES, payloadLength);
        System.arraycopy(key, 0, records, keyIndex, keyLength);
        System.arraycopy(payload, 0, records, keyIndex + keyLength, payloadLength);
    }

    /** Sets the time and the running hash of the last message, and returns that hash. */
    long sealLast(long previousHash, long timestampMillis, CRC32C checksum) {
        long number = getLastNumber();
        long hash = RunningHash.extend(previousHash, records, lastStartIndex, lastEndIndex, checksum);
        rows[getRow(number) + HASH] = hash;
        rows[getRow(number) + TIMESTAMP] = timestampMillis;
        return hash;
    }

    public long getFirstNumber() {
        return firstNumber;
    }

    public long getLastNumber() {
        return firstNumber + messageCount - 1;
    }

    public boolean contains(long number) {
        return number >= firstNumber && number <= getLastNumber();
    }

    /** Returns the end of the longest batch from {@code fromNumber} within the limits. It has at least one message. */
    public long findBatchEnd(long fromNumber, long maxNumber, long maxBytes) {
        long limitNumber = Math.min(Math.min(maxNumber, getLastNumber()), fromNumber + RecordBatch.MAX_RECORDS - 1);
        long number = fromNumber;
        while (number < limitNumber && getRecordBytes(fromNumber, number + 1) <= maxBytes) {
            number++;
        }
        return number;
    }

    public int getRecordBytes(long fromNumber, long throughNumber) {
        return getEndIndex(throughNumber) - getEndIndex(fromNumber - 1);
    }

    void copyRecords(long fromNumber, long throughNumber, ByteBuffer output) {
        output.put(records, getEndIndex(fromNumber - 1), getRecordBytes(fromNumber, throughNumber));
    }

    long getHash(long number) {
        return rows[getRow(number) + HASH];
    }

    long getTimestampMillis(long number) {
        return rows[getRow(number) + TIMESTAMP];
    }

    /** Returns the size of the contents, which unlike the capacity is equal on all replicas. */
    long getUsedBytes() {
        return getEndIndex(getLastNumber()) + (long) messageCount * ROW_BYTES;
    }

    byte[] encodeThrough(long number) {
        int count = (int) (number - firstNumber + 1);
        byte[] bytes = new byte[Long.BYTES + Integer.BYTES + count * ROW_BYTES + getEndIndex(number)];
        ByteBuffer output = LittleEndian.wrap(bytes);
        output.putLong(firstNumber).putInt(count).asLongBuffer().put(rows, 0, count * COLUMN_COUNT);
        copyRecords(firstNumber, number, output.position(output.position() + count * ROW_BYTES));
        return bytes;
    }

    /** Keeps the arrays only while a quarter of them stays in use, because the limits count {@link #getUsedBytes}. */
    void removeThrough(long number) {
        int removedBytes = getEndIndex(number);
        int keptBytes = getRecordBytes(number + 1, getLastNumber());
        int keptCount = (int) (getLastNumber() - number);
        boolean shrinking =
                keptCount == 0 || records.length / 4 > keptBytes || rows.length / 4 > keptCount * COLUMN_COUNT;
        byte[] keptRecords = shrinking ? new byte[keptBytes] : records;
        long[] keptRows = shrinking ? new long[keptCount * COLUMN_COUNT] : rows;
        System.arraycopy(records, removedBytes, keptRecords, 0, keptBytes);
        System.arraycopy(rows, getRow(number + 1), keptRows, 0, keptCount * COLUMN_COUNT);
        for (int index = 0; index < keptCount; index++) {
            keptRows[index * COLUMN_COUNT + END_INDEX] -= removedBytes;
        }
        records = keptCount == 0 ? NO_RECORDS : keptRecords;
        rows = keptCount == 0 ? NO_ROWS : keptRows;
        firstNumber = number + 1;
        messageCount = keptCount;
        lastEndIndex = keptBytes;
    }

    void trimCapacity() {
        records = Arrays.copyOf(records, lastEndIndex);
        rows = Arrays.copyOf(rows, messageCount * COLUMN_COUNT);
    }

    /** Returns the index in {@link #records} of the new message. */
    private int addRow(int recordBytes) {
        int startIndex = lastEndIndex;
        int endIndex = Math.addExact(startIndex, recordBytes);
        if (endIndex > records.length) {
            records = Arrays.copyOf(records, Math.max(endIndex, 2 * records.length));
        }
        if (messageCount * COLUMN_COUNT == rows.length) {
            rows = Arrays.copyOf(rows, Math.max(COLUMN_COUNT, 2 * rows.length));
        }
        rows[messageCount++ * COLUMN_COUNT + END_INDEX] = endIndex;
        lastStartIndex = startIndex;
        lastEndIndex = endIndex;
        return startIndex;
    }

    private int getRow(long number) {
        return (int) (number - firstNumber) * COLUMN_COUNT;
    }

    private int getEndIndex(long number) {
        return number < firstNumber ? 0 : (int) rows[getRow(number) + END_INDEX];
    }
}
