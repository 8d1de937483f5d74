package io.fencelog.storage.file;

import io.fencelog.protocol.TimeSource;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Keeps writes out of the WAL until the data that they would make look redundant is set aside. Without space for that, the
 * node acknowledges nothing. Event loop only.
 */
public final class WriteBarrier {
    private final Queue<Step> failedSteps = new ArrayDeque<>();
    private final TimeSource time;
    private int unfinishedCount;
    private long startMillis;
    private long retryMillis;

    /** Repeatable work, which passes false to {@code completion} if space ran out. */
    @FunctionalInterface
    public interface Step {
        void start(Consumer<Boolean> completion);
    }

    WriteBarrier(TimeSource time) {
        this.time = time;
    }

    /** No later write becomes durable before {@code step} has succeeded. */
    public void runBeforeLaterWrites(Step step) {
        if (unfinishedCount++ == 0) {
            startMillis = time.getMonotonicMillis();
        }
        startStep(step);
    }

    public void runBeforeLaterWrites(TaskRunner runner, TaskRunner.IoTask task) {
        runBeforeLaterWrites(completion -> runner.submit(() -> TaskRunner.tryRun(task), completion));
    }

    public boolean isBlocking() {
        return unfinishedCount > 0;
    }

    public long getBlockedMillis() {
        return isBlocking() ? time.getMonotonicMillis() - startMillis : 0;
    }

    public void tick(long nowMillis) {
        if (!failedSteps.isEmpty() && nowMillis >= retryMillis) {
            startStep(failedSteps.remove());
        }
    }

    private void startStep(Step step) {
        step.start(hasSucceeded -> {
            if (hasSucceeded) {
                unfinishedCount--;
            } else {
                failedSteps.add(step);
                retryMillis = time.getMonotonicMillis() + StorageContext.RETRY_MILLIS;
            }
        });
    }
}
