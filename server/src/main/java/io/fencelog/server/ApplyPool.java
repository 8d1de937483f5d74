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

/** The {@code apply} threads, which share the queues of tasks. */
final class ApplyPool implements ApplyWorkers {
    /** A worker applies this much of the ledger's entries in less than a tick. */
    static final int BYTES_PER_WORKER = 512 << 10;

    /** A worker applies this much in about an iteration of a saturated event loop. */
    static final int AWAITED_BYTES_PER_WORKER = 32 << 10;

    /** A hand-off delays the report by an iteration. See journal/cheap-confirmation.md. */
    private static final int HAND_OFF_BYTES = 16 << 10;

    /** The event loop and the WAL writer. */
    private static final int RESERVED_PROCESSORS = 2;

    /** Beyond this, the event loop's own work limits the node. */
    private static final int MAX_WORKERS = 7;

    /** The messages of one entry take up to 16 MiB while it is applied, and no budget knows their size beforehand. */
    private static final long HEAP_BYTES_PER_WORKER = 128 << 20;

    private final List<Executor> workers;
    private final Runnable loopWaker;
    private final Queue<QueuedTask> awaitedTasks = new ConcurrentLinkedQueue<>();
    private final Queue<QueuedTask> otherTasks = new ConcurrentLinkedQueue<>();

    /** @param loopWaker makes the event loop run an iteration */
    ApplyPool(List<Executor> workers, Runnable loopWaker) {
        this.workers = workers;
        this.loopWaker = loopWaker;
    }

    /** Returns null if none of {@code processorCount} is spare. Each thread starts with its first task. */
    static @Nullable ApplyPool create(BackgroundThreads threads, int processorCount, Runnable loopWaker) {
        long heapWorkerCount = Math.max(1, Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_WORKER);
        return processorCount <= RESERVED_PROCESSORS
                ? null
                : new ApplyPool(
                        Stream.generate(() -> threads.createSerialExecutor("apply"))
                                .limit(Math.min(
                                        heapWorkerCount, Math.min(MAX_WORKERS, processorCount - RESERVED_PROCESSORS)))
                                .toList(),
                        loopWaker);
    }

    @Override
    public Task queueTask(Runnable work, boolean isAwaited) {
        QueuedTask task = new QueuedTask(work);
        (isAwaited ? awaitedTasks : otherTasks).add(task);
        return task;
    }

    /** The two kinds take their workers from opposite ends, so that an awaited task seldom finds its worker busy. */
    @Override
    public void startTasks(long entryBytes, boolean isAwaited) {
        long workerCount =
                Math.min(workers.size(), 1 + entryBytes / (isAwaited ? AWAITED_BYTES_PER_WORKER : BYTES_PER_WORKER));
        for (int index = 0; index < workerCount; index++) {
            if (isAwaited) {
                workers.get(workers.size() - 1 - index).execute(this::runAwaitedTasks);
            } else {
                workers.get(index).execute(this::runAllTasks);
            }
        }
    }

    @Override
    public int getHandOffBytes() {
        return HAND_OFF_BYTES;
    }

    private void runAwaitedTasks() {
        QueuedTask task = awaitedTasks.poll();
        if (task != null) {
            for (; task != null; task = awaitedTasks.poll()) {
                task.run();
            }
            loopWaker.run();
        }
    }

    /** A leader may have begun to await any of these tasks since it was queued. */
    private void runAllTasks() {
        runAwaitedTasks();
        for (QueuedTask task = otherTasks.poll(); task != null; task = otherTasks.poll()) {
            task.run();
            runAwaitedTasks();
        }
        loopWaker.run();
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
