package io.fencelog.protocol;

import io.fencelog.api.Limits;
import io.fencelog.api.MessageStream;
import io.fencelog.api.RequestId;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A {@link RecordBatch} of one record with the request ID of a {@link KeyId}. Further fields follow the record, where readers
 * of earlier releases ignore them.
 *
 * <pre>
 * int8 length, idempotencyKey (ASCII)
 * optional time: int8 tag (2), int64 createdAtMillis
 * optional sender: int8 tag (1), int64 epoch, int8 clientIdLength, clientId (ASCII)          (little-endian)
 * </pre>
 *
 * The sender is the session of the client that sent this attempt. It is no part of the request's identity: it only keeps the
 * attempt from committing once that session has ended on the shard.
 */
public final class KeyedBatch {
    /** The result of {@link #findSenderIndex} for a batch without a sender. */
    public static final int NO_SENDER = -1;

    private static final byte SENDER_TAG = 1;
    private static final byte TIME_TAG = 2;
    private static final int TIME_BYTES = 1 + Long.BYTES;
    private static final int SENDER_EPOCH_FIELD = 1;
    private static final int SENDER_LENGTH_FIELD = 9;
    private static final int SENDER_HEADER_BYTES = 10;

    private KeyedBatch() {}

    /** {@code id} is that of {@code key} and {@code idempotencyKey}. Throws if the payload is too long. */
    public static Command.Append createAppend(KeyId id, byte[] key, byte[] payload, String idempotencyKey) {
        return createAppend(id, key, payload, idempotencyKey, KeyTimes.NO_TIME);
    }

    /** Also throws unless {@code createdAtMillis} passes {@link Limits#checkKeyTime}. */
    public static Command.Append createAppend(
            KeyId id, byte[] key, byte[] payload, String idempotencyKey, long createdAtMillis) {
        Limits.checkRecord(key.length, payload.length);
        boolean hasTime = Limits.checkKeyTime("createdAtMillis", createdAtMillis) != KeyTimes.NO_TIME;
        SessionId session = id.getSession();
        byte[] clientId = session.clientId().getBytes(StandardCharsets.US_ASCII);
        byte[] batch = new byte
                [RecordBatch.HEADER_BYTES
                        + clientId.length
                        + RecordBatch.RECORD_HEADER_BYTES
                        + key.length
                        + payload.length
                        + 1
                        + idempotencyKey.length()
                        + (hasTime ? TIME_BYTES : 0)];
        ByteBuffer output = LittleEndian.wrap(batch);
        RecordBatch.putHeader(output, clientId, session.epoch(), id.getSequence(), 1);
        output.putShort((short) key.length).putInt(payload.length).put(key).put(payload);
        output.put((byte) idempotencyKey.length()).put(idempotencyKey.getBytes(StandardCharsets.US_ASCII));
        if (hasTime) {
            output.put(TIME_TAG).putLong(createdAtMillis);
        }
        return new Command.Append(batch);
    }

    /** Returns the time of the current record of {@code batch}, which ends at {@code endIndex}, or {@link KeyTimes#NO_TIME}. */
    public static long getCreatedAtMillis(RecordBatch batch, int endIndex) {
        if (!KeyId.isKeyEpoch(batch.getEpoch())) {
            return KeyTimes.NO_TIME;
        }
        int keyEndIndex = getKeyEndIndex(batch);
        return hasTime(batch.getArray(), keyEndIndex, endIndex)
                ? LittleEndian.getLong(batch.getArray(), keyEndIndex + 1)
                : KeyTimes.NO_TIME;
    }

    /** Returns a copy of {@code append}, which has no sender yet, with {@code sender}. */
    public static Command.Append addSender(Command.Append append, SessionId sender) {
        byte[] clientId = sender.clientId().getBytes(StandardCharsets.US_ASCII);
        int senderIndex = append.batch().length;
        byte[] batch = Arrays.copyOf(append.batch(), senderIndex + SENDER_HEADER_BYTES + clientId.length);
        batch[senderIndex] = SENDER_TAG;
        LittleEndian.putLong(batch, senderIndex + SENDER_EPOCH_FIELD, sender.epoch());
        batch[senderIndex + SENDER_LENGTH_FIELD] = (byte) clientId.length;
        System.arraycopy(clientId, 0, batch, getSenderClientIdIndex(senderIndex), clientId.length);
        return new Command.Append(batch);
    }

