package io.fencelog.client;

import io.fencelog.client.core.ClientCore;
import io.fencelog.protocol.TimeSource;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.Deque;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The default threads on which futures complete. Thread-safe.
 *
 * <p>Callbacks may block on other futures of the client, so one bounded pool could deadlock. A call made by a callback
 * that is still running therefore completes in the pool of the next nesting depth. For any other dependency, a pool
 * that makes no progress gets spare threads, at growing intervals. See journal/client-callbacks.md.
 */
final class CallbackPools {
    private static final int THREADS_PER_DEPTH = 16;
    private static final int MAX_DEPTH = 4;
    private static final int STARVATION_MILLIS = 100;
    private static final ThreadLocal<@Nullable Callback> RUNNING_CALLBACK = new ThreadLocal<>();

    private final Map<Integer, Pool> poolsByDepth = new ConcurrentHashMap<>();

    private final Thread ioThread;
    private final Executor outermostExecutor;

    /** The tasks that {@code ioThread} adds wait for its next {@link #dispatchTasks}. */
    CallbackPools(Thread ioThread) {
        this.ioThread = ioThread;
        outermostExecutor = createExecutor(null);
    }

    /** Wakes one thread per pool for all tasks of an iteration, since a wakeup costs more than an append. */
    void dispatchTasks() {
        poolsByDepth.values().forEach(Pool::dispatchTasks);
    }

    /** Returns the executor for the results of a call that the current thread starts. */
    Executor createExecutor() {
        Callback caller = RUNNING_CALLBACK.get();
        return caller == null ? outermostExecutor : createExecutor(caller);
    }

    private Executor createExecutor(@Nullable Callback caller) {
        return task -> {
            Callback parent = caller;
            while (parent != null && parent.finished) {
                parent = parent.parent;
            }
            Callback callback = new Callback(parent);
            poolsByDepth
                    .computeIfAbsent(callback.depth, depth -> new Pool())
                    .addTask(() -> callback.run(task), ioThread.equals(Thread.currentThread()));
        };
    }

    /** Called regularly by one thread. */
    void checkProgress(long nowMillis) {
        poolsByDepth.values().forEach(pool -> pool.checkProgress(nowMillis));
    }

    /** Blocks until every queued task has started, and lets the threads end. Later tasks run in the thread that adds them. */
    void shutDown() {
        dispatchTasks();
        awaitEmptyQueues();
        poolsByDepth.values().forEach(pool -> pool.threads.shutdown());
        awaitEmptyQueues();
    }

    /** A task behind blocked callbacks still needs a spare thread. */
    private void awaitEmptyQueues() {
        while (poolsByDepth.values().stream().anyMatch(pool -> !pool.tasks.isEmpty())) {
            checkProgress(TimeSource.SYSTEM.getMonotonicMillis());
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(ClientCore.TICK_MILLIS));
        }
    }

    private static final class Callback {
        /** The callback that may be waiting for this one. */
        final @Nullable Callback parent;

        final int depth;
        volatile boolean finished;

        Callback(@Nullable Callback parent) {
            this.parent = parent;
            depth = parent == null ? 0 : parent.depth + 1;
        }

        void run(Runnable task) {
            Callback outer = RUNNING_CALLBACK.get();
            RUNNING_CALLBACK.set(depth < MAX_DEPTH ? this : parent);
            try {
                task.run();
            } finally {
                finished = true;
                RUNNING_CALLBACK.set(outer);
            }
        }
    }

    private static final class Pool {
        /** Starts no thread in place of one that blocks. */
        final ForkJoinPool threads = new ForkJoinPool(
                THREADS_PER_DEPTH,
                ForkJoinPool.defaultForkJoinWorkerThreadFactory,
                null,
                true,
                0,
                THREADS_PER_DEPTH,
                1,
                pool -> true,
                1,
                TimeUnit.MINUTES);

        private final Deque<Runnable> tasks = new ConcurrentLinkedDeque<>();

        /** Whether {@link #threads} has a call of {@link #drainTasks} that has not started. */
        private final AtomicBoolean drainRequested = new AtomicBoolean();

        private volatile boolean progressed = true;
        private long progressMillis;
        private int spareCount;

        void dispatchTasks() {
            if (!tasks.isEmpty()) {
                requestDrain();
            }
        }

        void addTask(Runnable task, boolean isDeferred) {
            tasks.add(task);
            if (!isDeferred) {
                requestDrain();
            }
            if (threads.isShutdown() && tasks.removeLastOccurrence(task)) {
                task.run();
            }
        }

        void checkProgress(long nowMillis) {
            if (progressed || tasks.isEmpty()) {
                progressed = false;
                progressMillis = nowMillis;
                spareCount = tasks.isEmpty() ? 0 : spareCount;
            } else if (nowMillis - progressMillis >= STARVATION_MILLIS * (spareCount + 1L)) {
                progressMillis = nowMillis;
                Supplier<@Nullable Runnable> source = spareCount++ % 2 == 0 ? tasks::pollLast : tasks::pollFirst;
                new DefaultThreadFactory("fencelog-callback", true)
                        .newThread(() -> runAllTasks(source))
                        .start();
            }
        }

        private void requestDrain() {
            if (!drainRequested.get() && !drainRequested.getAndSet(true)) {
                try {
                    threads.execute(this::drainTasks);
                } catch (RejectedExecutionException e) {
                    // The flag stays set, which ends the recursion. Later tasks see the shutdown, and run in addTask.
                    runAllTasks(tasks::pollFirst);
                }
            }
        }

        private void drainTasks() {
            drainRequested.set(false);
            runAllTasks(this::takeOldestTask);
        }

        /** The task may block, so another thread is requested for those behind it. */
        private @Nullable Runnable takeOldestTask() {
            if (!progressed) {
                progressed = true;
            }
            Runnable task = tasks.pollFirst();
            if (task != null && !drainRequested.get() && !tasks.isEmpty()) {
                requestDrain();
            }
            return task;
        }

        private static void runAllTasks(Supplier<@Nullable Runnable> source) {
            for (Runnable task = source.get(); task != null; task = source.get()) {
                task.run();
            }
        }
    }
}
