package io.fencelog.server;

import io.fencelog.replica.core.ApplyWorkers;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The {@code apply} threads, which share one queue of tasks. */
final class ApplyPool implements ApplyWorkers {
    /** A worker applies this much of the ledger's entries in less than a tick. */
    static final int BYTES_PER_WORKER = 512 << 10;

    /** The event loop and the WAL writer. */
    private static final int RESERVED_PROCESSORS = 2;

    /** Beyond this, the event loop's own work limits the node. */
    private static final int MAX_WORKERS = 7;

    private final List<Executor> workers;
    private final Queue<QueuedTask> tasks = new ConcurrentLinkedQueue<>();

    ApplyPool(List<Executor> workers) {
        this.workers = workers;
    }

    /** Returns null if none of {@code processorCount} is spare. Each thread starts with its first task. */
    static @Nullable ApplyPool create(BackgroundThreads threads, int processorCount) {
        return processorCount <= RESERVED_PROCESSORS
                ? null
                : new ApplyPool(Stream.generate(() -> threads.createSerialExecutor("apply"))
                        .limit(Math.min(MAX_WORKERS, processorCount - RESERVED_PROCESSORS))
                        .toList());
    }

    @Override
    public Task queueTask(Runnable work) {
        QueuedTask task = new QueuedTask(work);
        tasks.add(task);
        return task;
    }

    @Override
    public void startTasks(long entryBytes) {
        for (int index = 0; index < Math.min(workers.size(), 1 + entryBytes / BYTES_PER_WORKER); index++) {
            workers.get(index).execute(this::runTasks);
        }
    }

    private void runTasks() {
        for (QueuedTask task = tasks.poll(); task != null; task = tasks.poll()) {
            task.run();
        }
    }

    /** Only the first thread that calls {@link #run} runs the work. */
    private static final class QueuedTask extends FutureTask<Boolean> implements Task {
        QueuedTask(Runnable work) {
            super(work, true);
        }

        @Override
        public void join() {
            run();
            try {
                get();
            } catch (InterruptedException | ExecutionException e) {
                throw new IllegalStateException("an apply worker did not finish its task", e);
            }
        }
    }
}
