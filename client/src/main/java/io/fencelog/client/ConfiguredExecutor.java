package io.fencelog.client;

import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** The application's callback executor, with a record of whether it has used more than one thread. Thread-safe. */
final class ConfiguredExecutor implements Executor {
    private final Executor executor;
    private final AtomicReference<@Nullable Thread> firstThread = new AtomicReference<>();
    private volatile boolean hasSeveralThreads;

    ConfiguredExecutor(Executor executor) {
        this.executor = executor;
    }

    @Override
    public void execute(Runnable callback) {
        try {
            executor.execute(() -> {
                recordThread();
                callback.run();
            });
        } catch (RejectedExecutionException e) {
            callback.run(); // Otherwise its future would never complete.
        }
    }

    /** Returns whether the current thread has run a task, and no other thread has. */
    boolean isOnOnlyThread() {
        return !hasSeveralThreads && Thread.currentThread().equals(firstThread.get());
    }

    private void recordThread() {
        if (!hasSeveralThreads && !isOnOnlyThread() && !firstThread.compareAndSet(null, Thread.currentThread())) {
            hasSeveralThreads = true;
        }
    }
}
