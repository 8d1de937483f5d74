package io.fencelog.node.metadata;

import io.fencelog.api.Limits;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.admin.MetadataChange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Decides which nodes hold each shard, and in which order they are preferred as its leader. */
public final class Placement {
    private Placement() {}

    /** Returns version 1 of a cluster's metadata, or throws {@link IllegalArgumentException} for invalid arguments. */
    public static ClusterMetadata createInitial(
            String clusterId, int shardCount, int replicaCount, String stateMachine, List<NodeInfo> nodes) {
        Limits.checkRange("shardCount", shardCount, 1, Integer.MAX_VALUE);
        Limits.checkRange("replicaCount", replicaCount, 1, Integer.MAX_VALUE);
        List<NodeInfo> sortedNodes =
                nodes.stream().sorted(Comparator.comparingInt(NodeInfo::id)).toList();
        for (int index = 0; index < sortedNodes.size(); index++) {
            NodeValidator.checkNode(sortedNodes.get(index), sortedNodes.subList(0, index));
        }
        SortedMap<Integer, List<Integer>> emptyPlacement = new TreeMap<>();
        for (int shard = ClusterMetadata.METADATA_SHARD; shard < shardCount; shard++) {
            emptyPlacement.put(shard, List.of());
        }
        return new ClusterMetadata(
                clusterId,
                1,
                shardCount,
                replicaCount,
                stateMachine,
                sortedNodes,
                rebalance(emptyPlacement, replicaCount, sortedNodes, ""),
                Collections.emptySortedMap());
    }

    /** Returns the metadata after {@code change}, or throws {@link IllegalArgumentException} with the reason for refusing it. */
    public static ClusterMetadata previewChange(ClusterMetadata metadata, MetadataChange change) {
        return new MetadataEditor(metadata, metadata::isRetired).applyChange(change);
    }

    /**
     * Returns one sentence for each machine or zone whose loss would leave shards without a majority. A cluster on a single
     * machine, or in a single zone, is not reported for that kind of failure domain. Nodes without a zone beside others are.
     */
    public static List<String> findProblems(ClusterMetadata metadata) {
        boolean hasMachines =
                metadata.nodes().stream().anyMatch(node -> !node.machine().isEmpty());
        List<String> problems = new ArrayList<>(findDomainProblems(metadata, "zone", NodeInfo::zone));
        problems.addAll(findDomainProblems(metadata, hasMachines ? "machine" : "host", NodeInfo::resolveMachine));
        Set<Integer> zonelessIds = new TreeSet<>();
        metadata.nodes().stream().filter(node -> node.zone().isEmpty()).forEach(node -> zonelessIds.add(node.id()));
        if (!zonelessIds.isEmpty() && zonelessIds.size() < metadata.nodes().size()) {
            problems.add("nodes " + zonelessIds
                    + " have no zone, and count as one more zone; replace them with nodes that have one");
        }
        return problems;
    }

    /**
     * Returns a complete, balanced placement on the nodes that are not draining, moving few of the current replicas. The
     * replicas in {@code preferredZone} come first, unless that is empty.
     */
    static SortedMap<Integer, List<Integer>> rebalance(
            SortedMap<Integer, List<Integer>> current,
            int replicaCount,
            Collection<NodeInfo> nodes,
            String preferredZone) {
        List<NodeInfo> activeNodes =
                nodes.stream().filter(node -> !node.draining()).toList();
        if (activeNodes.size() < replicaCount) {
            throw new IllegalArgumentException("replicaCount=" + replicaCount + " exceeds the " + activeNodes.size()
                    + " nodes that would hold replicas; add a node first");
        }
        Set<Integer> preferredIds = NodeInfo.selectZoneIds(activeNodes, preferredZone);
        SortedMap<Integer, List<Integer>> placement =
                new ReplicaAssigner(activeNodes, preferredIds, current).assignReplicas(replicaCount);
        placement.values().forEach(nodeIds -> nodeIds.sort(Comparator.comparing(id -> !preferredIds.contains(id))));
        // A change that a release before format 5 logged must replay to the same order. It knew no labels or preferred
        // zone.
        boolean balancesMachines = current.values().stream().allMatch(List::isEmpty)
                || !preferredIds.isEmpty()
                || activeNodes.stream().anyMatch(node -> !node.machine().isEmpty());
        LeaderPreference.balanceRanks(
                placement.tailMap(0).values(),
                replicaCount,
                preferredIds,
                balancesMachines ? new LeaderCounts(activeNodes) : null);
        placement.replaceAll((shard, replicas) -> List.copyOf(replicas));
        return Collections.unmodifiableSortedMap(placement);
    }

    private static List<String> findDomainProblems(
            ClusterMetadata metadata, String domainKind, Function<NodeInfo, String> getDomain) {
        Map<Integer, String> domainByNode =
                metadata.nodes().stream().collect(Collectors.toMap(NodeInfo::id, getDomain));
        if (Set.copyOf(domainByNode.values()).size() < 2) {
            return List.of();
        }
        SortedMap<String, List<Integer>> shardsByDomain = new TreeMap<>();
        metadata.placement().forEach((shard, replicas) -> {
            List<String> domains = replicas.stream().map(domainByNode::get).toList();
            for (String domain : new TreeSet<>(domains)) {
                if (replicas.size() - Collections.frequency(domains, domain) <= replicas.size() / 2) {
                    shardsByDomain
                            .computeIfAbsent(domain, key -> new ArrayList<>())
                            .add(shard);
                }
            }
        });
        return shardsByDomain.entrySet().stream()
                .map(entry -> "losing %s=\"%s\" would leave shards %s without a majority; add nodes in other %ss"
                        .formatted(domainKind, entry.getKey(), entry.getValue(), domainKind))
                .toList();
    }
}
