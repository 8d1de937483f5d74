import io.fencelog.storage.file.PausableExecutor;
import io.fencelog.storage.file.StorageExecutors;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** The storage threads of a node, with the calling thread as the event loop. */
final class StorageThreads {
    private static final long TICK_NANOS = 5_000_000;

    final StorageExecutors executors;

    private final BlockingQueue<Runnable> completions = new LinkedBlockingQueue<>();
    private long nextTickNanos = System.nanoTime();

    StorageThreads(int keyReaderCount) {
        executors = new StorageExecutors(
                completions::add,
                createExecutor("wal"),
                createExecutor("segment-writer"),
                PausableExecutor.withoutPauses(createExecutor("snapshot-writer")),
                PausableExecutor.withoutPauses(createExecutor("state-writer")),
                createExecutor("reader"),
                Stream.generate(() -> createExecutor("key-reader"))
                        .limit(keyReaderCount)
                        .toList());
    }

    /** Runs the completions that have arrived, after waiting up to {@code timeoutMicros} for one, and {@code tick} if it is due. */
    void runIteration(long timeoutMicros, Runnable tick) throws InterruptedException {
        Runnable completion = completions.poll(timeoutMicros, TimeUnit.MICROSECONDS);
        for (; completion != null; completion = completions.poll()) {
            completion.run();
        }
        if (System.nanoTime() - nextTickNanos >= 0) {
            nextTickNanos = System.nanoTime() + TICK_NANOS;
            tick.run();
        }
    }

    void runUntil(BooleanSupplier condition, Runnable tick) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            runIteration(1000, tick);
        }
    }

    private static Executor createExecutor(String name) {
        return Executors.newSingleThreadExecutor(task -> {
            Thread thread = new Thread(task, name);
            thread.setDaemon(true);
            thread.setUncaughtExceptionHandler((failed, error) -> {
                error.printStackTrace();
                Runtime.getRuntime().halt(1);
            });
            return thread;
        });
    }
}
