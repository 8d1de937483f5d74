package io.fencelog.api;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * An applied record.
 *
 * @param timestampMillis the leader's logged wall-clock time
 * @param result what the state machine returned for this record
 * @param idempotencyKey null unless the record was appended with one
 * @param createdAtMillis the time that the caller sent with that key, or 0
 */
public record LogRecord(
        long offset,
        RequestId requestId,
        long timestampMillis,
        byte[] key,
        byte[] payload,
        byte[] result,
        @Nullable String idempotencyKey,
        long createdAtMillis) {
    /** Creates a record without {@code createdAtMillis}. */
    public LogRecord(
            long offset,
            RequestId requestId,
            long timestampMillis,
            byte[] key,
            byte[] payload,
            byte[] result,
            @Nullable String idempotencyKey) {
        this(offset, requestId, timestampMillis, key, payload, result, idempotencyKey, 0);
    }

    /** Creates a record without an idempotency key. */
    public LogRecord(
            long offset, RequestId requestId, long timestampMillis, byte[] key, byte[] payload, byte[] result) {
        this(offset, requestId, timestampMillis, key, payload, result, null);
    }

    /** Returns a copy with {@code newPayload}. */
    public LogRecord withPayload(byte[] newPayload) {
        return new LogRecord(
                offset, requestId, timestampMillis, key, newPayload, result, idempotencyKey, createdAtMillis);
    }

    /** Returns the key as text, or nothing if it is not valid UTF-8. */
    public Optional<String> decodeKey() {
        try {
            return Optional.of(StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(ByteBuffer.wrap(key))
                    .toString());
        } catch (CharacterCodingException e) {
            return Optional.empty();
        }
    }
}
