package io.fencelog.client.core;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.Reply;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Sends attempts to one shard. It waits in a {@link SendQueue} for a window, and backs off after its own failures. */
abstract class RoutedTask extends Task {
    /** A failover takes up to two failures: the lost connection, and a follower that still forwarded to that node. */
    private static final int IMMEDIATE_RETRY_COUNT = 2;

    private static final int MIN_BACKOFF_MILLIS = 8;
    private static final int MAX_BACKOFF_DOUBLINGS = 6;

    final ClientContext context;
    final Route route;

    private TaskList<RoutedTask>.@Nullable Entry listEntry;

    private int failureCount;
    private Reply.@Nullable Failure lastFailure;
    private @Nullable NodeLink avoidedLink;
    private boolean rerouted;
    private long backoffEndMillis;

    /** Whether the current run has asked for a link in vain. */
    private boolean blocked;

    RoutedTask(ClientContext context, int shard) {
        super(context.scheduler());
        this.context = context;
        route = context.router().getRoute(shard);
    }

    @Override
    final void run(long nowMillis) {
        blocked = false;
        super.run(nowMillis);
        if (!blocked) {
            leaveList();
        }
    }

    /** Moves this task to {@code list}, unless it is there already. A task is in at most one list of a {@link SendQueue}. */
    final void joinList(TaskList<RoutedTask> list, boolean atFront) {
        if (listEntry == null || listEntry.getList() != list) {
            leaveList();
            listEntry = list.add(this, atFront);
        }
    }

    final void leaveList() {
        if (listEntry != null) {
            listEntry.remove();
            listEntry = null;
        }
    }

    /** Returns whether this task will send nothing more. Its timer then ends it. */
    boolean isExpired(long nowMillis) {
        return false;
    }

    /** Ends the backoff, because the route has changed. */
    final void resume() {
        backoffEndMillis = 0;
        avoidedLink = null;
        schedule();
    }

    /** Like {@link #resume}, and prefers the leader with any routing, so that the request is rerouted only once. */
    final void resumeAtLeader() {
        rerouted = true;
        resume();
    }

    /** Returns the link for the next attempt. After null, {@link #advance} is called when there may be one. */
    final @Nullable NodeLink acquireLink(SendQueue queue, long nowMillis) {
        blocked = true;
        if (!awaitBackoff(nowMillis)) {
            queue.addBackoffTask(this);
            return null;
        }
        if (listEntry != null && !queue.isFailing()) {
            avoidedLink = null; // The shard has answered while this task waited.
        }
        boolean hasTurn = queue.isNext(this) && !queue.isAwaitingProbe(nowMillis);
        NodeLink link = hasTurn ? context.router().selectLink(route, avoidedLink, rerouted, nowMillis) : null;
        if (hasTurn && link == null) {
            queue.onNoRoute();
        }
        if (link == null || !queue.fitsWindow(link)) {
            queue.addWaitingTask(this, rerouted || failureCount > 0);
            return null;
        }
        blocked = false;
        leaveList();
        return link;
    }

    /** Returns whether the backoff has ended, as {@link #awaitTime} does. */
    final boolean awaitBackoff(long nowMillis) {
        return awaitTime(backoffEndMillis, nowMillis);
    }

    /** Returns why this task has had no success: its own last failure, or else what blocks {@code queue}. */
    final Reply.Failure getLastCause(SendQueue queue) {
        return Objects.requireNonNullElse(lastFailure, queue.getLastCause());
    }

    final void recordSuccess() {
        if (lastFailure != null && lastFailure.code() == ErrorCode.OUT_OF_ORDER) {
            backoffEndMillis = 0; // This success may have closed the gap.
        }
        failureCount = 0;
        lastFailure = null;
        avoidedLink = null;
        rerouted = false;
    }

    /** Schedules the retry after {@code attempt} has failed. */
    final void recordFailure(Attempt attempt, Reply.Failure failure) {
        ErrorCode code = failure.code();
        lastFailure = failure;
        // These come from a working leader, so another node would only add a hop.
        boolean exhausted = code == ErrorCode.OVERLOADED || code == ErrorCode.DISK_FULL;
        avoidedLink = exhausted || code == ErrorCode.OUT_OF_ORDER ? null : attempt.link;
        failureCount = Math.max(failureCount, exhausted ? IMMEDIATE_RETRY_COUNT : 0);
        int doublings = Math.min(failureCount++ - IMMEDIATE_RETRY_COUNT, MAX_BACKOFF_DOUBLINGS);
        if (doublings >= 0) {
            int halfMillis = (MIN_BACKOFF_MILLIS << doublings) / 2;
            // A node holds a call while it has no leader, which already spaces the attempts.
            long startMillis = exhausted ? context.getNowMillis() : attempt.sentMillis;
            backoffEndMillis = startMillis + halfMillis + context.random().nextInt(halfMillis);
        }
        schedule();
    }
}
