package io.fencelog.client.core;

import io.fencelog.api.ErrorCode;
import org.jspecify.annotations.Nullable;

/**
 * Sends attempts to one shard and backs off after failures. A task that makes progress has no timer and is in no
 * table but that of its attempts, so the cost of a tick does not depend on the number of calls or sessions.
 */
abstract class RoutedTask implements Runnable {
    /** A failover takes up to two failures: the lost connection, and a follower that still forwarded to that node. */
    private static final int IMMEDIATE_RETRY_COUNT = 2;

    private static final int MIN_BACKOFF_MILLIS = 8;
    private static final int MAX_BACKOFF_DOUBLINGS = 6;

    final ClientContext context;
    final int shard;
    private int failureCount;
    private @Nullable NodeLink avoidedLink;
    private long attemptMillis;
    private long backoffEndMillis;
    private long timerMillis = Long.MAX_VALUE;
    private boolean scheduled;
    private boolean waiting;

    RoutedTask(ClientContext context, int shard) {
        this.context = context;
        this.shard = shard;
    }

    /** Does whatever is due. It may be called at any time, and must set again every timer that it still needs. */
    abstract void advance(long nowMillis);

    @Override
    public final void run() {
        scheduled = false;
        if (waiting) {
            waiting = false;
            context.router().removeWaitingTask(this);
        }
        long nowMillis = context.getNowMillis();
        if (nowMillis >= timerMillis) {
            timerMillis = Long.MAX_VALUE;
        }
        advance(nowMillis);
    }

    /** Calls {@link #advance} in the next flush. */
    final void schedule() {
        if (!scheduled) {
            scheduled = true;
            context.scheduler().runAtFlush(this);
        }
    }

    /** Returns whether {@code dueMillis} has passed. If not, {@link #advance} is called no later than that. */
    final boolean awaitTime(long dueMillis, long nowMillis) {
        if (nowMillis < dueMillis && dueMillis < timerMillis) {
            timerMillis = dueMillis;
            context.scheduler().runAt(dueMillis, this);
        }
        return nowMillis >= dueMillis;
    }

    /** Ends the backoff, because the route has changed. */
    final void resume() {
        backoffEndMillis = 0;
        avoidedLink = null;
        schedule();
    }

    /** Returns the link for the next attempt. After null, {@link #advance} is called when there may be one. */
    final @Nullable NodeLink acquireLink(long nowMillis) {
        NodeLink link =
                awaitTime(backoffEndMillis, nowMillis) && context.router().tryAcquireAttempt(shard, nowMillis)
                        ? context.router().selectLink(shard, avoidedLink)
                        : null;
        if (link == null) {
            waiting = true;
            context.router().addWaitingTask(this);
        } else {
            attemptMillis = nowMillis;
        }
        return link;
    }

    final void recordSuccess() {
        failureCount = 0;
        avoidedLink = null;
    }

    /** Schedules the retry after a failure on {@code link}. */
    final void recordFailure(NodeLink link, ErrorCode code) {
        // These come from a working leader, so another node would only add a hop.
        boolean exhausted = code == ErrorCode.OVERLOADED || code == ErrorCode.DISK_FULL;
        avoidedLink = exhausted || code == ErrorCode.OUT_OF_ORDER ? null : link;
        failureCount = Math.max(failureCount, exhausted ? IMMEDIATE_RETRY_COUNT : 0);
        int doublings = Math.min(failureCount++ - IMMEDIATE_RETRY_COUNT, MAX_BACKOFF_DOUBLINGS);
        if (doublings >= 0) {
            int halfMillis = (MIN_BACKOFF_MILLIS << doublings) / 2;
            // A node holds a call while it has no leader, which already spaces the attempts.
            long startMillis = exhausted ? context.getNowMillis() : attemptMillis;
            backoffEndMillis = startMillis + halfMillis + context.random().nextInt(halfMillis);
        }
        schedule();
    }
}
