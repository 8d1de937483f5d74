package io.fencelog.api;

import org.jspecify.annotations.Nullable;

/**
 * No verdict arrived before the deadline. The request may still commit. Repeat one with an idempotency key, since a Resolve
 * would cancel it. Resolve that of a session before sending it under a new request ID.
 *
 * @param cause the error code and the message of the last failure, for logs
 */
public record Unknown(RequestId requestId, String cause) implements Outcome {
    public Unknown(RequestId requestId) {
        this(requestId, "no node answered");
    }

    /** Ignores {@code cause}, which is only diagnostic. */
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Unknown unknown && requestId.equals(unknown.requestId);
    }

    @Override
    public int hashCode() {
        return requestId.hashCode();
    }
}
