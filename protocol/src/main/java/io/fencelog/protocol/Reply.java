package io.fencelog.protocol;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.ShardDescription;
import java.util.List;
import java.util.SortedMap;

/** The answer to a {@link Request}. */
public sealed interface Reply {
    /** Returns the closest reply that a receiver of {@code wireVersion} can decode. */
    default Reply toWireVersion(int wireVersion) {
        return this;
    }

    /** Success without a value. */
    record Done() implements Reply {}

    /** A refused attempt. {@code detail} is the first retained offset for {@code OFFSET_TRIMMED}; see {@link #ofStateFull} too. */
    record Failure(ErrorCode code, String message, long detail) implements Reply {
        public Failure(ErrorCode code, String message) {
            this(code, message, 0);
        }

        /** Refuses the value of {@code field} because the shard has no such offset yet. */
        public static Failure ofOffsetPastEnd(String field, long offset, long endOffset) {
            return new Failure(
                    ErrorCode.INVALID_REQUEST, field + "=" + offset + " exceeds the shard's endOffset=" + endOffset);
        }

        /** Refuses a batch because of all its records but the first {@code leadingCount} and the last {@code trailingCount}. */
        public static Failure ofStateFull(String message, int leadingCount, int trailingCount) {
            return new Failure(ErrorCode.STATE_FULL, message, ((long) leadingCount << Integer.SIZE) | trailingCount);
        }

        public int getLeadingCount() {
            return code == ErrorCode.STATE_FULL ? (int) (detail >>> Integer.SIZE) : 0;
        }

        public int getTrailingCount() {
            return code == ErrorCode.STATE_FULL ? (int) detail : 0;
        }
    }

    /** Every record of a batch was applied at consecutive offsets. {@code results} is as in {@link AppliedEntry}. */
    record Applied(long firstOffset, byte[] results) implements Reply {}

    /** One verdict per requested sequence, in order. If {@code sessionClosed}, no later sequence can commit. */
    record Verdicts(boolean sessionClosed, List<RecordVerdict> verdicts) implements Reply {}

    /** The client's current epoch, and whether it was granted to the request's nonce. */
    record Epoch(boolean granted, long epoch) implements Reply {}

    /** Entries with dense offsets. The first may start before the requested offset, and the last may exceed the limit. */
    record Entries(long endOffset, List<AppliedEntry> entries) implements Reply {}

    /** Bytes from a state machine. */
    record Value(byte[] bytes) implements Reply {}

    /**
     * The retained offsets of a shard, {@code endOffset} exclusive, and its consumers' checkpoints.
     *
     * @param readIndex the log index of this state, or {@link Long#MAX_VALUE} from a node before 0.3.0
     */
    record ShardInfo(long trimOffset, long endOffset, SortedMap<String, Long> checkpoints, long readIndex)
            implements Reply {
        public ShardDescription toDescription(int shard) {
            return new ShardDescription(shard, trimOffset, endOffset, checkpoints);
        }
    }
}
