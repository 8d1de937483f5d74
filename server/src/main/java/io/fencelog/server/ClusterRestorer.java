package io.fencelog.server;

import io.fencelog.api.internal.Futures;
import io.fencelog.backup.Backup;
import io.fencelog.backup.BackupManifest;
import io.fencelog.backup.NodeRestorer;
import io.fencelog.protocol.ClusterIdentity;
import io.fencelog.server.config.ClusterConfig;
import io.fencelog.server.config.NodeConfig;
import io.fencelog.server.security.AuditLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** Takes the place of {@link ClusterInitializer} for a new cluster that continues from a backup. */
public final class ClusterRestorer {
    /** Each has its state on the heap. More would only wait for the storage threads. */
    private static final int CONCURRENT_SHARDS = 4;

    private final Backup backup;
    private final AtomicLong restoredBytes = new AtomicLong();
    private volatile long totalBytes;

    public ClusterRestorer(Backup backup) {
        this.backup = backup;
    }

    /** Fills the empty data directories of {@code nodeIds}. After a failure, all of them are empty again. */
    public void restoreNodes(ClusterConfig config, List<Integer> nodeIds) throws IOException {
        NodeRestorer restorer =
                new NodeRestorer(backup, ClusterInitializer.createMetadata(config), StateMachines.loadFactory(config));
        List<NodeConfig> nodes = ClusterInitializer.checkNodes(config, nodeIds);
        totalBytes =
                nodes.stream().mapToLong(node -> restorer.countBytes(node.id())).sum();
        Queue<Path> formattedDirectories = new ConcurrentLinkedQueue<>();
        try {
            BackgroundThreads.awaitResult(Futures.collectResults(nodes.stream()
                    .map(node -> BackgroundThreads.runStep(
                            () -> restoreNode(restorer, config.clusterId(), node, formattedDirectories),
                            ForkJoinPool.commonPool()))
                    .toList()));
        } catch (IOException | RuntimeException e) {
            for (Path directory : formattedDirectories) {
                deleteFiles(directory);
            }
            throw e;
        }
    }

    public BackupManifest getManifest() {
        return backup.getManifest();
    }

    /** Any thread may call this. */
    public String describeProgress() {
        return "restored %,d of %,d MB".formatted(restoredBytes.get() / 1_000_000, totalBytes / 1_000_000);
    }

    private Path restoreNode(NodeRestorer restorer, String clusterId, NodeConfig node, Queue<Path> formattedDirectories)
            throws IOException {
        Path directory = node.dataDirectory();
        ExecutorService executor = Executors.newFixedThreadPool(CONCURRENT_SHARDS);
        try (ThreadedStorage storage = new ThreadedStorage(clusterId, node)) {
            formattedDirectories.add(directory);
            AuditLog.recordOfflineAction(
                    directory,
                    "restore backup=%d of instanceId=%s"
                            .formatted(
                                    getManifest().number(),
                                    ClusterIdentity.of(getManifest().metadata()).formatInstanceId()));
            Futures.await(Futures.collectResults(restorer.findShards(node.id()).stream()
                    .map(shard -> CompletableFuture.runAsync(() -> restoreShard(restorer, storage, shard), executor))
                    .toList()));
            restorer.finishNode(storage, node.id());
        } finally {
            executor.shutdown();
        }
        return directory;
    }

    /** A failure ends the other shards too, and {@link NodeRestorer#finishNode} then throws it. */
    private void restoreShard(NodeRestorer restorer, ThreadedStorage storage, int shard) {
        try {
            restorer.restoreShard(storage, shard, restoredBytes::addAndGet);
        } catch (IOException | RuntimeException e) {
            storage.failOperations(e);
        }
    }

    private static void deleteFiles(Path directory) throws IOException {
        try (Stream<Path> paths = Files.list(directory)) {
            for (Path path : paths.filter(Files::isRegularFile).toList()) {
                Files.delete(path);
            }
        }
    }
}
