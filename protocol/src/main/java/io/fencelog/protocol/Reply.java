package io.fencelog.protocol;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.ShardDescription;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** The answer to a {@link Request}. */
public sealed interface Reply {

    /** Success without a value. */
    record Done() implements Reply {}

    /** A refused attempt. */
    record Failure(ErrorCode code, String message, FailureDetails details) implements Reply {
        public Failure(ErrorCode code, String message) {
            this(code, message, new FailureDetails.None());
        }

        /** Refuses the value of {@code field} because the shard has no such offset yet. */
        public static Failure ofOffsetPastEnd(String field, long offset, long endOffset) {
            return new Failure(
                    ErrorCode.INVALID_REQUEST, field + "=" + offset + " exceeds the shard's endOffset=" + endOffset);
        }

        /** Refuses a batch because of all its records but the first {@code leadingCount} and the last {@code trailingCount}. */
        public static Failure ofStateFull(String message, int leadingCount, int trailingCount) {
            return new Failure(
                    ErrorCode.STATE_FULL, message, new FailureDetails.RefusedSequences(leadingCount, trailingCount));
        }

        /** Returns the sequences of an Append or Resolve to which this failure applies. */
        public FailureDetails.RefusedSequences getRefusedSequences() {
            return details instanceof FailureDetails.RefusedSequences refused
                    ? refused
                    : new FailureDetails.RefusedSequences(0, 0);
        }
    }

    /** Every record of a batch was applied at consecutive offsets. {@code results} is as in {@link AppliedEntry}. */
    record Applied(long firstOffset, byte[] results) implements Reply {}

    /**
     * One verdict per requested sequence, in order. If {@code sessionClosed}, every later sequence is never.
     *
     * @param neverThrough unless 0, every sequence from the last requested one through this one is never
     */
    record Verdicts(boolean sessionClosed, List<RecordVerdict> verdicts, long neverThrough) implements Reply {
        public Verdicts(boolean sessionClosed, List<RecordVerdict> verdicts) {
            this(sessionClosed, verdicts, 0);
        }
    }

    /** The replies to the appends of a {@link KeyedAppends}, in their order. None has parts itself. */
    record Parts(List<Reply> replies) implements Reply {
        /** Returns whether a part was read from a stored verdict. */
        public boolean hasVerdicts() {
            for (Reply part : replies) {
                if (part instanceof Verdicts) {
                    return true;
                }
            }
            return false;
        }
    }

    /** The client's current epoch, and whether it was granted to the request's nonce. */
    record Epoch(boolean granted, long epoch) implements Reply {}

    /** Entries with dense offsets. The first may start before the requested offset, and the last may exceed the limit. */
    record Entries(long endOffset, List<AppliedEntry> entries, long generation) implements Reply {
        /** Creates the reply of a shard that has never lost history. */
        public Entries(long endOffset, List<AppliedEntry> entries) {
            this(endOffset, entries, 0);
        }
    }

    /** Bytes from a state machine. */
    record Value(byte[] bytes) implements Reply {}

    /**
     * The retained offsets of a shard, {@code endOffset} exclusive, and its consumers' checkpoints.
     *
     * @param readIndex the log index of this state, or {@link Long#MAX_VALUE} from a node before 0.3.0
     */
    record ShardInfo(
            long trimOffset, long endOffset, SortedMap<String, Long> checkpoints, long readIndex, long generation)
            implements Reply {
        /** Describes a shard that has never lost history. */
        public ShardInfo(long trimOffset, long endOffset, SortedMap<String, Long> checkpoints, long readIndex) {
            this(trimOffset, endOffset, checkpoints, readIndex, 0);
        }

        /**
         * Returns the refusal of an {@code offset} past the end, or null, also for an offset of another generation. The
         * leader checks it too, but a delayed attempt could pass that check after its call was refused.
         */
        public @Nullable Failure findOffsetRefusal(String field, long offset, long callerGeneration) {
            return offset > endOffset && (callerGeneration == generation || callerGeneration == Generation.UNSPECIFIED)
                    ? Failure.ofOffsetPastEnd(field, offset, endOffset)
                    : null;
        }

        /** Returns the {@code readIndex} for a checkpoint change. It includes the generation, because log indexes repeat after a loss. */
        public long getCheckpointCondition() {
            return Generation.getBase(generation) + readIndex;
        }

        /** Returns the lowest of the checkpoints and {@code endOffset}. No attempt of a trim that read this passes it. */
        public long getTrimLimit() {
            return checkpoints.values().stream().reduce(endOffset, Math::min);
        }

        public ShardDescription toDescription(int shard) {
            return new ShardDescription(shard, trimOffset, endOffset, checkpoints, generation);
        }
    }
}
