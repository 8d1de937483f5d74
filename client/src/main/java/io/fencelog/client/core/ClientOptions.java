package io.fencelog.client.core;

import io.fencelog.api.Limits;
import io.fencelog.api.Routing;
import io.fencelog.api.TimeoutPolicy;

/**
 * The retry and routing behavior of a {@link ClientCore}.
 *
 * @param requestTimeoutMillis how long one attempt waits for its reply
 * @param deadlineMillis how long a call is retried
 */
public record ClientOptions(
        long requestTimeoutMillis, long deadlineMillis, TimeoutPolicy timeoutPolicy, Routing routing) {
    public static final ClientOptions DEFAULT = new ClientOptions(2000, 10_000, TimeoutPolicy.RETRY, Routing.LEADER);

    private static final long MAX_MILLIS = 366L * 24 * 60 * 60 * 1000;

    public ClientOptions {
        Limits.checkRange("requestTimeoutMillis", requestTimeoutMillis, 1, MAX_MILLIS);
        Limits.checkRange("deadlineMillis", deadlineMillis, 1, MAX_MILLIS);
        requestTimeoutMillis = Math.min(requestTimeoutMillis, deadlineMillis);
    }

    /** Returns the age at which an unanswered append is resolved instead of retried. */
    long getResolveAfterMillis() {
        return timeoutPolicy == TimeoutPolicy.RESOLVE ? requestTimeoutMillis : deadlineMillis;
    }

    /** Returns the wait for a window from which a growing backlog is an overload. A caller with a long deadline accepts a long one. */
    long getOverloadWaitMillis() {
        return Math.max(requestTimeoutMillis, deadlineMillis / 5);
    }

    /** Returns how often the backlogs are measured, which is also how long an append waits for a window during an overload. */
    long getBacklogPeriodMillis() {
        return Math.max(ClientCore.TICK_MILLIS, getOverloadWaitMillis() / 8);
    }

    /** Returns the age from which an append no longer counts toward its shard's limit. Sampling can add two periods to it. */
    long getBacklogExpiryMillis() {
        return Math.max(getOverloadWaitMillis(), getResolveAfterMillis() - 2 * getBacklogPeriodMillis());
    }

    /** Returns how long a shard may commit nothing before its backlog is an overload. By default, that is the longest promised stall. */
    long getMaxOutageMillis() {
        return Math.max(getOverloadWaitMillis(), deadlineMillis / 2);
    }

    /** Returns how long a larger window may take to raise a shard's rate. */
    long getWindowGraceMillis() {
        return getOverloadWaitMillis() * 5 / 8;
    }

    /** Returns how long a request waits behind an unsent one. It is short enough that the former does not time out. */
    long getUnsentTimeoutMillis() {
        return requestTimeoutMillis / 2;
    }
}
