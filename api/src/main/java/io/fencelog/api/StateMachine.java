package io.fencelog.api;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;

/**
 * The deterministic state of one shard. Every replica has its own instance, created through a public no-argument
 * constructor and called by one thread at a time. No method may block, read a clock or depend on hash order.
 */
public interface StateMachine {
    /** Tells a new instance which shard it holds. Called once, before any other method. */
    default void initialize(int shard, int shardCount) {}

    /**
     * Checks a record with a new idempotency key, before the leader appends it. Such a key is unique only together with the
     * record's key, so a machine whose payloads imply that key should refuse any other. The record has no offset yet. It must
     * not change state.
     *
     * @throws IllegalArgumentException to refuse the record, which leaves its idempotency key unsettled
     */
    default void checkKeyedRecord(RecordView record) {}

    /**
     * Checks an administrator's replay of a lost record, after {@link #checkKeyedRecord}. Its result is final, so a machine should
     * refuse a replay that skipped messages would make fail.
     *
     * @throws IllegalArgumentException to refuse the replay, which leaves its idempotency key unsettled
     */
    default void checkReplay(RecordView record) {}

    /**
     * Checks the record key of an append, a Resolve or a lookup whose idempotency key has no verdict. A machine should refuse
     * another spelling of a valid key, under which a Resolve would answer never for a committed request. It must not change state.
     *
     * @throws IllegalArgumentException to refuse the call, which leaves its idempotency key unsettled
     */
    default void checkRecordKey(byte[] recordKey) {}

    /**
     * Returns an idempotency key that the leader resolves, under the key of {@code record}, before it appends that record. So a request
     * with that key is applied before the record, or never. It must not change state.
     *
     * @throws IllegalArgumentException to refuse the whole append, which settles nothing
     */
    default Optional<String> findPrerequisiteKey(RecordView record) {
        return Optional.empty();
    }

    /** Returns the {@code createdAtMillis} of the request that {@link #findPrerequisiteKey} has named, or 0 if {@code record} has none. */
    default long getPrerequisiteCreatedAtMillis(RecordView record) {
        return 0;
    }

    /**
     * Returns a logged time before which the retention of the idempotency key of {@code record} must not begin, because state may be
     * stored under that key until then; or 0. It must neither read nor change state.
     */
    default long getKeyDeadlineMillis(RecordView record) {
        return 0;
    }

    /** Returns the earliest logged time at which {@link #onDeadline} has work, or {@link Long#MAX_VALUE}. It is called for every entry. */
    default long getNextDeadlineMillis() {
        return Long.MAX_VALUE;
    }

    /**
     * Reports that the logged time has reached {@link #getNextDeadlineMillis}: before the first client's record of an entry, and in an
     * entry of its own on an idle shard. A shard that is closed after a loss of history reports nothing. The method may change state, but
     * send no message. It should bound its work, and is called again while the next deadline has passed.
     */
    default void onDeadline(long timestampMillis) {}

    /**
     * Applies an administrator's change, which has a payload but no key, offset or request ID. It may send messages. A caller
     * that gets no answer sends it again, so it must be idempotent.
     *
     * @throws IllegalArgumentException to refuse the change, before any state has changed
     */
    default byte[] applyChange(RecordView change) {
        throw new IllegalArgumentException("this state machine accepts no administrative change");
    }

    /**
     * Applies one committed record. An exception halts this shard, so invalid input must produce a result instead.
     *
     * @param record valid during this call only
     * @return at most {@link Limits#MAX_RESULT_BYTES}; the array is copied at once, so it may be reused
     */
    byte[] apply(RecordView record);

    /**
     * Announces a record that is likely to be applied soon, so that the cache misses of several records can overlap. It must
     * not change state. The record may turn out to be a duplicate, so its offset is an estimate.
     */
    default void prefetch(RecordView record) {}

    /**
     * Answers a linearizable read without changing state. It must be deterministic: several voters run it, and the caller gets a
     * majority's answer.
     *
     * @throws IllegalArgumentException if {@code query} is invalid; the message is returned to the caller
     */
    byte[] query(byte[] query);

    /** Returns a frozen view of the current state, which another thread writes while {@link #apply} continues. */
    Snapshot snapshot();

    /** Loads what {@link Snapshot#writeTo} wrote into this new instance. */
    void restore(InputStream input) throws IOException;

    /** Returns an incrementally maintained hash of the state. Replicas compare it along with a hash of all results. */
    default long getStateHash() {
        return 0;
    }

    /**
     * Returns an incrementally maintained estimate of the heap that the state occupies. Nodes refuse appends before these
     * estimates exhaust their heap, so a precise one lets the state grow furthest.
     *
     * @return a negative number, by default, to let the node estimate the size from snapshots
     */
    default long getHeapBytes() {
        return -1;
    }

    /**
     * Returns whether to refuse {@code record} once the heap has no room for more state. A leader calls it before it
     * appends the record, which therefore has no offset yet. It must not change state.
     */
    default boolean growsState(RecordView record) {
        return true;
    }

    /**
     * Returns the messages that applying {@code record} may send, without changing state. A message cannot be refused, so
     * while a shard is at its state limit, a leader refuses each record for whose messages {@link #growsState} holds there.
     */
    default List<ShardMessage> predictMessages(RecordView record) {
        return List.of();
    }

    /**
     * Returns the messages that {@code record} sent when {@link #apply} returned {@code result}, without reading or changing
     * state. If a destination loses history, the source sends these again from its retained records, and skips the others.
     * The record has the offset, timestamp and machine version with which it was applied.
     */
    default List<ShardMessage> recoverMessages(RecordView record, byte[] result) {
        return List.of();
    }

    /**
     * Returns the request that sent {@code message}, which another shard has applied, without reading or changing state. If this
     * shard has lost that request with its history, it refuses the request's idempotency key from then on.
     *
     * @see RecordView#encodeRequestId
     */
    default Optional<RequestId> findCause(LogRecord message) {
        return Optional.empty();
    }

    /** Reports that these messages will never arrive. Every replica calls it at the same entry, so it may change state. */
    default void onMessagesSkipped(int sourceShard, long firstPairNumber, long lastPairNumber) {}

    /** Like {@link #onMessagesSkipped}, but any of these messages may have been applied, under its own number or another. */
    default void onMessagesDisputed(int sourceShard, long firstPairNumber, long lastPairNumber) {
        onMessagesSkipped(sourceShard, firstPairNumber, lastPairNumber);
    }

    /** Returns the highest {@link RecordView#getMachineVersion()} that this code implements. */
    default int getSupportedVersion() {
        return 1;
    }

    /** An immutable view of a state machine. */
    @FunctionalInterface
    interface Snapshot {
        /** Called at most once. */
        void writeTo(OutputStream output) throws IOException;

        /** Returns a snapshot that writes {@code parts} in order. */
        static Snapshot concat(Snapshot... parts) {
            List<Snapshot> frozenParts = List.of(parts);
            return output -> {
                for (Snapshot part : frozenParts) {
                    part.writeTo(output);
                }
            };
        }

        /** Returns a snapshot of {@code values}, which {@link java.io.DataInput#readLong} reads back. */
        static Snapshot ofLongs(long... values) {
            byte[] bytes = new byte[values.length * Long.BYTES];
            ByteBuffer.wrap(bytes).asLongBuffer().put(values);
            return output -> output.write(bytes);
        }
    }
}
