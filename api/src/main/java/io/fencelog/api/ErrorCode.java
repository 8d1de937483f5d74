package io.fencelog.api;

/** Why one attempt was refused. An error is never a verdict: an earlier attempt, or this one, may still commit. */
public enum ErrorCode {
    /** The node reaches no leader with a majority. */
    NO_QUORUM(true),
    /** The leader changed while the attempt was in flight. */
    LEADER_CHANGED(true),
    OVERLOADED(true),
    DISK_FULL(true),
    /** An earlier sequence number of the session is not settled yet. */
    OUT_OF_ORDER(true),
    /**
     * The call timed out, or the node or shard cannot serve it yet; the message says why. A closed shard, a stopped pair and keys
     * that no replica has need an operator.
     */
    UNAVAILABLE(true),
    /** The state machine threw an exception; status has the reason. */
    SHARD_HALTED(true),
    INVALID_REQUEST(false),
    PAYLOAD_MISMATCH(false),
    /** The epoch was never granted to the client ID. */
    UNKNOWN_EPOCH(false),
    /** The session is closed, or a higher epoch of the client ID is open. */
    FENCED(false),
    OFFSET_TRIMMED(false),
    FORBIDDEN(false),
    /** The request would add replicated state for which a node has no heap left. */
    STATE_FULL(false),
    /** An operator discarded history that may have held the request or the offset. The request may have committed there. */
    HISTORY_LOST(false),
    /** The idempotency key is older than the retention. Its request may have committed, and cannot commit now. */
    KEY_EXPIRED(false);

    private final boolean retriable;

    ErrorCode(boolean retriable) {
        this.retriable = retriable;
    }

    /** Returns whether the same request can succeed later or through another node. */
    public boolean isRetriable() {
        return retriable;
    }
}
