package io.fencelog.node.balance;

import io.fencelog.node.metadata.LeaderPreference;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.NodeInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * The order in which the replicas of each shard should lead it. That is the placement's, which expects nodes to fail one by
 * one, but with a successor for the loss of the first node's whole zone, or of its machine in a cluster of one zone. The
 * successors even out the leaders of the surviving nodes and machines. All nodes derive the same order from the metadata.
 */
final class LeaderOrder {
    private final Supplier<ClusterMetadata> metadataSupplier;
    private long metadataVersion = -1;
    private Map<Integer, NodeInfo> nodesById = Map.of();
    private Set<Integer> preferredIds = Set.of();
    private Map<Integer, List<Integer>> shardsByFirstNodeId = Map.of();

    /** The zones or machines with several nodes whose successors are not chosen yet. That takes milliseconds for each. */
    private final Map<Integer, Set<Integer>> pendingDomainsByNodeId = new HashMap<>();

    private final Map<Integer, List<Integer>> nodeIdsByShard = new HashMap<>();

    LeaderOrder(Supplier<ClusterMetadata> metadataSupplier) {
        this.metadataSupplier = metadataSupplier;
    }

    List<Integer> getNodeIds(int shard) {
        refresh();
        ClusterMetadata metadata = metadataSupplier.get();
        List<Integer> placement = metadata.getPlacement(shard);
        Set<Integer> domainIds = placement.isEmpty() ? null : pendingDomainsByNodeId.get(placement.get(0));
        if (domainIds != null) {
            pendingDomainsByNodeId.keySet().removeAll(domainIds);
            chooseSuccessors(metadata, domainIds);
        }
        return nodeIdsByShard.getOrDefault(shard, List.of());
    }

    /** Returns the share of the shards that prefer {@code nodeId} and return to it before {@code shard}: those with higher numbers. */
    double computeReturnShare(int shard, int nodeId) {
        refresh();
        List<Integer> shards = shardsByFirstNodeId.getOrDefault(nodeId, List.of());
        int index = Collections.binarySearch(shards, shard);
        return (shards.size() - Math.abs(index + 1)) / (shards.size() + 1.0);
    }

    boolean isInPreferredZone(int nodeId) {
        refresh();
        return preferredIds.contains(nodeId);
    }

    /** Returns whether a transfer from {@code leaderId} to {@code targetId} brings a shard into the preferred zone. */
    boolean entersPreferredZone(int leaderId, int targetId) {
        return isInPreferredZone(targetId) && !isInPreferredZone(leaderId);
    }

    /** Returns the name of a node's machine, or an empty string if the metadata lacks the node. */
    String getMachine(int nodeId) {
        refresh();
        NodeInfo node = nodesById.get(nodeId);
        return node == null ? "" : node.resolveMachine();
    }

    private void refresh() {
        ClusterMetadata metadata = metadataSupplier.get();
        if (metadata.version() == metadataVersion) {
            return;
        }
        metadataVersion = metadata.version();
        nodesById = metadata.nodes().stream().collect(Collectors.toMap(NodeInfo::id, Function.identity()));
        preferredIds = NodeInfo.selectZoneIds(metadata.nodes(), metadata.getPreferredLeaderZone());
        nodeIdsByShard.clear();
        nodeIdsByShard.putAll(metadata.placement());
        shardsByFirstNodeId = metadata.placement().keySet().stream()
                .collect(Collectors.groupingBy(
                        shard -> metadata.getPlacement(shard).get(0)));
        pendingDomainsByNodeId.clear();
        boolean hasZones =
                metadata.nodes().stream().map(NodeInfo::zone).distinct().count() > 1;
        metadata.nodes().stream()
                .collect(Collectors.groupingBy(
                        hasZones ? NodeInfo::zone : NodeInfo::resolveMachine,
                        Collectors.mapping(NodeInfo::id, Collectors.toSet())))
                .values()
                .stream()
                .filter(domainIds -> domainIds.size() > 1)
                .forEach(domainIds -> domainIds.forEach(nodeId -> pendingDomainsByNodeId.put(nodeId, domainIds)));
    }

    private void chooseSuccessors(ClusterMetadata metadata, Set<Integer> lostIds) {
        SortedMap<Integer, List<Integer>> survivorsByShard = new TreeMap<>();
        List<Integer> survivingLeaderIds = new ArrayList<>();
        metadata.placement().tailMap(0).forEach((shard, nodeIds) -> {
            if (!lostIds.contains(nodeIds.get(0))) {
                survivingLeaderIds.add(nodeIds.get(0));
            } else if (!lostIds.containsAll(nodeIds)) {
                List<Integer> survivors = new ArrayList<>(nodeIds);
                survivors.removeAll(lostIds);
                survivorsByShard.put(shard, survivors);
            }
        });
        LeaderPreference.chooseLeaders(survivorsByShard.values(), survivingLeaderIds, metadata.nodes());
        survivorsByShard.forEach((shard, survivors) -> promoteSuccessor(shard, survivors.get(0)));
    }

    /** The successor follows the first node and the nodes of the preferred zone. */
    private void promoteSuccessor(int shard, Integer successorId) {
        List<Integer> nodeIds = new ArrayList<>(Objects.requireNonNull(nodeIdsByShard.get(shard)));
        nodeIds.subList(1, nodeIds.size())
                .sort(Comparator.<Integer, Boolean>comparing(nodeId -> !preferredIds.contains(nodeId))
                        .thenComparing(nodeId -> !nodeId.equals(successorId)));
        nodeIdsByShard.put(shard, List.copyOf(nodeIds));
    }
}
