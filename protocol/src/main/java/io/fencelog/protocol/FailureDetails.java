package io.fencelog.protocol;

/** The values of a {@link Reply.Failure} that a caller needs in order to continue. */
public sealed interface FailureDetails {
    /** The code and the message say everything. */
    record None() implements FailureDetails {}

    /** For {@code UNAVAILABLE} of a wait for a message: the hashes of its pair differ. */
    record DifferentMessages() implements FailureDetails {}

    /** For a retriable code: the shard is closed, or lacks the keys, records or epoch grant for this request, and still answers others. */
    record ClosedShard() implements FailureDetails {}

    /** For {@code OFFSET_TRIMMED}. */
    record RetainedRecords(long firstRetainedOffset) implements FailureDetails {}

    /**
     * For {@code STATE_FULL} and {@code HISTORY_LOST}: the failure applies to all sequences of the request but the first
     * {@code leadingCount} and the last {@code trailingCount}, which the caller sends again.
     */
    record RefusedSequences(int leadingCount, int trailingCount) implements FailureDetails {}

    /** For {@code HISTORY_LOST} of a read or a checkpoint: the generation and the offset with which to continue. */
    record SurvivingHistory(long generation, long survivingOffset) implements FailureDetails {}

    /** A {@code FENCED} session was open when the shard lost history, so what it sent before may have committed there. */
    record SessionInLostHistory() implements FailureDetails {}
}
