package io.fencelog.client;

import java.util.concurrent.atomic.AtomicReferenceFieldUpdater;

/** Records that have their request IDs, and are either sent or cancelled, once. Thread-safe. */
abstract class PreparedRequest {
    private static final AtomicReferenceFieldUpdater<PreparedRequest, State> STATE =
            AtomicReferenceFieldUpdater.newUpdater(PreparedRequest.class, State.class, "state");

    private volatile State state = State.PREPARED;

    /** Names this request in an error message. */
    abstract String describeRequest();

    /** Returns true for the first call only. Throws {@link IllegalStateException} if the request was cancelled. */
    final boolean tryMarkSent() {
        boolean first = STATE.compareAndSet(this, State.PREPARED, State.SENT);
        if (!first && state == State.CANCELLED) {
            throw new IllegalStateException(describeRequest() + " was cancelled");
        }
        return first;
    }

    final boolean tryMarkCancelled() {
        return STATE.compareAndSet(this, State.PREPARED, State.CANCELLED);
    }

    private enum State {
        PREPARED,
        SENT,
        CANCELLED
    }
}
