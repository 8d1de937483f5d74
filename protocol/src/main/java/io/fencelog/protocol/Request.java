package io.fencelog.protocol;

import io.fencelog.api.Limits;
import io.fencelog.api.MessageStream;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** What a {@link Message.Call} asks of a shard's leader. Any request may be answered with {@link Reply.Failure}. */
public sealed interface Request
        permits Command,
                KeyedAppends,
                BackupRequest,
                Request.SessionRead,
                Request.ReadRecords,
                Request.LookUpKey,
                Request.Replay,
                Request.Relay,
                Request.GetEpoch,
                Request.Describe,
                Request.GetMembership,
                Request.MessageRequest,
                Request.TransferLeader,
                Request.ForceRecovery {

    /** Returns how many records this request appends. Accepts an invalid request too. */
    default int countAppendedRecords() {
        if (this instanceof KeyedAppends keyed) {
            return keyed.getAppends().size();
        }
        return this instanceof Command.Append append ? RecordBatch.peekRecordCount(append.batch()) : 0;
    }

    /** Returns whether this appends or resolves with an idempotency key. */
    default boolean settlesKey() {
        return this instanceof Command.Append append
                ? KeyedBatch.isKeyed(append.batch())
                : this instanceof Command.Resolve resolve && resolve.session().isKeyed();
    }

    /** Returns the heap size of all fields of variable length. Accepts an invalid request too. */
    default int getPayloadBytes() {
        return this instanceof Command.Append append ? append.batch().length : FieldSizes.countBytes(this);
    }

    /**
     * Reads the entries that hold records from {@code fromOffset} on; answered with {@link Reply.Entries}. The read
     * waits up to {@code waitMillis} for a record, and is linearizable.
     *
     * @param generation from the page that ended at {@code fromOffset}
     */
    record Read(
            long fromOffset,
            int maxRecords,
            int maxBytes,
            int waitMillis,
            long generation,
            @Nullable SessionId session) implements SessionRead {
        public Read(long fromOffset, int maxRecords, int maxBytes, int waitMillis, long generation) {
            this(fromOffset, maxRecords, maxBytes, waitMillis, generation, null);
        }

        @Override
        public Read withSession(SessionId reader) {
            return new Read(fromOffset, maxRecords, maxBytes, waitMillis, generation, reader);
        }
    }

    /**
     * Reads the records at {@code offsets} with their links, and then follows the chain {@code chainId} from the last one until it has
     * {@code maxRecords}; answered with a {@link RecordSelection.Page}. The read is linearizable.
     *
     * @param offsets little-endian int64 values, ascending
     * @param maxPayloadBytes longer payloads are truncated
     */
    record ReadRecords(byte[] offsets, long chainId, int maxRecords, int maxPayloadBytes) implements Request {
        public static final int MAX_RECORDS = 1024;
        public static final int MAX_PAYLOAD_BYTES = 1024;

        public static ReadRecords of(Collection<Long> offsets, long chainId, int maxRecords, int maxPayloadBytes) {
            byte[] bytes = new byte[offsets.size() * Long.BYTES];
            offsets.forEach(LittleEndian.wrap(bytes)::putLong);
            return new ReadRecords(bytes, chainId, maxRecords, maxPayloadBytes);
        }

        /** Returns the highest offset that the answer can have, since links lead backward. The fields must be valid. */
        public long getMaxOffset() {
            return LittleEndian.getLong(offsets, offsets.length - Long.BYTES);
        }

        /** Throws {@link IllegalArgumentException} with the invalid field. */
        public void checkFields() {
            Limits.checkRange("offsets length", offsets.length, Long.BYTES, (long) MAX_RECORDS * Long.BYTES);
            Limits.checkRange("offsets length modulo 8", offsets.length % Long.BYTES, 0, 0);
            // Otherwise one call could make the reader decode the same entries a thousand times.
            for (int index = Long.BYTES; index < offsets.length; index += Long.BYTES) {
                long previousOffset = LittleEndian.getLong(offsets, index - Long.BYTES);
                Limits.checkRange("offset", LittleEndian.getLong(offsets, index), previousOffset, Long.MAX_VALUE);
            }
            Limits.checkRange("maxRecords", maxRecords, 1, MAX_RECORDS);
            Limits.checkRange("maxPayloadBytes", maxPayloadBytes, 0, MAX_PAYLOAD_BYTES);
        }
    }

    /** A read that gets {@code FENCED} if it names a session which has ended on the shard. */
    sealed interface SessionRead extends Request {
        @Nullable
        SessionId session();

        SessionRead withSession(SessionId reader);
    }

    /**
     * A linearizable read of nothing but whether {@code session} has ended; answered with {@link Reply.Done} if not. Only clients
     * of wire version 4 send it, before each keyed append.
     */
    record CheckSession(SessionId session) implements SessionRead {
        @Override
        public CheckSession withSession(SessionId reader) {
            return new CheckSession(reader);
        }
    }

    /**
     * An administrator's repetition of a keyed append or Resolve that a shard may have lost with its history. A closed shard
     * settles it too. It is answered, and logged, as {@code request} alone would be.
     */
    record Replay(Request request) implements Request {
        @Override
        public int getPayloadBytes() {
            return request.getPayloadBytes();
        }
    }

    /** A linearizable state machine query; answered with {@link Reply.Value}. */
    record Query(byte[] query, @Nullable SessionId session) implements SessionRead {
        public Query(byte[] query) {
            this(query, null);
        }

        @Override
        public Query withSession(SessionId reader) {
            return new Query(query, reader);
        }
    }

    /** A linearizable read of the verdict of a {@link KeyId}; answered with {@link Reply.Verdicts}, or {@link Reply.Done} if it has none. */
    record LookUpKey(
            SessionId session, long sequence, @Nullable IdempotencyKey key) implements Request {}

    /** A linearizable read of the last granted epoch on the client's home shard, or of the last opened one elsewhere; answered with {@link Reply.Epoch}. */
    record GetEpoch(String clientId) implements Request {}

    /**
     * A node's call that a peer passes on to the shard's leader. It is answered as {@code request} is.
     *
     * @param relayCount how many nodes may forward this call, including its receiver
     */
    record Relay(int relayCount, Request request) implements Request {
        @Override
        public int getPayloadBytes() {
            return request.getPayloadBytes();
        }
    }

    /** A linearizable read answered with {@link Reply.ShardInfo}. */
    record Describe() implements Request {}

    /** A linearizable read of the committed {@link Membership}; answered with its encoding in a {@link Reply.Value}. */
    record GetMembership() implements Request {}

    /** Starts a transfer; answered with {@link Reply.Done} by {@code nodeId} only, and a retriable failure before. */
    record TransferLeader(int nodeId) implements Request {}

    /** A request about messages between shards. None changes state. */
    sealed interface MessageRequest extends Request {}

    /** A linearizable read of the shard's pairs; answered with {@link MessageReplies#encodePairs}. */
    record DescribeMessages() implements MessageRequest {}

    /** A linearizable read of the messages to and from {@code otherShard}; answered with {@link PairRanges#encode}. */
    record DescribePair(int otherShard) implements MessageRequest {}

    /**
     * Asks a message's source to wait briefly for its delivery; answered with {@link MessageReplies#encodeVerdict}.
     *
     * @param generation that of the request which sent the message, or {@link Generation#UNSPECIFIED}
     */
    record AwaitDelivery(int destinationShard, long pairNumber, long generation) implements MessageRequest {}

    /**
     * The part of an {@link AwaitDelivery} that the source sends to the destination. The answer is that of the {@link
     * AwaitDelivery}, preceded by the generation, count and hash of the received messages, which the source compares with its own.
     */
    record AwaitReceipt(long streamEpoch, long pairNumber) implements MessageRequest {
        public Command.Resolve toResolve() {
            return new Command.Resolve(SessionId.of(MessageStream.ofEpoch(streamEpoch)), pairNumber, 1);
        }
    }

    /**
     * Asks which messages of a {@link RecordBatch} would add state. Answered with {@link Reply.Done} if the shard has room,
     * and otherwise with a {@link Reply.Value} that holds their indexes as a {@link java.util.BitSet}.
     */
    record CheckGrowth(byte[] batch) implements MessageRequest {}

    /**
     * Makes the replica on {@code nodeId}, which must receive this request, the sole voter of a shard without a leader, if
     * its log still ends at {@code lastTerm} and {@code lastIndex}; answered with {@link Reply.Done}.
     *
     * @param keptIndex the replica moves its uncommitted entries after this index to a lost-history file
     * @param wholeCopy whether the shard serves only once its other replicas vote again
     * @param deadlineMillis the time on that node's wall clock from which it refuses this request
     */
    record ForceRecovery(
            int nodeId,
            long generation,
            long lastTerm,
            long lastIndex,
            long keptIndex,
            boolean wholeCopy,
            long deadlineMillis)
            implements Request {}
}