    /** Returns the sender of a valid keyed {@code append}, or null if it has none. */
    public static @Nullable SessionId findSender(Command.Append append) {
        RecordBatch batch = new RecordBatch().wrap(append.batch(), 0);
        batch.next();
        int senderIndex = findSenderIndex(batch, append.batch().length);
        return senderIndex == NO_SENDER ? null : decodeSender(append.batch(), senderIndex);
    }

    /** Returns where the sender of the current record starts in the array of {@code batch}, which ends at {@code endIndex}. */
    public static int findSenderIndex(RecordBatch batch, int endIndex) {
        int keyEndIndex = getKeyEndIndex(batch);
        int senderIndex = keyEndIndex + (hasTime(batch.getArray(), keyEndIndex, endIndex) ? TIME_BYTES : 0);
        return senderIndex < endIndex ? senderIndex : NO_SENDER;
    }

    public static SessionId decodeSender(byte[] array, int senderIndex) {
        return new SessionId(
                new String(
                        array,
                        getSenderClientIdIndex(senderIndex),
                        getSenderClientIdLength(array, senderIndex),
                        StandardCharsets.ISO_8859_1),
                getSenderEpoch(array, senderIndex));
    }

    public static long getSenderEpoch(byte[] array, int senderIndex) {
        return LittleEndian.getLong(array, senderIndex + SENDER_EPOCH_FIELD);
    }

    public static int getSenderClientIdIndex(int senderIndex) {
        return senderIndex + SENDER_HEADER_BYTES;
    }

    public static int getSenderClientIdLength(byte[] array, int senderIndex) {
        return Byte.toUnsignedInt(array[senderIndex + SENDER_LENGTH_FIELD]);
    }

    /** Accepts a malformed {@code batch} too. */
    public static boolean isKeyed(byte[] batch) {
        return batch.length >= Long.BYTES && KeyId.isKeyEpoch(LittleEndian.getLong(batch, 0));
    }

    /** Returns the idempotency key of the current record of {@code batch}, or null if it has none. */
    public static @Nullable String findIdempotencyKey(RecordBatch batch) {
        return KeyId.isKeyEpoch(batch.getEpoch()) ? decodeIdempotencyKey(batch) : null;
    }

    /** Copies the idempotency key that follows the payload ending at {@code payloadEndIndex}, and returns its length. */
    public static int copyIdempotencyKey(byte[] array, int payloadEndIndex, byte[] output, int startIndex) {
        int length = Byte.toUnsignedInt(array[payloadEndIndex]);
        System.arraycopy(array, payloadEndIndex + 1, output, startIndex, length);
        return length;
    }

    /** Returns both keys of the current record of {@code batch}. */
    public static IdempotencyKey decodeKey(RecordBatch batch) {
        return new IdempotencyKey(
                Arrays.copyOfRange(batch.getArray(), batch.getKeyIndex(), batch.getPayloadIndex()),
                decodeIdempotencyKey(batch));
    }

    /** Returns a valid {@code append} as the log stores it, with a UUID or ULID in lower case, unless it is a {@link LookalikeKey}. */
    public static Command.Append normalizeCase(Command.Append append) {
        RecordBatch batch = new RecordBatch().wrap(append.batch(), 0);
        batch.next();
        if (hasPlainKey(batch)) {
            return append;
        }
        String text = decodeIdempotencyKey(batch);
        String normalized = IdempotencyKey.normalizeCase(text);
        if (normalized.equals(text) || LookalikeKey.parseKey(text) != null) {
            return append;
        }
        return new Command.Append(ByteBuffer.wrap(append.batch().clone())
                .put(getKeyEndIndex(batch) - text.length(), normalized.getBytes(StandardCharsets.US_ASCII))
                .array());
    }

