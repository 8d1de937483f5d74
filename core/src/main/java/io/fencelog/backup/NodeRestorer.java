package io.fencelog.backup;

import io.fencelog.api.StateMachine;
import io.fencelog.node.Node;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.ClusterVersion;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.Setting;
import io.fencelog.raft.DiskTrust;
import io.fencelog.raft.HardState;
import io.fencelog.storage.OfflineStorage;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Makes an empty data directory a founding member of a cluster that continues from a backup. All replicas of a shard get the
 * same log, whenever each is restored, so any majority can start. The generation cannot come from the clocks of those separate
 * runs: the terms only mark the shards as awaiting one, and the new cluster's metadata shard chooses it.
 */
public final class NodeRestorer {
    private final Backup backup;
    private final ClusterMetadata metadata;
    private final Supplier<StateMachine> machines;

    /** Throws unless {@code backup} has all its files, and fits the {@code initial} metadata of the new cluster. */
    public NodeRestorer(Backup backup, ClusterMetadata initial, Supplier<StateMachine> machines) {
        this.backup = backup;
        this.machines = machines;
        ClusterMetadata original = backup.getManifest().metadata();
        if (initial.shardCount() != original.shardCount()
                || !initial.stateMachine().equals(original.stateMachine())) {
            throw backup.directory.createFailure(
                    "is from a cluster with shards=%d and stateMachine=%s, but the new cluster has shards=%d and stateMachine=%s"
                            .formatted(
                                    original.shardCount(),
                                    original.stateMachine(),
                                    initial.shardCount(),
                                    initial.stateMachine()));
        }
        backup.checkComplete();
        metadata = initial.withSettings(createSettings(backup));
    }

    /** Returns the bytes of the backup that the shards of {@code nodeId} need. */
    public long countBytes(int nodeId) {
        return findShards(nodeId).stream().mapToLong(backup::countRestoredBytes).sum();
    }

    /** Different shards may be restored concurrently. {@code progress} receives the size of each part that was restored. */
    public void restoreShard(OfflineStorage storage, int shard, LongConsumer progress) throws IOException {
        new ShardRestorer(backup, shard, metadata, storage, progress).restoreShard(machines.get(), getTerm());
    }

    /** Follows the last shard. Until these writes, an interrupted restore leaves only untrusted replicas. */
    public void finishNode(OfflineStorage storage, int nodeId) throws IOException {
        HardState trusted = new HardState(getTerm(), NodeInfo.NO_NODE, DiskTrust.INTACT);
        storage.runOnLoop(() -> {
            storage.getStorage().getShards().values().forEach(store -> store.saveHardState(trusted));
            Node.bootstrap(
                    storage.getStorage(),
                    nodeId,
                    metadata,
                    ClusterVersion.of(metadata).replicatedFormat());
        });
    }

    /** The first term of a generation belongs to a sole voter that an operator chose, which ignores evidence of loss. */
    private long getTerm() {
        return Generation.getBase(metadata.getGeneration()) + 1;
    }

    public List<Integer> findShards(int nodeId) {
        return IntStream.range(0, metadata.shardCount())
                .filter(shard -> metadata.getPlacement(shard).contains(nodeId))
                .boxed()
                .toList();
    }

    private static SortedMap<String, Long> createSettings(Backup backup) {
        BackupManifest manifest = backup.getManifest();
        SortedMap<String, Long> settings = new TreeMap<>(manifest.metadata().settings());
        settings.keySet()
                .retainAll(Arrays.stream(Setting.values()).map(Setting::getKey).toList());
        long previous = manifest.cuts().stream()
                .mapToLong(BackupManifest.ShardCut::generation)
                .reduce(manifest.metadata().getGeneration(), Math::max);
        long generation = Math.max(Generation.MIN, previous + 1);
        settings.put(ClusterMetadata.GENERATION_KEY, generation);
        for (int shard = 0; shard < manifest.cuts().size(); shard++) {
            settings.put(ClusterMetadata.getGenerationKey(shard), generation);
        }
        settings.put(ClusterMetadata.RESTORED_BACKUP_KEY, backup.checksum);
        manifest.metadata().settings().forEach((key, value) -> {
            if (key.startsWith(ClusterMetadata.SOURCE_KEY_PREFIX)) {
                settings.put(key, value);
            }
        });
        settings.put(ClusterMetadata.getSourceKey(backup.directory.getInstanceId()), previous);
        return settings;
    }
}
