package io.fencelog.protocol;

/** The final state of one sequence. {@code offset} is -1 and {@code result} is empty unless it has details. */
public record RecordVerdict(Status status, long offset, byte[] result) {
    /** Returns a verdict without details. */
    public static RecordVerdict of(Status status) {
        return new RecordVerdict(status, -1, new byte[0]);
    }

    /** Returns the first verdict in the successful reply to an Append or a Resolve. */
    public static RecordVerdict ofFirstRecord(Reply reply) {
        return reply instanceof Reply.Applied applied
                ? new RecordVerdict(Status.APPLIED, applied.firstOffset(), Results.copyResult(applied.results(), 0))
                : ((Reply.Verdicts) reply).verdicts().get(0);
    }

    /** How a sequence was settled. */
    public enum Status {
        /** Committed by this attempt; has details. */
        APPLIED,
        /** Committed by another attempt; has details. */
        DUPLICATE,
        /** Committed, and the record has been trimmed since. */
        DETAILS_TRIMMED,
        /** Committed with a different key or payload than this attempt's. */
        PAYLOAD_MISMATCH,
        NEVER
    }
}
