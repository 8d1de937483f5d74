package io.fencelog.client.core;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.Reply;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * The tasks that wait to send to one shard. While the shard has no majority, only probes are sent, so an outage costs the
 * same for any number of sessions. Afterwards the tasks resume as fast as the shard answers, sessions first. See
 * journal/after-an-outage.md.
 */
final class WaitingTasks {
    /** Longer than a failover, in which every task retries by itself. */
    static final int OUTAGE_MILLIS = 250;

    static final int PROBE_INTERVAL_MILLIS = 50;

    /** Tasks resume while the shard has fewer unanswered attempts than this. */
    static final int RESUME_WINDOW = 256;

    /** Guarantees progress while polls or new calls fill the window. */
    private static final int MIN_RESUMED_PER_TICK = 1;

    private final TaskQueue sessions = new TaskQueue();
    private final TaskQueue calls = new TaskQueue();
    private int inFlightCount;

    /** The time of the first {@code NO_QUORUM} since the shard last answered. */
    private long failingSinceMillis = Long.MAX_VALUE;

    private boolean outage;
    private long nextProbeMillis;

    void addTask(RoutedTask task) {
        getQueue(task).tasks.add(task);
    }

    /** Called once after each {@link #addTask}, when the task runs. */
    void removeTask(RoutedTask task) {
        TaskQueue queue = getQueue(task);
        if (!queue.tasks.remove(task)) {
            queue.resumedCount--;
        }
    }

    /** Returns whether a task may send now. During an outage, that makes its attempt the probe. */
    boolean tryAcquireAttempt(long nowMillis) {
        if (outage) {
            if (nowMillis < nextProbeMillis) {
                return false;
            }
            nextProbeMillis = nowMillis + PROBE_INTERVAL_MILLIS;
        }
        return true;
    }

    void onAttemptSent() {
        inFlightCount++;
    }

    void onReply(Reply reply, long nowMillis) {
        inFlightCount = Math.max(0, inFlightCount - 1);
        ErrorCode code = reply instanceof Reply.Failure failure ? failure.code() : null;
        if (code == ErrorCode.NO_QUORUM) {
            failingSinceMillis = Math.min(failingSinceMillis, nowMillis);
            outage = nowMillis - failingSinceMillis >= OUTAGE_MILLIS;
        } else if (code != ErrorCode.LEADER_CHANGED) {
            failingSinceMillis = Long.MAX_VALUE;
            if (outage) {
                endOutage();
            }
        }
    }

    /** Reports that the shard has answered or has a new leader. */
    void endOutage() {
        outage = false;
        // Attempts at a silent node, and polls, would otherwise fill the window.
        inFlightCount = 0;
        failingSinceMillis = Long.MAX_VALUE;
        resumeTasks();
    }

    /** Ends the backoff of every task, at the shard's pace. During an outage it only sends a probe. */
    void resumeTasks() {
        sessions.dueCount = sessions.tasks.size();
        calls.dueCount = calls.tasks.size();
        nextProbeMillis = Long.MIN_VALUE;
        resumeDueTasks(nextProbeMillis);
    }

    /** Schedules every task at once, because the client has stopped. */
    void releaseTasks() {
        sessions.resumeOldest(Integer.MAX_VALUE);
        calls.resumeOldest(Integer.MAX_VALUE);
    }

    /** Called at each tick. */
    void resumeDueTasks(long nowMillis) {
        if (!outage) {
            sessions.resumeDue(RESUME_WINDOW - countActiveTasks());
            // Calls leave most of the window to sessions, whose Resolves would otherwise queue behind theirs.
            calls.resumeDue(RESUME_WINDOW / 4 - countActiveTasks());
        } else if (nowMillis >= nextProbeMillis) {
            (sessions.tasks.isEmpty() ? calls : sessions).resumeOldest(1);
        }
    }

    private int countActiveTasks() {
        return inFlightCount + sessions.resumedCount + calls.resumedCount;
    }

    private TaskQueue getQueue(RoutedTask task) {
        return task instanceof SessionWriter ? sessions : calls;
    }

    private static final class TaskQueue {
        final Set<RoutedTask> tasks = new LinkedHashSet<>();

        /** How many of the oldest tasks have yet to learn that the route has changed. */
        int dueCount;

        /** The tasks that were resumed and have yet to run. */
        int resumedCount;

        void resumeDue(int freeCount) {
            int taskCount = Math.min(dueCount, Math.max(MIN_RESUMED_PER_TICK, freeCount));
            resumeOldest(taskCount);
            dueCount = Math.min(dueCount - taskCount, tasks.size());
        }

        void resumeOldest(int maxCount) {
            for (int taskCount = 0; taskCount < maxCount && !tasks.isEmpty(); taskCount++) {
                Iterator<RoutedTask> iterator = tasks.iterator();
                iterator.next().resume();
                iterator.remove();
                resumedCount++;
            }
        }
    }
}
