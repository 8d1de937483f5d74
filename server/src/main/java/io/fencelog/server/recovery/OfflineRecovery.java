package io.fencelog.server.recovery;

import io.fencelog.node.Node;
import io.fencelog.node.enrollment.OfflineMetadata;
import io.fencelog.node.generation.GenerationPlanner;
import io.fencelog.protocol.ClusterIdentity;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.raft.Survivor;
import io.fencelog.server.security.AuditLog;
import io.fencelog.server.status.ExpectedCluster;
import io.fencelog.storage.UnsafeRecovery;
import io.fencelog.storage.disk.LocalDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Recovers the data directories of stopped nodes. Unlike a running node, it also uses segments beyond a damaged snapshot. */
public final class OfflineRecovery extends RecoveryProcedure {
    private final List<Path> directories;
    private final @Nullable String instanceId;

    private final Map<Integer, Path> directoryByNode = new TreeMap<>();

    /** The newest copy in any directory; set by {@link #surveyNodes}. */
    private @Nullable ClusterMetadata newestMetadata;

    /** Requires at least one directory. Unless {@code instanceId} is null, the directories must belong to that instance. */
    public OfflineRecovery(List<Path> directories, @Nullable String instanceId) {
        this.directories = directories;
        this.instanceId = instanceId;
    }

    /** Throws {@link IllegalStateException} unless the directories belong to the expected instance. */
    public void checkInstanceId() throws IOException {
        if (instanceId == null) {
            return;
        }
        Set<String> foundIds = new TreeSet<>();
        for (Path directory : directories) {
            try (UnsafeRecovery recovery = UnsafeRecovery.open(new LocalDisk(directory))) {
                Node.findStoredMetadata(recovery.getStorage())
                        .map(metadata -> ClusterIdentity.of(metadata).formatInstanceId())
                        .ifPresent(foundIds::add);
            }
        }
        ExpectedCluster.checkInstanceIds(instanceId, foundIds);
    }

    @Override
    GenerationPlanner surveyNodes(Set<Integer> lostNodeIds) throws IOException {
        checkInstanceId();
        directoryByNode.clear();
        List<Survivor> survivors = new ArrayList<>();
        List<ClusterMetadata> copies = new ArrayList<>();
        for (Path directory : directories) {
            try (UnsafeRecovery recovery = UnsafeRecovery.open(new LocalDisk(directory))) {
                Path duplicate = directoryByNode.put(recovery.getNodeId(), directory);
                if (duplicate != null) {
                    throw new IllegalArgumentException(
                            "%s and %s both belong to node=%d".formatted(duplicate, directory, recovery.getNodeId()));
                }
                ClusterMetadata metadata = Node.findStoredMetadata(recovery.getStorage())
                        .orElseThrow(() -> new IllegalArgumentException(directory + " has never joined a cluster"));
                copies.add(metadata);
                if (!metadata.clusterId().equals(copies.get(0).clusterId())
                        || ClusterIdentity.of(metadata).conflictsWith(ClusterIdentity.of(copies.get(0)))) {
                    throw new IllegalArgumentException(
                            "%s and %s belong to different clusters".formatted(directories.get(0), directory));
                }
                survivors.addAll(recovery.surveyReplicas());
            }
        }

        ClusterMetadata newest = Collections.max(copies, Comparator.comparingLong(ClusterMetadata::version));
        newestMetadata = newest;
        return new GenerationPlanner(
                directoryByNode.keySet(),
                survivors,
                newest.version(),
                newest.nodes().stream().map(NodeInfo::id).toList(),
                newest.placement(),
                List.of());
    }

    @Override
    void startGeneration(GenerationPlanner.Plan plan) throws IOException {
        for (Survivor chosen : plan.chosen()) {
            if (chosen.shard() == ClusterMetadata.METADATA_SHARD) {
                copyNewestMetadata(chosen.nodeId());
            }
        }
        for (Path directory : directories) {
            try (UnsafeRecovery recovery = UnsafeRecovery.open(new LocalDisk(directory))) {
                AuditLog.recordOfflineAction(
                        directory,
                        "start generation=%d on shards=%s"
                                .formatted(
                                        plan.generation(),
                                        plan.chosen().stream()
                                                .map(Survivor::shard)
                                                .toList()));
                for (Survivor chosen : plan.chosen()) {
                    recovery.startGeneration(
                            plan.generation(), chosen, plan.getKeptIndex(chosen.shard()), plan.wholeCopy());
                }
            }
        }
    }

    /** The generation continues from the copy on {@code nodeId}, and then supersedes every other copy. */
    private void copyNewestMetadata(int nodeId) throws IOException {
        try (UnsafeRecovery recovery =
                UnsafeRecovery.open(new LocalDisk(Objects.requireNonNull(directoryByNode.get(nodeId))))) {
            OfflineMetadata.adoptMetadata(recovery.getStorage(), nodeId, Objects.requireNonNull(newestMetadata));
        }
    }
}
