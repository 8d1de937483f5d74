package io.fencelog.server;

import io.fencelog.node.Node;
import io.fencelog.protocol.TimeSource;
import io.fencelog.server.config.NodeConfig;
import io.fencelog.storage.DiskStorage;
import io.fencelog.storage.OfflineStorage;
import io.fencelog.storage.Storage;
import io.fencelog.storage.disk.LocalDisk;
import io.fencelog.storage.file.StorageOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Gives a data directory the storage threads of a node, so that several threads can fill its replicas at once. */
final class ThreadedStorage implements OfflineStorage {
    private static final long MAX_BACKLOG_BYTES = 8 << 20;

    private final Path directory;
    private final CompletableFuture<Void> failure = new CompletableFuture<>();
    private final BackgroundThreads threads;
    private final Executor loop;
    private final DiskStorage storage;
    private final Queue<Runnable> waitingOperations = new ArrayDeque<>();
    private boolean stopped;

    /** Locks and formats the directory of {@code node}. */
    ThreadedStorage(String clusterId, NodeConfig node) throws IOException {
        directory = node.dataDirectory();
        threads = new BackgroundThreads(node.id(), failure::completeExceptionally);
        loop = threads.createSerialExecutor("loop");
        storage = DiskStorage.open(
                new LocalDisk(directory),
                clusterId,
                node.id(),
                StorageOptions.forHeap(0),
                threads.createStorageExecutors(this::submitTask, () -> true),
                TimeSource.SYSTEM);
        threads.repeatTask("tick", () -> submitTask(storage::tick), Node.TICK_MILLIS);
    }

    @Override
    public Storage getStorage() {
        return storage;
    }

    @Override
    public <T> T awaitResult(Consumer<Consumer<T>> operation) throws IOException {
        CompletableFuture<T> result = new CompletableFuture<>();
        submitTask(() -> waitingOperations.add(() -> operation.accept(result::complete)));
        BackgroundThreads.awaitResult(CompletableFuture.anyOf(failure, result));
        return result.join();
    }

    /** Makes every waiting and later operation throw the first {@code cause}. */
    void failOperations(Throwable cause) {
        failure.completeExceptionally(cause);
    }

    @Override
    public void close() throws IOException {
        CompletableFuture.runAsync(() -> stopped = true, loop).join();
        try (threads) {
            storage.close();
        }
    }

    private void submitTask(Runnable task) {
        loop.execute(() -> {
            if (stopped) {
                return;
            }
            task.run();
            if (storage.isFull()) {
                failOperations(
                        new IOException("the free space of dataDirectory=" + directory + " is below the reserve"));
            }
            while (!failure.isDone()
                    && !waitingOperations.isEmpty()
                    && storage.getBacklogBytes() <= MAX_BACKLOG_BYTES) {
                waitingOperations.remove().run();
            }
            storage.flush();
        });
    }
}
