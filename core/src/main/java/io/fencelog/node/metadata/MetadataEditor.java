package io.fencelog.node.metadata;

import io.fencelog.api.Limits;
import io.fencelog.protocol.ClusterIdentity;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.Setting;
import io.fencelog.protocol.admin.MetadataChange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/** Validates one change, and builds the next version of the metadata from a private copy of the current one. */
final class MetadataEditor {
    private final ClusterMetadata current;
    private final IntPredicate isRetired;
    private final SortedMap<Integer, NodeInfo> nodes = new TreeMap<>();
    private final SortedMap<Integer, List<Integer>> placement;
    private final SortedMap<String, Long> settings;
    private String preferredZone;

    MetadataEditor(ClusterMetadata current, IntPredicate isRetired) {
        this.current = current;
        this.isRetired = isRetired;
        current.nodes().forEach(node -> nodes.put(node.id(), node));
        placement = new TreeMap<>(current.placement());
        settings = new TreeMap<>(current.settings());
        preferredZone = current.getPreferredLeaderZone();
    }

    /** Returns the next version, or throws {@link IllegalArgumentException} with the reason for refusing. */
    ClusterMetadata applyChange(MetadataChange change) {
        if (change instanceof MetadataChange.ReplaceNode replace) {
            replaceNode(replace.oldNodeId(), replace.node());
            rebalancePlacement();
        } else if (change instanceof MetadataChange.PreferLeaderZone prefer) {
            preferLeaderZone(prefer.zone());
            rebalancePlacement();
        } else if (change instanceof MetadataChange.NodeSetChange nodeChange) {
            nodeChange.listDrainedIds().forEach(this::markDraining);
            nodeChange.listAddedNodes().forEach(this::addNode);
            rebalancePlacement();
        } else if (change instanceof MetadataChange.MoveNode move) {
            moveNode(move.node());
        } else if (change instanceof MetadataChange.RemoveNode remove) {
            removeNode(remove.nodeId());
        } else if (change instanceof MetadataChange.PreferLeader prefer) {
            preferLeader(prefer.shard(), prefer.nodeId());
        } else if (change instanceof MetadataChange.Enroll enroll) {
            enrollNodes(enroll);
        } else if (change instanceof MetadataChange.StartGeneration start) {
            settings.merge(ClusterMetadata.GENERATION_KEY, start.generation(), Math::max);
            settings.put(ClusterMetadata.getGenerationKey(start.shard()), start.generation());
        } else if (change instanceof MetadataChange.OpenShard open) {
            settings.put(ClusterMetadata.OPENED_GENERATION_KEY_PREFIX + open.shard(), open.generation());
        } else if (change instanceof MetadataChange.RaiseClusterVersion raise) {
            Limits.checkRange(
                    "clusterVersion",
                    raise.clusterVersion(),
                    current.getClusterVersionNumber() + 1L,
                    Integer.MAX_VALUE);
            settings.put(ClusterMetadata.CLUSTER_VERSION_KEY, (long) raise.clusterVersion());
        } else if (change instanceof MetadataChange.SetSetting setting) {
            setSetting(setting.key(), setting.value());
        } else {
            throw new IllegalArgumentException("clusterId=" + current.clusterId() + " is already founded");
        }
        return new ClusterMetadata(
                current.clusterId(),
                // Nodes and clients keep the highest version, which may be from discarded history.
                Math.max(
                        current.version() + 1,
                        Generation.getBase(settings.getOrDefault(ClusterMetadata.GENERATION_KEY, 0L))),
                current.shardCount(),
                current.replicaCount(),
                current.stateMachine(),
                List.copyOf(nodes.values()),
                Collections.unmodifiableSortedMap(placement),
                Collections.unmodifiableSortedMap(settings));
    }

    private void enrollNodes(MetadataChange.Enroll enroll) {
        settings.putIfAbsent(ClusterIdentity.INSTANCE_ID_KEY, enroll.instanceId());
        enroll.directoryIds()
                .forEach((nodeId, directoryId) -> settings.putIfAbsent(
                        ClusterIdentity.getDirectoryIdKey(getNode(nodeId).id()), directoryId));
    }

