package io.fencelog.protocol;

import io.fencelog.api.Limits;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A {@link RecordBatch} of one record with the request ID of a {@link KeyId}. An int8 length and the idempotency key follow
 * the record, where readers of earlier releases ignore them.
 */
public final class KeyedBatch {
    private KeyedBatch() {}

    /** {@code id} is that of {@code key} and {@code idempotencyKey}. Throws if the payload is too long. */
    public static Command.Append createAppend(KeyId id, byte[] key, byte[] payload, String idempotencyKey) {
        Limits.checkRecord(key.length, payload.length);
        SessionId session = id.getSession();
        byte[] clientId = session.clientId().getBytes(StandardCharsets.US_ASCII);
        byte[] batch = new byte
                [RecordBatch.HEADER_BYTES
                        + clientId.length
                        + RecordBatch.RECORD_HEADER_BYTES
                        + key.length
                        + payload.length
                        + 1
                        + idempotencyKey.length()];
        ByteBuffer output = LittleEndian.wrap(batch);
        RecordBatch.putHeader(output, clientId, session.epoch(), id.getSequence(), 1);
        output.putShort((short) key.length).putInt(payload.length).put(key).put(payload);
        output.put((byte) idempotencyKey.length()).put(idempotencyKey.getBytes(StandardCharsets.US_ASCII));
        return new Command.Append(batch);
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
        String text = decodeIdempotencyKey(batch);
        String normalized = IdempotencyKey.normalizeCase(text);
        if (normalized.equals(text) || LookalikeKey.parseKey(text) != null) {
            return append;
        }
        return new Command.Append(ByteBuffer.wrap(append.batch().clone())
                .put(append.batch().length - text.length(), normalized.getBytes(StandardCharsets.US_ASCII))
                .array());
    }

    /** Throws {@link IllegalArgumentException} unless the array ends with a valid key that yields the header's request ID. */
    static void checkIdentity(RecordBatch batch) {
        byte[] array = batch.getArray();
        int lengthIndex = batch.getPayloadIndex() + batch.getPayloadLength();
        Limits.checkRange("recordCount with an idempotency key", batch.getRecordCount(), 1, 1);
        Limits.checkRange("batch length", array.length, lengthIndex + 1L, RecordBatch.MAX_BYTES);
        int endIndex = lengthIndex + 1 + Byte.toUnsignedInt(array[lengthIndex]);
        Limits.checkRange("batch length", array.length, endIndex, endIndex);
        KeyId id = decodeKey(batch).getId();
        if (!batch.hasSession(id.getSession()) || batch.getFirstSequence() != id.getSequence()) {
            throw new IllegalArgumentException("epoch=" + batch.getEpoch() + " and sequence=" + batch.getFirstSequence()
                    + " are not those of the record's idempotency key");
        }
    }

    private static String decodeIdempotencyKey(RecordBatch batch) {
        int lengthIndex = batch.getPayloadIndex() + batch.getPayloadLength();
        byte[] array = batch.getArray();
        return new String(array, lengthIndex + 1, Byte.toUnsignedInt(array[lengthIndex]), StandardCharsets.ISO_8859_1);
    }
}
