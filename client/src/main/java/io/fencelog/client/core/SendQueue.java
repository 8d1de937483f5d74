package io.fencelog.client.core;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.CallClass;
import io.fencelog.protocol.Reply;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The backlog of one shard in one class of calls. While the shard refuses every attempt, only probes are sent, so an outage
 * costs the same for any backlog. See journal/client-backlog.md.
 */
final class SendQueue {
    /** The consecutive failures after which only probes are sent. */
    static final int FAILURE_BUDGET = 32;

    private static final int MAX_EXPIRED_PER_TURN = 4096;

    private static final Reply.Failure NO_ROUTE = new Reply.Failure(ErrorCode.UNAVAILABLE, "no node answered");
    private static final Reply.Failure WINDOW_FULL = new Reply.Failure(
            ErrorCode.OVERLOADED, "earlier calls of this client fill the window that the node grants");

    final Route route;
    final CallClass callClass;

    /** Whether the scheduler serves this queue. */
    boolean scheduled;

    private final Scheduler scheduler;
    private final int windowDivisor;
    private final TaskList<RoutedTask> waitingTasks = new TaskList<>();
    private final TaskList<RoutedTask> backoffTasks = new TaskList<>();
    private final TaskList<RoutedTask> expiredTasks = new TaskList<>();
    private final TaskList<JoinedResolve> joinedResolves = new TaskList<>();
    private @Nullable SendQueue refusedCallQueue;
    private int liveAttemptCount;
    private int failureCount;
    private long nextProbeMillis;
    private Reply.Failure lastCause = NO_ROUTE;

    /** This queue sends only while less than 1/{@code windowDivisor} of the window of {@code callClass} is in use. */
    SendQueue(Scheduler scheduler, Route route, CallClass callClass, int windowDivisor) {
        this.scheduler = scheduler;
        this.route = route;
        this.callClass = callClass;
        this.windowDivisor = windowDivisor;
    }

    /** Returns where this queue's calls wait after a {@link Replies#isSelectiveRefusal selective refusal}. That queue returns itself. */
    SendQueue getRefusedCallQueue() {
        if (refusedCallQueue == null) {
            refusedCallQueue = new SendQueue(scheduler, route, callClass, windowDivisor);
            refusedCallQueue.refusedCallQueue = refusedCallQueue;
        }
        return refusedCallQueue;
    }

    boolean isEmpty() {
        return waitingTasks.peekFirst() == null;
    }

    /** Returns why a task that waits here has not been sent. */
    Reply.Failure getLastCause() {
        return lastCause;
    }

    void onNoRoute() {
        lastCause = NO_ROUTE;
    }

    /** Returns whether no other task waits before {@code task}. */
    boolean isNext(RoutedTask task) {
        return isEmpty() || waitingTasks.peekFirst() == task;
    }

    boolean isFailing() {
        return failureCount > 0;
    }

    boolean isAwaitingProbe(long nowMillis) {
        return failureCount >= FAILURE_BUDGET && nowMillis < nextProbeMillis;
    }

    /**
     * One attempt needs no window, so that other shards cannot starve this one. Appends that are answered promptly may use their share
     * of a window that a stalled shard fills.
     */
    boolean fitsWindow(NodeLink link) {
        // More Resolves would only take the node's time from the appends.
        boolean isClientBehind = callClass == CallClass.FENCE && scheduler.hasUndeliveredVerdicts();
        SendWindow window = link.getWindow(callClass);
        return liveAttemptCount == 0
                || (!isClientBehind && window.isOpen(windowDivisor))
                || (callClass == CallClass.APPEND
                        && route.backlog.isAnsweredPromptly()
                        && window.isBelowShare(route.shard));
    }

    /** A retry precedes newer calls, except among probes, where it would keep them from being tried. */
    void addWaitingTask(RoutedTask task, boolean isRetry) {
        task.joinList(waitingTasks, isRetry && failureCount < FAILURE_BUDGET);
        scheduler.addSendQueue(this);
    }

    void addBackoffTask(RoutedTask task) {
        task.joinList(backoffTasks, false);
    }

    /** Makes the next {@link Replies#isSelectiveRefusal selective refusal} send {@code resolve} by itself. */
    TaskList<JoinedResolve>.Entry addJoinedResolve(JoinedResolve resolve) {
        return joinedResolves.add(resolve, false);
    }

    boolean needsTurn() {
        return !isEmpty() || expiredTasks.peekFirst() != null;
    }

    /**
     * Runs one waiting task and ends one expired task, and returns whether either left this queue. So calls that expire faster
     * than their callbacks run delay neither newer calls nor the failures of other shards.
     */
    boolean runTurn(long nowMillis) {
        boolean hasProgress = runFirstTask(nowMillis);
        RoutedTask expired = expiredTasks.peekFirst();
        if (expired != null) {
            expired.run(nowMillis);
        }
        return hasProgress || expired != null;
    }

    private boolean runFirstTask(long nowMillis) {
        for (int count = 0; count < MAX_EXPIRED_PER_TURN && !isEmpty(); count++) {
            RoutedTask task = Objects.requireNonNull(waitingTasks.peekFirst());
            if (!task.isExpired(nowMillis)) {
                task.run(nowMillis);
                return waitingTasks.peekFirst() != task;
            }
            task.joinList(expiredTasks, false);
        }
        return true;
    }

    void onAttemptSent(long nowMillis) {
        liveAttemptCount++;
        nextProbeMillis = failureCount < FAILURE_BUDGET ? 0 : nowMillis + SilenceDetector.PING_INTERVAL_MILLIS;
    }

    void onAttemptRetired() {
        liveAttemptCount--;
    }

    void onReply(Reply reply, boolean live) {
        // Only a leader that admits appends answers OUT_OF_ORDER.
        if (!(reply instanceof Reply.Failure failure
                && failure.code().isRetriable()
                && failure.code() != ErrorCode.OUT_OF_ORDER)) {
            onLeaderReply();
        } else if (live && appliesToOtherCalls(failure.code())) {
            failureCount = Math.min(failureCount + 1, FAILURE_BUDGET);
            lastCause = failure;
        }
        if (Replies.isSelectiveRefusal(reply)) {
            for (JoinedResolve resolve = joinedResolves.peekFirst();
                    resolve != null;
                    resolve = joinedResolves.peekFirst()) {
                resolve.sendOwnResolve();
            }
        }
    }

    /** Ends probing, because the shard has a working leader. */
    void onLeaderReply() {
        failureCount = 0;
        lastCause = WINDOW_FULL;
    }

    /** Ends every backoff. Without {@code hasNewLeader}, a failing shard only gets its next probe at once. */
    void resumeTasks(boolean hasNewLeader) {
        failureCount = hasNewLeader ? 0 : failureCount;
        nextProbeMillis = 0;
        for (RoutedTask task = backoffTasks.peekFirst(); task != null; task = backoffTasks.peekFirst()) {
            task.leaveList();
            task.resume();
        }
        if (refusedCallQueue != null && refusedCallQueue != this) {
            refusedCallQueue.resumeTasks(hasNewLeader);
        }
    }

    private boolean appliesToOtherCalls(ErrorCode code) {
        return switch (code) {
            case LEADER_CHANGED -> false;
            case UNAVAILABLE -> callClass != CallClass.POLL; // The awaited message has not been delivered yet.
            default -> true;
        };
    }
}
