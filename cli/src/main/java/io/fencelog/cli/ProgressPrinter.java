package io.fencelog.cli;

import java.io.IOException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Prints a line to standard error once a second while a task runs. */
final class ProgressPrinter {
    @FunctionalInterface
    interface Task<T> {
        T run() throws IOException;
    }

    private ProgressPrinter() {}

    @SuppressWarnings("FutureReturnValueIgnored") // The shutdown cancels it.
    static <T> T runWithProgress(Supplier<String> progress, Task<T> task) throws IOException {
        ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
        try {
            timer.scheduleWithFixedDelay(() -> Output.printProgress(progress.get()), 1, 1, TimeUnit.SECONDS);
            return task.run();
        } finally {
            timer.shutdown();
        }
    }
}
