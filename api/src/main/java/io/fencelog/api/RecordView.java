package io.fencelog.api;

import java.util.Arrays;

/** A committed record inside a shared array, which must not be modified or retained. */
public interface RecordView {
    /** Returns the offset of this record in its shard. */
    long getOffset();

    /** Returns the leader's logged wall-clock time, which never decreases within a shard. */
    long getTimestampMillis();

    /** Returns the shard's replicated state machine version. It rises once every replica supports the new one. */
    int getMachineVersion();

    /** Returns the array that contains the key and the payload. */
    byte[] getArray();

    int getKeyIndex();

    int getKeyLength();

    int getPayloadIndex();

    int getPayloadLength();

    default byte[] copyKey() {
        return Arrays.copyOfRange(getArray(), getKeyIndex(), getKeyIndex() + getKeyLength());
    }

    default byte[] copyPayload() {
        return Arrays.copyOfRange(getArray(), getPayloadIndex(), getPayloadIndex() + getPayloadLength());
    }

    /**
     * Writes this record's request ID for {@link RequestId#decode}, without allocation, so that a message can name its cause.
     *
     * @return the length, at most {@link RequestId#MAX_ENCODED_BYTES}; 0 for an administrator's change, and while the shard
     *     has the format of a release before 1e01aa45
     */
    default int encodeRequestId(byte[] output, int startIndex) {
        return 0;
    }

    /**
     * As {@link #encodeRequestId(byte[], int)}, for the request with this record's key and {@code idempotencyKey}.
     *
     * @throws IllegalArgumentException unless {@code idempotencyKey} passes {@link Limits#checkIdempotencyKey}
     */
    default int encodeRequestId(String idempotencyKey, byte[] output, int startIndex) {
        return 0;
    }

    /**
     * Writes the characters of this record's idempotency key, without allocation.
     *
     * @return the length, at most {@link Limits#MAX_IDEMPOTENCY_KEY_LENGTH}; 0 if the record has no such key
     */
    default int encodeIdempotencyKey(byte[] output, int startIndex) {
        return 0;
    }

    /**
     * Stores a {@link RecordLink} beside this record's result. Replicas compare links as they compare results. It has an effect only in
     * {@link StateMachine#apply}.
     *
     * @throws IllegalArgumentException if a field is out of range, or the record has too many links
     */
    default void addLink(long chainId, long previousOffset, long value) {}

    /** Returns the shard that sent this record as a message, or -1 if a client appended it. No client can forge this. */
    default int getSourceShard() {
        return -1;
    }

    /**
     * Returns what {@link #sendMessage} returned for this message, or 0 if a client appended the record. Numbers rise by one
     * per shard pair, except after {@link StateMachine#onMessagesSkipped}, and after the source lost history: it then
     * continues from its last surviving number.
     */
    default long getPairNumber() {
        return 0;
    }

    /** Returns whether another shard, or this one, sent this record with {@link #sendMessage}. */
    default boolean isMessage() {
        return getSourceShard() >= 0;
    }

    /** Returns false while the shard has the format of a release before 0.4.0, and true from then on. */
    default boolean canSendMessages() {
        return false;
    }

    /**
     * Sends a message, which {@code destinationShard} applies as a record exactly once, after all earlier messages from this
     * shard. The arrays are copied at once, so they may be reused.
     *
     * @return the pair number: 1 for this shard's first message to {@code destinationShard}, and so on
     * @throws IllegalStateException outside {@link StateMachine#apply}, or unless {@link #canSendMessages}
     * @throws IllegalArgumentException if the shard does not exist, the message exceeds {@link Limits#checkRecord}, or this
     *     record would exceed {@link Limits#MAX_SENT_BYTES_PER_RECORD}; the message is then not sent
     */
    default long sendMessage(int destinationShard, byte[] key, byte[] payload) {
        return sendMessage(destinationShard, key, key.length, payload, payload.length);
    }

    /** Sends the first {@code keyLength} and {@code payloadLength} bytes of the arrays as a message. */
    default long sendMessage(int destinationShard, byte[] key, int keyLength, byte[] payload, int payloadLength) {
        throw new IllegalStateException("cannot send to shard=" + destinationShard + ": canSendMessages() is false");
    }
}
