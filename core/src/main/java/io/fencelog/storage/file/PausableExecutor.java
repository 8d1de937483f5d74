package io.fencelog.storage.file;

import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/** An executor whose running task can wait without delaying another executor. */
public record PausableExecutor(Executor executor, Sleeper sleeper) {
    /** Suspends the task that calls it. */
    @FunctionalInterface
    public interface Sleeper {
        /** Waits for each positive result of {@code remainingNanos}, until it returns 0. */
        void sleepWhilePositive(LongSupplier remainingNanos);
    }

    /** For a thread that has other work too, so its tasks never wait. */
    public static PausableExecutor withoutPauses(Executor executor) {
        return new PausableExecutor(executor, remainingNanos -> {});
    }
}
