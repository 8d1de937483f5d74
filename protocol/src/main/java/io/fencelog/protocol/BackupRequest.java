package io.fencelog.protocol;

/**
 * A request of a backup to a shard's leader. None changes replicated state. A {@code generation} other than that of {@link
 * Reply.ShardInfo} is refused with {@code HISTORY_LOST}.
 */
public sealed interface BackupRequest extends Request {

    /** A request whose answer is valid in one history only. */
    sealed interface OfGeneration extends BackupRequest permits ChunkRequest, DescribeKeys, DescribeAbandoned {
        long generation();
    }

    /** Answered with the {@link KeyCount} of the shard's state at {@code minIndex} or later. */
    record DescribeKeys(long generation, long minIndex) implements OfGeneration {}

    /** Answered with a {@link Reply.Value} that holds the ranges of records which the shard has abandoned. */
    record DescribeAbandoned(long generation) implements OfGeneration {}

    /** Keeps deliveries and acknowledgements out of the log for up to {@code holdMillis}; answered with a {@link Hold}. */
    record HoldMessages(int holdMillis) implements BackupRequest {
        public static final int MAX_HOLD_MILLIS = 4000;
    }

    /** Ends a hold. Answered as {@link Request.Describe} is if the hold has lasted until then, and otherwise with {@link Reply.Done}. */
    record TakeCut(long holdId) implements BackupRequest {}

    /** The contents of a {@link Reply.Value}. */
    record Hold(long holdId) {}

    /** The contents of a {@link Reply.Value}: the number of idempotency keys that a replica must hold. */
    record KeyCount(long keyCount) {}
}
