package io.fencelog.server;

import io.fencelog.node.ApplyWorkers;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Shares apply between the event loop and worker threads. Only a loop that has fallen behind has enough to wake one. */
final class ApplyPool implements ApplyWorkers {
    /** Applying this much takes about as long as two wake-ups of a thread. */
    private static final int BYTES_PER_WORKER = 32 << 10;

    /** The event loop and the WAL writer. */
    private static final int RESERVED_PROCESSORS = 2;

    /** Beyond this, the event loop's own work limits the node. */
    private static final int MAX_WORKERS = 7;

    /** Bounds the input that waits for the node to this many reads of each socket. */
    static final int MAX_READ_PASSES = 8;

    private static final long MAX_POLL_NANOS = 2_000_000;

    private final List<Executor> workers;
    private final SocketWork sockets;

    /** What the event loop does while the workers run. */
    interface SocketWork {
        void writeSockets();

        /** Reads the ready sockets without blocking, and returns whether there were any. The node gets the input later. */
        boolean readSockets();
    }

    ApplyPool(List<Executor> workers, SocketWork sockets) {
        this.workers = workers;
        this.sockets = sockets;
    }

    /** Creates the workers for {@code processorCount}. Each thread starts with its first task. */
    static List<Executor> createWorkers(BackgroundThreads threads, int processorCount) {
        return Stream.generate(() -> threads.createSerialExecutor("apply"))
                .limit(Math.max(0, Math.min(MAX_WORKERS, processorCount - RESERVED_PROCESSORS)))
                .toList();
    }

    @Override
    public int selectWorkerCount(long entryBytes) {
        return (int) Math.min(workers.size(), entryBytes / BYTES_PER_WORKER);
    }

    @Override
    public void runTasks(List<Runnable> tasks, int workerCount) {
        Batch batch = new Batch(tasks);
        int wokenCount = Math.min(workerCount, tasks.size());
        for (int index = 0; index < wokenCount; index++) {
            // A shard tends to return to the same thread, whose cache holds its state.
            int firstTaskIndex = (index + 1) * tasks.size() / (wokenCount + 1);
            workers.get(index).execute(() -> batch.runUnclaimedTasks(firstTaskIndex));
        }
        sockets.writeSockets();
        if (tasks.size() > wokenCount) {
            batch.runUnclaimedTasks(0);
        }
        long startNanos = System.nanoTime();
        int passCount = 0;
        while (!batch.completion.isDone()
                && passCount < MAX_READ_PASSES
                && System.nanoTime() - startNanos < MAX_POLL_NANOS) {
            passCount += sockets.readSockets() ? 1 : 0;
        }
        // The loop never waits for a worker that has yet to get a processor.
        batch.runUnclaimedTasks(0);
        batch.completion.join();
    }

    /** The tasks of one call. Taking a task out of the array claims it. */
    private static final class Batch {
        final CompletableFuture<Void> completion = new CompletableFuture<>();
        private final AtomicReferenceArray<@Nullable Runnable> unclaimed;
        private final AtomicInteger remainingCount;

        Batch(List<Runnable> tasks) {
            unclaimed = new AtomicReferenceArray<>(tasks.toArray(Runnable[]::new));
            remainingCount = new AtomicInteger(tasks.size());
        }

        void runUnclaimedTasks(int firstIndex) {
            try {
                for (int step = 0; step < unclaimed.length(); step++) {
                    Runnable task = unclaimed.getAndSet((firstIndex + step) % unclaimed.length(), null);
                    if (task != null) {
                        task.run();
                        if (remainingCount.decrementAndGet() == 0) {
                            completion.complete(null);
                        }
                    }
                }
            } catch (Throwable e) {
                completion.completeExceptionally(e);
            }
        }
    }
}
