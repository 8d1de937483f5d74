package io.fencelog.storage;

import io.fencelog.protocol.TimeSource;
import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.file.StorageOptions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Runs all storage tasks on the calling thread. */
public final class InlineStorage implements OfflineStorage {
    private static final int MAX_TICKS = 100_000;

    private final DiskStorage storage;

    /** {@code time} must advance between two ticks. */
    public InlineStorage(Disk disk, String clusterId, int nodeId, StorageOptions options, TimeSource time)
            throws IOException {
        storage = DiskStorage.openOffline(disk, clusterId, nodeId, options, time);
    }

    @Override
    public Storage getStorage() {
        return storage;
    }

    @Override
    public <T> T awaitResult(Consumer<Consumer<T>> operation) throws IOException {
        List<T> results = new ArrayList<>();
        operation.accept(results::add);
        for (int tickCount = 0; tickCount < MAX_TICKS; tickCount++) {
            storage.tick();
            storage.finishOfflineWork();
            if (!results.isEmpty()) {
                return results.get(0);
            }
        }
        throw new IOException("the operation did not complete within " + MAX_TICKS + " ticks");
    }

    @Override
    public void close() throws IOException {
        storage.close();
    }
}
