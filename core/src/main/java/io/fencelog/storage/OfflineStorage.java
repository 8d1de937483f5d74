package io.fencelog.storage;

import io.fencelog.protocol.TimeSource;
import io.fencelog.storage.disk.Disk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A data directory whose storage runs on the calling thread, for a tool that fills it before the node's first start. */
public final class OfflineStorage implements AutoCloseable {
    /** Far above the pauses after which storage repeats a step. */
    private static final long TIMEOUT_MILLIS = 60_000;

    private final Disk disk;
    private final TimeSource time;
    private final DiskStorage storage;

    /** Locks and formats the directory. Changes are durable when {@link #close} returns. */
    public OfflineStorage(Disk disk, String clusterId, int nodeId, StorageOptions options, TimeSource time)
            throws IOException {
        this.disk = disk;
        this.time = time;
        storage = DiskStorage.openOffline(disk, clusterId, nodeId, options, time);
    }

    public Storage getStorage() {
        return storage;
    }

    /** Runs the pending writes and the background work that is due. */
    public void finishWrites() throws IOException {
        storage.tick();
        storage.finishOfflineWork();
        if (storage.isFull()) {
            throw new IOException("the free space of dataDirectory=" + disk + " is below the reserve");
        }
    }

    /** Starts {@code operation}, and returns what it passes to its callback. */
    public <T> T awaitResult(Consumer<Consumer<T>> operation) throws IOException {
        List<T> results = new ArrayList<>();
        operation.accept(results::add);
        finishWrites();
        for (long startMillis = time.getMonotonicMillis(); results.isEmpty(); ) {
            if (time.getMonotonicMillis() - startMillis >= TIMEOUT_MILLIS) {
                throw new IOException("a write to dataDirectory=" + disk + " makes no progress");
            }
            finishWrites();
        }
        return results.get(0);
    }

    /** Starts {@code operation}, and returns when it has run its callback. */
    public void awaitCompletion(Consumer<Runnable> operation) throws IOException {
        this.<Boolean>awaitResult(callback -> operation.accept(() -> callback.accept(true)));
    }

    @Override
    public void close() throws IOException {
        storage.close();
    }
}
