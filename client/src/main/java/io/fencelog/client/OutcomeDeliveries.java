package io.fencelog.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Counts the outcomes of appends that are on their way through the callback executor, so that closing can wait for them. Thread-safe. */
final class OutcomeDeliveries {
    /** How long a second thread of the executor, if it has one, gets to start a task. */
    private static final long THREAD_START_TIMEOUT_MILLIS = 250;

    private static final ThreadLocal<Boolean> IS_DELIVERING = ThreadLocal.withInitial(() -> false);

    private final AtomicLong pendingCount = new AtomicLong();
    private final CompletableFuture<Boolean> drained = new CompletableFuture<>();
    private volatile boolean isAwaited;

    /** Most appends have the same executor. */
    private volatile @Nullable TrackingExecutor latestExecutor;

    /** Returns an executor that counts each task until {@code executor} has run it. */
    Executor trackTasks(Executor executor) {
        TrackingExecutor latest = latestExecutor;
        if (latest == null || !latest.executor.equals(executor)) {
            latest = new TrackingExecutor(executor);
            latestExecutor = latest;
        }
        return latest;
    }

    /**
     * Blocks until every counted task has ended, or none has for {@code timeoutMillis}: a callback may be waiting for the caller.
     * Returns at once inside such a task. Call it after the last outcome is counted.
     *
     * @param isOnOnlyThread whether the executor has used no thread but the caller's, behind which the tasks are then queued
     */
    void awaitTasks(long timeoutMillis, BooleanSupplier isOnOnlyThread) {
        if (IS_DELIVERING.get()) {
            return;
        }
        isAwaited = true;
        if (pendingCount.get() > 0 && isOnOnlyThread.getAsBoolean()) {
            awaitDrained(THREAD_START_TIMEOUT_MILLIS);
            if (isOnOnlyThread.getAsBoolean()) {
                return;
            }
        }
        long previousCount = Long.MAX_VALUE;
        for (long count = pendingCount.get(); count > 0 && count < previousCount; count = pendingCount.get()) {
            previousCount = count;
            awaitDrained(timeoutMillis);
        }
    }

    private void awaitDrained(long timeoutMillis) {
        drained.copy()
                .completeOnTimeout(false, timeoutMillis, TimeUnit.MILLISECONDS)
                .join();
    }

    private void runTask(Runnable task) {
        boolean wasDelivering = IS_DELIVERING.get();
        IS_DELIVERING.set(true);
        try {
            task.run();
        } finally {
            IS_DELIVERING.set(wasDelivering);
            // The second read covers the tasks that were counted before isAwaited was set.
            if (pendingCount.decrementAndGet() == 0 && isAwaited && pendingCount.get() == 0) {
                drained.complete(true);
            }
        }
    }

    private final class TrackingExecutor implements Executor {
        final Executor executor;

        TrackingExecutor(Executor executor) {
            this.executor = executor;
        }

        @Override
        public void execute(Runnable task) {
            pendingCount.incrementAndGet();
            executor.execute(() -> runTask(task));
        }
    }
}
