package io.fencelog.server.net;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongSupplier;

/**
 * Work of the event loop that no commit waits for. It runs in slices between iterations, so that a burst of it delays
 * each step of a commit by one slice at most. See journal/other-paths.md.
 */
final class DeferredTasks {
    static final long MIN_SLICE_NANOS = 100_000;

    private final LongSupplier nanoClock;
    private final Runnable flush;
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private long waitStartNanos;

    /** {@code flush} sends the output of a slice. */
    DeferredTasks(LongSupplier nanoClock, Runnable flush) {
        this.nanoClock = nanoClock;
        this.flush = flush;
    }

    void addTask(Runnable task) {
        if (tasks.isEmpty()) {
            waitStartNanos = nanoClock.getAsLong();
        }
        tasks.add(task);
    }

    boolean isEmpty() {
        return tasks.isEmpty();
    }

    /** Runs tasks for half as long as they waited since the last slice, so that they get a third of a saturated loop. */
    void runSlice() {
        if (tasks.isEmpty()) {
            return;
        }
        long startNanos = nanoClock.getAsLong();
        long sliceNanos = Math.max(MIN_SLICE_NANOS, (startNanos - waitStartNanos) / 2);
        do {
            tasks.remove().run();
        } while (!tasks.isEmpty() && nanoClock.getAsLong() - startNanos < sliceNanos);
        flush.run();
        waitStartNanos = nanoClock.getAsLong();
    }
}
