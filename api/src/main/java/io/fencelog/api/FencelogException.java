package io.fencelog.api;

import org.jspecify.annotations.Nullable;

/**
 * A refused or timed-out call. It is no verdict: a request that was sent may still commit. Only a session's append that fails with
 * {@code DISK_FULL} or {@code STATE_FULL} is known to be never.
 */
public class FencelogException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final ErrorCode code;

    public FencelogException(ErrorCode code, String message) {
        this(code, message, null);
    }

    public FencelogException(ErrorCode code, String message, @Nullable Throwable cause) {
        super(code + ": " + message, cause);
        this.code = code;
    }

    public ErrorCode getCode() {
        return code;
    }
}
