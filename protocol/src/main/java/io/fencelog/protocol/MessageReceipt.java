package io.fencelog.protocol;

/**
 * How far {@code destinationShard} has applied the messages of {@code sourceShard}.
 *
 * @param destinationGeneration the last generation in which the destination may have lost history
 * @param generation that of the {@link io.fencelog.api.MessageStream} which the destination is receiving
 * @param stateFull whether a node of the destination is at its state limit
 * @param windowBytes how much the source may send without a receipt, until it has no more to send; 0 for its equal share
 */
public record MessageReceipt(
        int sourceShard,
        int destinationShard,
        long destinationGeneration,
        long generation,
        long receivedCount,
        long receivedHash,
        Kind kind,
        boolean stateFull,
        int windowBytes) {

    /** What the source has to do. */
    public enum Kind {
        /** Nothing. */
        PROGRESS,
        /** Send everything after this position. It answers a probe, or a delivery that left a gap. */
        RESEND,
        /** Stop: a delivery did not continue the destination's running hash. */
        HASH_MISMATCH,
        /** Wait: the destination's leader has accepted the next message, and reports again until that is applied. */
        PENDING
    }
}
