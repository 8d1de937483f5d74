package io.fencelog.server;

import io.fencelog.api.internal.Futures;
import io.fencelog.backup.Backup;
import io.fencelog.backup.BackupManifest;
import io.fencelog.backup.NodeRestorer;
import io.fencelog.protocol.ClusterIdentity;
import io.fencelog.protocol.TimeSource;
import io.fencelog.server.config.ClusterConfig;
import io.fencelog.server.config.NodeConfig;
import io.fencelog.server.security.AuditLog;
import io.fencelog.storage.OfflineStorage;
import io.fencelog.storage.StorageOptions;
import io.fencelog.storage.disk.LocalDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** Takes the place of {@link ClusterInitializer} for a new cluster that continues from a backup. */
public final class ClusterRestorer {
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
        try (OfflineStorage storage = new OfflineStorage(
                new LocalDisk(directory), clusterId, node.id(), StorageOptions.forHeap(0), TimeSource.SYSTEM)) {
            formattedDirectories.add(directory);
            AuditLog.recordOfflineAction(
                    directory,
                    "restore backup=%d of instanceId=%s"
                            .formatted(
                                    getManifest().number(),
                                    ClusterIdentity.of(getManifest().metadata()).formatInstanceId()));
            restorer.restoreNode(storage, node.id(), restoredBytes::addAndGet);
        }
        return directory;
    }

    private static void deleteFiles(Path directory) throws IOException {
        try (Stream<Path> paths = Files.list(directory)) {
            for (Path path : paths.filter(Files::isRegularFile).toList()) {
                Files.delete(path);
            }
        }
    }
}