    private void addNode(NodeInfo node) {
        boolean cancelsDrain = copyAsDraining(node).equals(nodes.get(node.id()));
        if (!cancelsDrain) {
            checkNewNode(node);
        }
        nodes.put(node.id(), node);
    }

    private void replaceNode(int oldNodeId, NodeInfo node) {
        markDraining(oldNodeId);
        checkNewNode(node);
        nodes.put(node.id(), node);
        placement.replaceAll((shard, replicas) -> replicas.stream()
                .map(nodeId -> nodeId == oldNodeId ? node.id() : nodeId)
                .toList());
    }

    private void moveNode(NodeInfo target) {
        NodeInfo node = getNode(target.id());
        nodes.remove(node.id());
        NodeValidator.checkNode(target, nodes.values());
        nodes.put(
                node.id(),
                new NodeInfo(
                        node.id(),
                        target.host(),
                        target.clientPort(),
                        target.httpPort(),
                        target.peerPort(),
                        node.zone(),
                        target.machine().isEmpty() && target.host().equals(node.host())
                                ? node.machine()
                                : target.machine(),
                        node.draining()));
    }

    private void checkNewNode(NodeInfo node) {
        if (isRetired.test(node.id())) {
            throw new IllegalArgumentException(
                    "nodeId=" + node.id() + " belonged to a removed node; choose an unused ID");
        }
        NodeValidator.checkNode(node, nodes.values());
    }

    private void markDraining(int nodeId) {
        nodes.put(nodeId, copyAsDraining(getNode(nodeId)));
    }

    private void removeNode(int nodeId) {
        if (!getNode(nodeId).draining()) {
            throw new IllegalArgumentException("nodeId=" + nodeId + " is not draining; drain or replace it first");
        }
        nodes.remove(nodeId);
        settings.remove(ClusterIdentity.getDirectoryIdKey(nodeId));
    }

    private void preferLeader(int shard, int nodeId) {
        Limits.checkRange("shard", shard, ClusterMetadata.METADATA_SHARD, current.shardCount() - 1);
        List<Integer> replicas = new ArrayList<>(current.getPlacement(shard));
        int rank = replicas.indexOf(nodeId);
        if (rank < 0) {
            throw new IllegalArgumentException(
                    "nodeId=" + nodeId + " has no replica of shard=" + shard + "; expected one of " + replicas);
        }
        Collections.rotate(replicas.subList(0, rank + 1), 1);
        placement.put(shard, List.copyOf(replicas));
    }

    private void preferLeaderZone(String zone) {
        settings.remove(ClusterMetadata.getPreferredLeaderZoneKey(preferredZone));
        preferredZone = zone;
        if (!zone.isEmpty()) {
            NodeValidator.checkZoneExists(zone, nodes.values());
            settings.put(ClusterMetadata.getPreferredLeaderZoneKey(zone), 1L);
        }
    }

    private void setSetting(String key, long value) {
        Setting setting = Setting.fromKey(key);
        setting.checkValue(value);
        if (value == setting.getDefaultValue()) {
            settings.remove(key);
        } else {
            settings.put(key, value);
        }
    }

    private void rebalancePlacement() {
        placement.putAll(Placement.rebalance(placement, current.replicaCount(), nodes.values(), preferredZone));
    }

    private NodeInfo getNode(int nodeId) {
        NodeInfo node = nodes.get(nodeId);
        if (node == null) {
            throw new IllegalArgumentException("nodeId=" + nodeId + " is unknown; expected one of " + nodes.keySet());
        }
        return node;
    }

    private static NodeInfo copyAsDraining(NodeInfo node) {
        return new NodeInfo(
                node.id(),
                node.host(),
                node.clientPort(),
                node.httpPort(),
                node.peerPort(),
                node.zone(),
                node.machine(),
                true);
    }
}
