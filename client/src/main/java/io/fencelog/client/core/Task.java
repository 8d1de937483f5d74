package io.fencelog.client.core;

import org.jspecify.annotations.Nullable;

/** Work that a {@link Scheduler} runs on request and when its timer is due. A task that makes progress has no timer. */
abstract class Task {
    static final long NO_TIMER = Long.MAX_VALUE;

    /** Whether this task is in the scheduler's ready queue. */
    boolean scheduled;

    // These two belong to Scheduler.setTimer.
    long timerMillis = NO_TIMER;

    TaskList<Task>.@Nullable Entry timerEntry;

    private final Scheduler scheduler;
    private long awaitedMillis;

    Task(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Does whatever is due. It may be called at any time, and must await again every time that it still needs. */
    abstract void advance(long nowMillis);

    void run(long nowMillis) {
        awaitedMillis = NO_TIMER;
        advance(nowMillis);
        if (awaitedMillis != timerMillis) {
            scheduler.setTimer(this, awaitedMillis);
        }
    }

    /** Calls {@link #advance} in a later flush. */
    final void schedule() {
        if (!scheduled) {
            scheduled = true;
            scheduler.addReadyTask(this);
        }
    }

    /** Returns whether {@code dueMillis} has passed. If not, {@link #advance} is called again when it has. */
    final boolean awaitTime(long dueMillis, long nowMillis) {
        if (nowMillis < dueMillis) {
            awaitedMillis = Math.min(awaitedMillis, dueMillis);
        }
        return nowMillis >= dueMillis;
    }
}
