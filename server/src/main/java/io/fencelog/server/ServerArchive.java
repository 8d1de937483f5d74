package io.fencelog.server;

import io.fencelog.backup.NodeArchive;
import io.fencelog.server.config.ArchiveConfig;
import io.fencelog.server.config.ClusterConfig;
import io.fencelog.server.config.Limit;
import io.fencelog.server.net.NodeLoop;
import io.fencelog.storage.objects.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** The stores and threads of a node's {@link NodeArchive}. */
record ServerArchive(NodeArchive archive, List<ObjectStore> stores, ExecutorService workers) implements AutoCloseable {
    private static final int HEAP_BYTES_PER_CACHE_BYTE = 32;

    /** Sends no request, so a node starts during an outage of the store. Returns nothing if {@code config} has no archive. */
    static Optional<ServerArchive> open(
            ClusterConfig config, ServerOptions options, BackgroundThreads threads, NodeLoop loop) throws IOException {
        ArchiveConfig settings = config.archive();
        if (settings == null) {
            return Optional.empty();
        }
        List<ObjectStore> stores = new ArrayList<>();
        for (String location : settings.getAllLocations()) {
            stores.add(options.stores().openStore(location, settings.usesS3PathStyle()));
        }
        // The queue has at most one task for each shard.
        ExecutorService workers = new ThreadPoolExecutor(
                NodeArchive.THREAD_COUNT,
                NodeArchive.THREAD_COUNT,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                threads.createThreadFactory("archive"),
                new ThreadPoolExecutor.DiscardPolicy());
        Executor guardedLoop = loop::executeGuarded;
        NodeArchive archive = new NodeArchive(
                stores,
                options.heapBytes() / HEAP_BYTES_PER_CACHE_BYTE,
                config.getLimit(Limit.MAX_ARCHIVE_READ_BYTES_PER_SECOND),
                workers,
                millis -> millis == 0
                        ? guardedLoop
                        : CompletableFuture.delayedExecutor(millis, TimeUnit.MILLISECONDS, guardedLoop));
        return Optional.of(new ServerArchive(archive, stores, workers));
    }

    @Override
    public void close() throws IOException {
        workers.shutdownNow();
        for (ObjectStore store : stores) {
            store.close();
        }
    }
}
