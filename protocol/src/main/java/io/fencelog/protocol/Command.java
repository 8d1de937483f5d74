package io.fencelog.protocol;

/** A request that takes effect through the log. */
public sealed interface Command extends Request {
    /**
     * Appends a {@link RecordBatch}. Answered with {@link Reply.Applied} if this attempt applied every record, and with
     * {@link Reply.Verdicts} if some were settled before.
     */
    record Append(byte[] batch) implements Command {}

    /** Settles {@code count} sequences, fencing through the last if needed; answered with {@link Reply.Verdicts}. */
    record Resolve(SessionId session, long firstSequence, int count) implements Command {}

    /** Requests the epoch after {@code expectedEpoch} on the client's home shard; answered with {@link Reply.Epoch}. */
    record GrantEpoch(String clientId, long expectedEpoch, String nonce) implements Command {}

    /** Opens a granted epoch and closes lower ones; answered with {@link Reply.Done} or {@code FENCED}. */
    record Open(SessionId session) implements Command {}

    /** Makes every unsettled sequence never; answered with {@link Reply.Done}. */
    record Close(SessionId session) implements Command {}

    /** Raises the trim offset, at most to the lowest checkpoint; answered with {@link Reply.ShardInfo}. */
    record Trim(long beforeOffset) implements Command {}

    /**
     * Registers, moves or deletes a consumer's checkpoint; answered with {@link Reply.ShardInfo}.
     *
     * @param readIndex from a {@link Reply.ShardInfo} that the sender read before its first attempt. The leader answers
     *     {@code FENCED} to a deletion if the checkpoint was saved since, and to a save if it was deleted since
     */
    record SetCheckpoint(String consumer, long offset, long readIndex) implements Command {
        /** The {@code offset} that deletes the checkpoint. */
        public static final long DELETE = -1;

        /** Creates an unconditional change, as the log stores it and as clients before 0.3.0 send it. */
        public SetCheckpoint(String consumer, long offset) {
            this(consumer, offset, Long.MAX_VALUE);
        }

        public boolean isDeletion() {
            return offset == DELETE;
        }
    }

    /** An idempotent change on the metadata shard, without a session or offset; answered with {@link Reply.Value}. */
    record Administer(byte[] change) implements Command {}

    /** Proposed by leaders only: {@code stateHash} is the leader's hash at the previous check, at {@code index}. */
    record CheckHash(long index, long stateHash) implements Command {}

    /** Proposed by leaders only, once every replica supports both versions. */
    record RaiseVersion(int formatVersion, int machineVersion) implements Command {}
}
