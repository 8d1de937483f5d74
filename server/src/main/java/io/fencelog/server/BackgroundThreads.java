package io.fencelog.server;

import io.fencelog.storage.file.PausableExecutor;
import io.fencelog.storage.file.StorageExecutors;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** The threads of one node that may block. A task that throws has lost work, which is fatal. Thread-safe. */
final class BackgroundThreads implements AutoCloseable {
    private static final int CLOSE_TIMEOUT_SECONDS = 5;

    /** The concurrent reads of the key index: 300,000 per second at 0.1 ms each. A thread starts with its first task. */
    private static final int KEY_READER_COUNT = 32;

    private final int nodeId;
    private final Consumer<Throwable> fatalErrorHandler;
    private final Queue<ExecutorService> executors = new ConcurrentLinkedQueue<>();

    /** Their tasks write to the data directory, which the caller of {@link #close} may then delete. */
    private final Queue<ExecutorService> awaitedExecutors = new ConcurrentLinkedQueue<>();

    BackgroundThreads(int nodeId, Consumer<Throwable> fatalErrorHandler) {
        this.nodeId = nodeId;
        this.fatalErrorHandler = fatalErrorHandler;
    }

    /** Waits for a result, and rethrows its exception as it was thrown. */
    static <T> T awaitResult(CompletableFuture<T> result) throws IOException {
        try {
            return result.join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof IOException cause) {
                throw cause;
            }
            if (e.getCause() instanceof UncheckedIOException cause) {
                throw new IOException(cause.getMessage(), cause);
            }
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    /** Runs a step of start-up on its own thread. Its exception goes to the result. */
    <T> CompletableFuture<T> startStep(String name, Callable<T> step) {
        return runStep(step, task -> createThreadFactory(name).newThread(task).start());
    }

    /** Like {@link CompletableFuture#supplyAsync}, for a step that throws checked exceptions. */
    static <T> CompletableFuture<T> runStep(Callable<T> step, Executor executor) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return step.call();
                    } catch (Exception e) {
                        throw new CompletionException(e);
                    }
                },
                executor);
    }

    StorageExecutors createStorageExecutors(Executor eventLoop, BooleanSupplier isLoopHalted) {
        return new StorageExecutors(
                eventLoop,
                createSerialExecutor("wal"),
                createSerialExecutor("segment-writer"),
                createPausableExecutor("snapshot-writer"),
                createPausableExecutor("state-writer"),
                new ThrottledExecutor(createSerialExecutor("reader"), eventLoop, isLoopHalted),
                Stream.generate(() -> createSerialExecutor("key-reader"))
                        .limit(KEY_READER_COUNT)
                        .toList());
    }

    Executor createSerialExecutor(String name) {
        ExecutorService executor = Executors.newSingleThreadExecutor(createThreadFactory(name));
        executors.add(executor);
        return task -> executor.execute(() -> runGuarded(task));
    }

    /** Returns an executor of the task's thread, which drops the tasks that follow {@link #close}. */
    Executor repeatTask(String name, Runnable task, long delayMillis) {
        ScheduledExecutorService executor =
                new ScheduledThreadPoolExecutor(1, createThreadFactory(name), new ThreadPoolExecutor.DiscardPolicy());
        executors.add(executor);
        awaitedExecutors.add(executor);
        executor.scheduleWithFixedDelay(() -> runGuarded(task), delayMillis, delayMillis, TimeUnit.MILLISECONDS);
        return otherTask -> executor.execute(() -> runGuarded(otherTask));
    }

    ThreadFactory createThreadFactory(String name) {
        return task -> {
            Thread thread = new Thread(task, name + "-" + nodeId);
            thread.setDaemon(true);
            return thread;
        };
    }

    /** Interrupts no thread, because an interrupt closes the file channel that the thread is using. */
    @Override
    public void close() {
        executors.forEach(ExecutorService::shutdown);
        try {
            for (ExecutorService executor : awaitedExecutors) {
                executor.awaitTermination(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private PausableExecutor createPausableExecutor(String name) {
        return new PausableExecutor(createSerialExecutor(name), BackgroundThreads::sleepWhilePositive);
    }

    private static void sleepWhilePositive(LongSupplier remainingNanos) {
        for (long nanos = remainingNanos.getAsLong(); nanos > 0; nanos = remainingNanos.getAsLong()) {
            LockSupport.parkNanos(nanos);
        }
    }

    private void runGuarded(Runnable task) {
        try {
            task.run();
        } catch (Throwable e) {
            fatalErrorHandler.accept(e);
        }
    }
}
