package io.fencelog.client;

import io.fencelog.api.FencelogException;
import io.fencelog.api.RequestId;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How one record of a batch ended. Exactly one of {@code outcome} and {@code failure} is null.
 *
 * @param failure the exception with which a single append would have failed, such as {@code STATE_FULL}
 */
public record BatchResult<T>(
        RequestId requestId, @Nullable T outcome, @Nullable FencelogException failure) {
    /** Returns {@link #outcome}, or throws {@link #failure}. */
    public T getOrThrow() {
        if (failure != null) {
            throw failure;
        }
        return Objects.requireNonNull(outcome);
    }
}
