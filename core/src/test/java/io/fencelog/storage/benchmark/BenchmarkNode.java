package io.fencelog.storage.benchmark;

import io.fencelog.protocol.TimeSource;
import io.fencelog.storage.DiskStorage;
import io.fencelog.storage.disk.LocalDisk;
import io.fencelog.storage.file.StorageExecutors;
import io.fencelog.storage.file.StorageOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/** A {@link DiskStorage} with default options on a real directory. The calling thread is its event loop. */
final class BenchmarkNode implements AutoCloseable {
    private static final long TICK_NANOS = 5_000_000;

    final DiskStorage storage;

    private final BlockingQueue<Runnable> completions = new LinkedBlockingQueue<>();
    private final List<ExecutorService> threads =
            Stream.generate(Executors::newSingleThreadExecutor).limit(4).toList();
    private long nextTickNanos = System.nanoTime();

    BenchmarkNode(Path directory, LongConsumer syncNanosListener) throws IOException {
        storage = DiskStorage.open(
                new LocalDisk(directory),
                "benchmark",
                1,
                StorageOptions.forHeap(Runtime.getRuntime().maxMemory()),
                new StorageExecutors(completions::add, threads.get(0), threads.get(1), threads.get(2), threads.get(3)),
                TimeSource.SYSTEM);
        storage.getScheduler().commits.setSyncListener(syncNanosListener);
    }

    /** Flushes, waits for a completion at most until {@code deadlineNanos} or the next tick, and runs what is due. */
    void runIteration(long deadlineNanos) throws InterruptedException {
        storage.flush();
        long timeoutNanos = Math.min(deadlineNanos, nextTickNanos) - System.nanoTime();
        for (Runnable task = completions.poll(timeoutNanos, TimeUnit.NANOSECONDS);
                task != null;
                task = completions.poll()) {
            task.run();
        }
        if (System.nanoTime() >= nextTickNanos) {
            nextTickNanos = System.nanoTime() + TICK_NANOS;
            storage.tick();
        }
    }

    <T> T awaitResult(Consumer<Consumer<T>> operation) throws InterruptedException {
        AtomicReference<T> result = new AtomicReference<>();
        operation.accept(result::set);
        while (result.get() == null) {
            runIteration(Long.MAX_VALUE);
        }
        return result.get();
    }

    void awaitCallback(Consumer<Runnable> operation) throws InterruptedException {
        this.<Boolean>awaitResult(callback -> operation.accept(() -> callback.accept(true)));
    }

    @Override
    public void close() throws IOException {
        storage.close();
        threads.forEach(ExecutorService::shutdown);
    }
}
