package io.fencelog.replica.messages;

import io.fencelog.protocol.LittleEndian;
import io.fencelog.protocol.RecordBatch;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * Consecutive messages of one shard pair, as rows of a {@link MessageRing}. Each row links to earlier ones, so that adding a
 * message accesses no other row, and the recent messages, which deliveries and receipts concern, are found first.
 *
 * <pre>
 * row:     header, int32 previousIndex, int32 groupIndex, int32 startBytes, int64 hash, int64 timestampMillis, record
 * encoded: int64 firstNumber, int32 count; per message: int64 hash, timestampMillis, end of its record; the records
 * </pre>
 *
 * A record has the layout of {@link RecordBatch}. {@code startBytes} is the size of the queue's earlier records, modulo 2^32.
 * {@code groupIndex} is the last earlier row whose number is a multiple of {@link #GROUP_SIZE}.
 */
public final class MessageQueue {
    /** What a message takes besides its record, in the encoded form and in the limits of the apply rules. */
    static final int ROW_BYTES = 3 * Long.BYTES;

    private static final int ENCODED_HEADER_BYTES = Long.BYTES + Integer.BYTES;

    private static final int PREVIOUS_FIELD = MessageRing.HEADER_BYTES;
    private static final int GROUP_FIELD = PREVIOUS_FIELD + Integer.BYTES;
    private static final int START_BYTES_FIELD = GROUP_FIELD + Integer.BYTES;
    private static final int HASH_FIELD = START_BYTES_FIELD + Integer.BYTES;
    private static final int TIMESTAMP_FIELD = HASH_FIELD + Long.BYTES;
    private static final int RECORD_FIELD = TIMESTAMP_FIELD + Long.BYTES;
    private static final int GROUP_SIZE = 16;

    private final MessageRing ring;
    private final int id;
    private long firstNumber;
    private long lastNumber;
    private long firstTimestampMillis;

    // The size of the records that were ever added and removed, modulo 2^32.
    private int addedBytes;
    private int removedBytes;

    private int lastIndex;
    private int groupIndex;

    // The last result of findRow, since callers read several fields of a row. The number is 0 if there is none.
    private long foundNumber;
    private int foundIndex;

    /** Creates a queue with an array of its own. */
    public MessageQueue(long firstNumber) {
        this(new MessageRing(), firstNumber);
    }

    MessageQueue(MessageRing ring, long firstNumber) {
        this.ring = ring;
        this.firstNumber = firstNumber;
        lastNumber = firstNumber - 1;
        id = ring.addQueue(this);
    }

    /** Reverses {@link #encodeThrough}. */
    static MessageQueue decode(MessageRing ring, byte[] array, int startIndex) {
        ByteBuffer input = LittleEndian.wrap(array).position(startIndex);
        MessageQueue queue = new MessageQueue(ring, input.getLong());
        int count = input.getInt();
        ByteBuffer records =
                input.slice().position(Math.multiplyExact(count, ROW_BYTES)).slice();
        int recordBytes = count == 0 ? 0 : (int) input.getLong(input.position() + count * ROW_BYTES - Long.BYTES);
        ring.reserveBytes(count * RECORD_FIELD + records.limit(recordBytes).remaining());
        for (int remaining = count; remaining > 0; remaining--) {
            long hash = input.getLong();
            long timestampMillis = input.getLong();
            ByteBuffer record = records.limit(Math.toIntExact(input.getLong()));
            int index = queue.addRow(record.remaining());
            record.get(ring.getArray(), index + RECORD_FIELD, record.remaining());
            queue.setLastFields(hash, timestampMillis);
        }
        return queue;
    }

    /** Appends a message whose running hash is unknown. */
    public void add(byte[] key, int keyLength, byte[] payload, int payloadLength) {
        addRecord(key, keyLength, payload, payloadLength);
        setLastFields(RunningHash.UNKNOWN, 0);
    }

    /** Appends a message, and returns the running hash after it. */
    long addHashed(
            byte[] key,
            int keyLength,
            byte[] payload,
            int payloadLength,
            long previousHash,
            long timestampMillis,
            CRC32C checksum) {
        int recordBytes = addRecord(key, keyLength, payload, payloadLength);
        int recordIndex = lastIndex + RECORD_FIELD;
        long hash = RunningHash.extend(previousHash, ring.getArray(), recordIndex, recordIndex + recordBytes, checksum);
        setLastFields(hash, timestampMillis);
        return hash;
    }

    public long getFirstNumber() {
        return firstNumber;
    }

    public long getLastNumber() {
        return lastNumber;
    }

    public boolean contains(long number) {
        return number >= firstNumber && number <= lastNumber;
    }

    /** Returns the end of the longest batch from {@code fromNumber} within the limits. It has at least one message. */
    public long findBatchEnd(long fromNumber, long maxNumber, long maxBytes) {
        long number = Math.min(Math.min(maxNumber, lastNumber), fromNumber + RecordBatch.MAX_RECORDS - 1);
        if (number > fromNumber && addedBytes - removedBytes > maxBytes) {
            int startBytes = getStartBytes(findRow(fromNumber));
            while (number > fromNumber && getEndBytes(findRow(number)) - startBytes > maxBytes) {
                number--;
            }
        }
        return Math.max(fromNumber, number);
    }

    /** Returns the size of the records of at least one message. */
    public int getRecordBytes(long fromNumber, long throughNumber) {
        return getEndBytes(findRow(throughNumber)) - getStartBytes(findRow(fromNumber));
    }

    /** Copies the records of the {@code count} messages through {@code throughNumber}, so that they end at the position of {@code output}. */
    void copyRecords(long throughNumber, int count, ByteBuffer output) {
        int outputIndex = output.position();
        for (long number = throughNumber; number > throughNumber - count; number--) {
            int index = findRow(number);
            int recordBytes = getRecordBytes(index);
            outputIndex -= recordBytes;
            output.put(outputIndex, ring.getArray(), index + RECORD_FIELD, recordBytes);
        }
    }

    long getHash(long number) {
        return LittleEndian.getLong(ring.getArray(), findRow(number) + HASH_FIELD);
    }

    long getTimestampMillis(long number) {
        return number == firstNumber
                ? firstTimestampMillis
                : LittleEndian.getLong(ring.getArray(), findRow(number) + TIMESTAMP_FIELD);
    }

    /** Returns the size of the contents, which unlike the capacity is equal on all replicas. */
    public long getUsedBytes() {
        return (addedBytes - removedBytes) + (lastNumber - firstNumber + 1) * ROW_BYTES;
    }

    byte[] encodeThrough(long throughNumber) {
        int count = (int) (throughNumber - firstNumber + 1);
        int recordBytes = count == 0 ? 0 : getEndBytes(findRow(throughNumber)) - removedBytes;
        byte[] bytes = new byte[ENCODED_HEADER_BYTES + count * ROW_BYTES + recordBytes];
        ByteBuffer output = LittleEndian.wrap(bytes).putLong(firstNumber).putInt(count);
        for (long number = throughNumber; number >= firstNumber; number--) {
            output.position(ENCODED_HEADER_BYTES + (int) (number - firstNumber) * ROW_BYTES)
                    .putLong(getHash(number))
                    .putLong(getTimestampMillis(number))
                    .putLong(getEndBytes(findRow(number)) - removedBytes);
        }
        copyRecords(throughNumber, count, output.position(bytes.length));
        return bytes;
    }

    void removeThrough(long number) {
        int endBytes = getEndBytes(findRow(number));
        ring.onRowsFreed(endBytes - removedBytes + (int) (number - firstNumber + 1) * RECORD_FIELD);
        firstTimestampMillis = number == lastNumber ? 0 : getTimestampMillis(number + 1);
        removedBytes = endBytes;
        firstNumber = number + 1;
    }

    /** Makes the row at {@code index} of {@code array} follow the row of the last call. */
    void linkRow(byte[] array, int index, int numberLowHalf) {
        LittleEndian.putInt(array, index + PREVIOUS_FIELD, lastIndex);
        LittleEndian.putInt(array, index + GROUP_FIELD, groupIndex);
        lastIndex = index;
        groupIndex = numberLowHalf % GROUP_SIZE == 0 ? index : groupIndex;
        foundNumber = 0;
    }

    /** Returns the size of the record. */
    private int addRecord(byte[] key, int keyLength, byte[] payload, int payloadLength) {
        int recordBytes = RecordBatch.RECORD_HEADER_BYTES + keyLength + payloadLength;
        int recordIndex = addRow(recordBytes) + RECORD_FIELD;
        int keyIndex = recordIndex + RecordBatch.RECORD_HEADER_BYTES;
        byte[] array = ring.getArray();
        LittleEndian.putShort(array, recordIndex, (short) keyLength);
        LittleEndian.putInt(array, recordIndex + Short.BYTES, payloadLength);
        System.arraycopy(key, 0, array, keyIndex, keyLength);
        System.arraycopy(payload, 0, array, keyIndex + keyLength, payloadLength);
        return recordBytes;
    }

    private int addRow(int recordBytes) {
        int index = ring.addRow(id, lastNumber + 1, RECORD_FIELD + recordBytes);
        lastNumber++;
        linkRow(ring.getArray(), index, (int) lastNumber);
        LittleEndian.putInt(ring.getArray(), index + START_BYTES_FIELD, addedBytes);
        addedBytes += recordBytes;
        return index;
    }

    private void setLastFields(long hash, long timestampMillis) {
        LittleEndian.putLong(ring.getArray(), lastIndex + HASH_FIELD, hash);
        LittleEndian.putLong(ring.getArray(), lastIndex + TIMESTAMP_FIELD, timestampMillis);
        firstTimestampMillis = lastNumber == firstNumber ? timestampMillis : firstTimestampMillis;
    }

    /** Returns the index of the row of {@code number}, which this queue must contain. */
    private int findRow(long number) {
        if (number > foundNumber) {
            foundNumber = lastNumber;
            foundIndex = lastIndex;
        }
        while (foundNumber > number) {
            long groupNumber = (foundNumber - 1) & -GROUP_SIZE;
            boolean skipsGroup = groupNumber >= number;
            foundIndex = LittleEndian.getInt(ring.getArray(), foundIndex + (skipsGroup ? GROUP_FIELD : PREVIOUS_FIELD));
            foundNumber = skipsGroup ? groupNumber : foundNumber - 1;
        }
        return foundIndex;
    }

    private int getStartBytes(int index) {
        return LittleEndian.getInt(ring.getArray(), index + START_BYTES_FIELD);
    }

    private int getEndBytes(int index) {
        return getStartBytes(index) + getRecordBytes(index);
    }

    private int getRecordBytes(int index) {
        return ring.getRowBytes(index) - RECORD_FIELD;
    }
}
