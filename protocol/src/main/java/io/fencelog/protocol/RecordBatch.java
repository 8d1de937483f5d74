package io.fencelog.protocol;

import io.fencelog.api.Limits;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * A reusable cursor over consecutive records of one session. A batch stays in this layout from the client to the disk.
 *
 * <pre>
 * int64 epoch, int64 firstSequence, int16 recordCount, int8 clientIdLength, clientId (ASCII)
 * per record: int16 keyLength, int32 payloadLength, key, payload          (little-endian)
 * </pre>
 */
public final class RecordBatch {
    /** The most records in one batch, and the most sequences in one Resolve. */
    public static final int MAX_RECORDS = 4096;

    /** Where clients cut batches and leaders cut entries. An entry is applied without interruption, also by a node that has just started. */
    public static final int CUT_RECORD_COUNT = 512;

    public static final int MAX_BYTES = Limits.MAX_PAYLOAD_BYTES + 4096;
    public static final int RECORD_HEADER_BYTES = 6;

    /** The bytes before the client ID. */
    public static final int HEADER_BYTES = 19;

    private static final int SEQUENCE_FIELD = 8;
    private static final int COUNT_FIELD = 16;
    private static final int CLIENT_ID_LENGTH_FIELD = 18;

    private static final byte[] NO_BYTES = new byte[0];

    private byte[] array = NO_BYTES;
    private int startIndex;
    private int nextIndex;
    private int remainingCount;
    private long sequence;
    private int keyLength;
    private int payloadLength;

    /** The input of {@link #encode}. */
    public interface KeyedPayload {
        byte[] key();

        byte[] payload();
    }

    /** Encodes records that passed {@link Limits#checkRecord}. */
    public static byte[] encode(SessionId session, long firstSequence, List<? extends KeyedPayload> records) {
        byte[] clientId = session.clientId().getBytes(StandardCharsets.US_ASCII);
        int length = HEADER_BYTES + clientId.length;
        for (KeyedPayload record : records) {
            length += RECORD_HEADER_BYTES + record.key().length + record.payload().length;
        }
        byte[] batch = new byte[length];
        ByteBuffer output = LittleEndian.wrap(batch);
        putHeader(output, clientId, session.epoch(), firstSequence, records.size());
        for (KeyedPayload record : records) {
            output.putShort((short) record.key().length).putInt(record.payload().length);
            output.put(record.key()).put(record.payload());
        }
        return batch;
    }

    /** Writes everything that precedes the records to a little-endian buffer. */
    public static void putHeader(ByteBuffer output, byte[] clientId, long epoch, long firstSequence, int recordCount) {
        output.putLong(epoch).putLong(firstSequence).putShort((short) recordCount);
        output.put((byte) clientId.length).put(clientId);
    }

    /** Returns a cursor, or throws {@link IllegalArgumentException} unless {@code batch} has a whole header and client ID. */
    public static RecordBatch wrapCheckedHeader(byte[] batch) {
        Limits.checkRange("batch length", batch.length, HEADER_BYTES, MAX_BYTES);
        RecordBatch cursor = new RecordBatch().wrap(batch, 0);
        Limits.checkRange("clientId length", cursor.getClientIdLength(), 1, Limits.MAX_NAME_LENGTH);
        Limits.checkRange("batch length", batch.length, cursor.nextIndex, MAX_BYTES);
        return cursor;
    }

    /** Throws {@link IllegalArgumentException} unless {@code batch} has this layout and its records are within limits. */
    public static void checkLayout(byte[] batch) {
        RecordBatch cursor = wrapCheckedHeader(batch);
        Limits.checkRange("recordCount", cursor.getRecordCount(), 1, MAX_RECORDS);
        while (cursor.remainingCount > 0) {
            Limits.checkRange("batch length", batch.length, (long) cursor.nextIndex + RECORD_HEADER_BYTES, MAX_BYTES);
            cursor.next();
            Limits.checkRecord(cursor.keyLength, cursor.payloadLength);
        }
        if (KeyedBatch.isKeyed(batch)) {
            KeyedBatch.checkIdentity(cursor);
        } else {
            Limits.checkRange("batch length", batch.length, cursor.nextIndex, cursor.nextIndex);
        }
    }

    /** Positions this cursor before the first record of the batch at {@code startIndex}. */
    public RecordBatch wrap(byte[] array, int startIndex) {
        this.array = array;
        this.startIndex = startIndex;
        nextIndex = getClientIdIndex() + getClientIdLength();
        remainingCount = getRecordCount();
        sequence = getFirstSequence() - 1;
        return this;
    }

    /** Drops the reference to the array, which a long-lived cursor would keep from the collector. */
    public void releaseArray() {
        array = NO_BYTES;
        remainingCount = 0;
    }

    /** Advances to the next record; returns false after the last. */
    public boolean next() {
        if (remainingCount == 0) {
            return false;
        }
        remainingCount--;
        sequence++;
        keyLength = LittleEndian.getShort(array, nextIndex);
        payloadLength = LittleEndian.getInt(array, nextIndex + Short.BYTES);
        nextIndex += RECORD_HEADER_BYTES + keyLength + payloadLength;
        return true;
    }

    public SessionId decodeSession() {
        return new SessionId(
                new String(array, getClientIdIndex(), getClientIdLength(), StandardCharsets.ISO_8859_1), getEpoch());
    }

    /** Returns {@code decodeSession().equals(session)}, without allocation. */
    public boolean hasSession(SessionId session) {
        String clientId = session.clientId();
        boolean equal = getEpoch() == session.epoch() && getClientIdLength() == clientId.length();
        for (int index = 0; equal && index < clientId.length(); index++) {
            equal = Byte.toUnsignedInt(array[getClientIdIndex() + index]) == clientId.charAt(index);
        }
        return equal;
    }

    public byte[] getArray() {
        return array;
    }

    public long getEpoch() {
        return LittleEndian.getLong(array, startIndex);
    }

    public long getFirstSequence() {
        return LittleEndian.getLong(array, startIndex + SEQUENCE_FIELD);
    }

    /** Returns the record count in the header of a {@code batch} that may be malformed, or 0. */
    static int peekRecordCount(byte[] batch) {
        return batch.length < HEADER_BYTES ? 0 : LittleEndian.getShort(batch, COUNT_FIELD);
    }

    /** Like {@link #hasSession}, for a batch that may be malformed. */
    public static boolean matchesSession(byte[] batch, SessionId session) {
        return batch.length >= HEADER_BYTES + session.clientId().length()
                && new RecordBatch().wrap(batch, 0).hasSession(session);
    }

    public int getRecordCount() {
        return LittleEndian.getShort(array, startIndex + COUNT_FIELD);
    }

    public int getClientIdIndex() {
        return startIndex + HEADER_BYTES;
    }

    public int getClientIdLength() {
        return array[startIndex + CLIENT_ID_LENGTH_FIELD];
    }

    public long getSequence() {
        return sequence;
    }

    public int getKeyIndex() {
        return getPayloadIndex() - keyLength;
    }

    public int getKeyLength() {
        return keyLength;
    }

    public int getPayloadIndex() {
        return nextIndex - payloadLength;
    }

    public int getPayloadLength() {
        return payloadLength;
    }
}