    /** Throws {@link IllegalArgumentException} unless the key yields the header's request ID, and only valid fields follow it. */
    static void checkIdentity(RecordBatch batch) {
        byte[] array = batch.getArray();
        int lengthIndex = batch.getPayloadIndex() + batch.getPayloadLength();
        Limits.checkRange("recordCount with an idempotency key", batch.getRecordCount(), 1, 1);
        Limits.checkRange("batch length", array.length, lengthIndex + 1L, RecordBatch.MAX_BYTES);
        int endIndex = getKeyEndIndex(batch);
        if (hasTime(array, endIndex, array.length)) {
            Limits.checkKeyTime("createdAtMillis", getCreatedAtMillis(batch, array.length));
            endIndex += TIME_BYTES;
        }
        if (endIndex < array.length) {
            endIndex = checkSender(array, endIndex);
        }
        Limits.checkRange("batch length", array.length, endIndex, endIndex);
        KeyId id = hasPlainKey(batch)
                ? KeyId.ofSpelling(
                        array,
                        batch.getKeyIndex(),
                        batch.getKeyLength(),
                        array,
                        lengthIndex + 1,
                        getIdempotencyKeyLength(batch))
                : decodeKey(batch).getId();
        if (!id.isInHeader(batch)) {
            throw new IllegalArgumentException("epoch=" + batch.getEpoch() + " and sequence=" + batch.getFirstSequence()
                    + " are not those of the record's idempotency key");
        }
    }

    /** Returns the index after the sender. */
    private static int checkSender(byte[] array, int senderIndex) {
        Limits.checkRange("tag after the idempotency key", array[senderIndex], SENDER_TAG, SENDER_TAG);
        int clientIdIndex = getSenderClientIdIndex(senderIndex);
        Limits.checkRange("batch length", array.length, clientIdIndex, RecordBatch.MAX_BYTES);
        int endIndex = clientIdIndex + getSenderClientIdLength(array, senderIndex);
        Limits.checkRange("batch length", array.length, endIndex, RecordBatch.MAX_BYTES);
        Limits.checkName("clientId of the sender", array, clientIdIndex, endIndex - clientIdIndex);
        long epoch = getSenderEpoch(array, senderIndex);
        Limits.checkRange("epoch of the sender", epoch, 1, RequestId.MAX_NUMBER);
        if (KeyId.isKeyEpoch(epoch) || MessageStream.isStreamEpoch(epoch)) {
            throw new IllegalArgumentException("epoch=" + epoch + " of the sender belongs to no client");
        }
        return endIndex;
    }

    /** Returns the length of the idempotency key of the current record. */
    static int getIdempotencyKeyLength(RecordBatch batch) {
        return Byte.toUnsignedInt(batch.getArray()[batch.getPayloadIndex() + batch.getPayloadLength()]);
    }

    private static boolean hasTime(byte[] array, int keyEndIndex, int endIndex) {
        return keyEndIndex + TIME_BYTES <= endIndex && array[keyEndIndex] == TIME_TAG;
    }

    private static int getKeyEndIndex(RecordBatch batch) {
        return batch.getPayloadIndex() + batch.getPayloadLength() + 1 + getIdempotencyKeyLength(batch);
    }

    /** Returns whether the idempotency key is valid and has no upper-case letter, so that it needs no decoding. */
    private static boolean hasPlainKey(RecordBatch batch) {
        byte[] array = batch.getArray();
        int endIndex = getKeyEndIndex(batch);
        for (int index = endIndex - getIdempotencyKeyLength(batch); index < endIndex; index++) {
            if (!Limits.isKeyCharacter(array[index]) || (array[index] >= 'A' && array[index] <= 'Z')) {
                return false;
            }
        }
        return getIdempotencyKeyLength(batch) > 0;
    }

    private static String decodeIdempotencyKey(RecordBatch batch) {
        int lengthIndex = batch.getPayloadIndex() + batch.getPayloadLength();
        byte[] array = batch.getArray();
        return new String(array, lengthIndex + 1, Byte.toUnsignedInt(array[lengthIndex]), StandardCharsets.ISO_8859_1);
    }
}
