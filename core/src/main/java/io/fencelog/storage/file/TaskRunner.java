package io.fencelog.storage.file;

import io.fencelog.storage.disk.DiskFullException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Runs file I/O on one serial executor and passes results to the event loop. Thread-safe. */
public final class TaskRunner {
    private final Executor executor;
    private final Executor eventLoop;

    /**
     * Invariant: no task runs after one has failed. The kernel may drop the data of a failed fsync and report success
     * for the next, which would acknowledge lost bytes.
     */
    private volatile boolean hasFailed;

    private volatile boolean isStopped;

    /** File I/O with a result. */
    @FunctionalInterface
    public interface IoSupplier<T> {
        T get() throws IOException;
    }

    /** File I/O without a result. */
    @FunctionalInterface
    public interface IoTask {
        void run() throws IOException;
    }

    TaskRunner(Executor executor, Executor eventLoop) {
        this.executor = executor;
        this.eventLoop = eventLoop;
    }

    /** Runs {@code task} on the calling thread, and returns no result if space ran out. */
    public static <T> Optional<T> runUnlessFull(IoSupplier<T> task) throws IOException {
        try {
            return Optional.of(task.get());
        } catch (DiskFullException e) {
            return Optional.empty();
        }
    }

    /** Runs {@code task} on the calling thread, and returns false if space ran out. */
    public static boolean tryRun(IoTask task) throws IOException {
        return runUnlessFull(() -> {
                    task.run();
                    return true;
                })
                .isPresent();
    }

    public void execute(IoTask task) {
        executor.execute(() -> runTask(task));
    }

    /** Runs {@code task}, then {@code callback} on the event loop. */
    public void execute(IoTask task, Runnable callback) {
        execute(() -> {
            task.run();
            postCompletion(callback);
        });
    }

    /** Runs {@code task}, then {@code callback} with its result on the event loop. */
    public <T> void submit(IoSupplier<T> task, Consumer<T> callback) {
        execute(() -> {
            T result = task.get();
            postCompletion(() -> callback.accept(result));
        });
    }

    /** Runs {@code callback} on the event loop, unless storage is closed by then. */
    public void postCompletion(Runnable callback) {
        if (!isStopped) {
            eventLoop.execute(() -> {
                if (!isStopped) {
                    callback.run();
                }
            });
        }
    }

    /** Cancels queued tasks and completions, then runs {@code lastTask} once the running task has ended. */
    public CompletableFuture<Void> stop(IoTask lastTask) {
        isStopped = true;
        return CompletableFuture.runAsync(
                () -> {
                    if (hasFailed) {
                        throw new IllegalStateException("an earlier storage task failed, so writes may be lost");
                    }
                    runUnchecked(lastTask);
                },
                executor);
    }

    private void runTask(IoTask task) {
        if (!isStopped && !hasFailed) {
            hasFailed = true;
            runUnchecked(task);
            hasFailed = false;
        }
    }

    private static void runUnchecked(IoTask task) {
        try {
            task.run();
        } catch (IOException e) {
            throw new UncheckedIOException("storage I/O failed; check the disk, then restart the node", e);
        }
    }
}
