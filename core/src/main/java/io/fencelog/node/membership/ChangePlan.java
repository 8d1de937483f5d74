package io.fencelog.node.membership;

import io.fencelog.node.membership.NodeCapacity.ReplicaSize;
import io.fencelog.node.metadata.Placement;
import io.fencelog.node.peer.StateLimit;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Health;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.admin.MetadataChange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The moves that a change of nodes would start, and whether the nodes that receive replicas can take them. */
public final class ChangePlan {
    private final ClusterMetadata before;
    private final ClusterMetadata after;
    private final Map<Integer, NodeObservation> observationsByNode;

    /** The largest replica of each shard, since a smaller one may be incomplete. */
    private final Map<Integer, ReplicaSize> sizesByShard = new HashMap<>();

    private final Map<Integer, List<Integer>> shardsByNode = new HashMap<>();

    /** The replicas of {@code shard} that leave the nodes {@code from} for the nodes {@code to}. */
    public record Move(int shard, List<Integer> from, List<Integer> to) {}

    /**
     * One node after the change. The two limits are null for a node that does not answer.
     *
     * @param receivedCount the replicas that the change moves to it
     * @param spareDiskBytes what remains above the reserve of its volume, before any node deletes a replica
     */
    public record NodeUsage(
            int node,
            int replicaCount,
            int receivedCount,
            long stateBytes,
            @Nullable Long maxStateBytes,
            long diskBytes,
            @Nullable Long spareDiskBytes) {}

    /**
     * Takes one observation of each node that answered, the new ones included.
     *
     * @throws IllegalArgumentException if the metadata shard would refuse {@code change}
     */
    public ChangePlan(ClusterMetadata metadata, MetadataChange change, List<NodeObservation> observations) {
        before = metadata;
        after = Placement.previewChange(metadata, change);
        observationsByNode =
                observations.stream().collect(Collectors.toMap(NodeObservation::nodeId, Function.identity()));
        observations.stream()
                .flatMap(node -> node.capacity().replicas().stream())
                .forEach(size -> sizesByShard.merge(size.shard(), size, ChangePlan::computeLargest));
        after.placement()
                .forEach((shard, nodeIds) -> nodeIds.forEach(nodeId -> shardsByNode
                        .computeIfAbsent(nodeId, unused -> new ArrayList<>())
                        .add(shard)));
    }

    public static String describeRefusal(List<String> blockers) {
        return "cannot change the nodes: " + blockers.get(0)
                + (blockers.size() == 1 ? "" : " (and " + (blockers.size() - 1) + " more reasons)");
    }

    public List<Move> listMoves() {
        return after.placement().keySet().stream()
                .map(shard -> new Move(shard, findOnlyIn(before, after, shard), findOnlyIn(after, before, shard)))
                .filter(move -> !move.to().isEmpty())
                .toList();
    }

    public List<NodeUsage> listUsages() {
        return after.nodes().stream().map(this::computeUsage).toList();
    }

    /** Returns the zones and machines whose loss would stop shards after the change. They refuse nothing. */
    public List<String> findWarnings() {
        return Placement.findProblems(after);
    }

    /** Returns every reason to refuse the change. {@code unstartedIds} are new nodes that need not answer yet. */
    public List<String> findBlockers(Set<Integer> unstartedIds) {
        return Stream.concat(findHealthBlockers(unstartedIds).stream(), findCapacityBlockers().stream())
                .toList();
    }

    /** Returns why nodes cannot receive replicas now, apart from {@code ignoredIds}. These reasons may pass by themselves. */
    public List<String> findHealthBlockers(Set<Integer> ignoredIds) {
        return after.nodes().stream()
                .filter(node -> !ignoredIds.contains(node.id()))
                .map(this::findHealthBlocker)
                .filter(Objects::nonNull)
                .toList();
    }

    /**
     * Returns the heaps and disks that the received replicas would overfill. A node may become as full as the fullest is now,
     * or a cluster at its state limit could not replace a failed node.
     */
    public List<String> findCapacityBlockers() {
        double maxStateShare = observationsByNode.values().stream()
                .map(NodeObservation::capacity)
                .filter(capacity -> capacity.maxStateBytes() > 0)
                .mapToDouble(capacity -> (double) sumStateBytes(capacity.replicas().stream()
                                .map(ReplicaSize::shard)
                                .toList())
                        / capacity.maxStateBytes())
                .reduce(1, Math::max);
        List<String> blockers = new ArrayList<>();
        for (NodeUsage usage : listUsages()) {
            if (usage.receivedCount() == 0 || usage.maxStateBytes() == null || usage.spareDiskBytes() == null) {
                continue;
            }
            if ((double) usage.stateBytes() / usage.maxStateBytes() > maxStateShare) {
                blockers.add("node %d would hold stateBytes=%d, above its limit of %d; add nodes or heap first"
                        .formatted(usage.node(), usage.stateBytes(), usage.maxStateBytes()));
            }
            if (usage.spareDiskBytes() < 0) {
                blockers.add("node %d would lack %d bytes of disk above its reserve; add nodes or space, or trim first"
                        .formatted(usage.node(), -usage.spareDiskBytes()));
            }
        }
        return blockers;
    }

    private @Nullable String findHealthBlocker(NodeInfo node) {
        NodeObservation observation = observationsByNode.get(node.id());
        boolean isNew = before.findNode(node.id()).isEmpty();
        if (isNew && observation == null) {
            return "node %d of clusterId=%s does not answer at %s:%d; start it on an empty data directory first"
                    .formatted(node.id(), before.clusterId(), node.host(), node.httpPort());
        }
        int receivedCount = countReceived(node.id());
        if (receivedCount == 0 || (observation != null && canReceive(observation))) {
            return null;
        }
        return "node %d would receive %d replicas, but %s; repair it, or remove it in the same change"
                .formatted(
                        node.id(),
                        receivedCount,
                        observation == null
                                ? "does not answer"
                                : "has health=" + observation.health() + " and diskLagMillis="
                                        + observation.diskLagMillis());
    }

    /** A node is unready until it has joined a shard. */
    private static boolean canReceive(NodeObservation node) {
        boolean hasJoined = !node.findVotingShards().isEmpty();
        return !node.capacity().equals(NodeCapacity.UNKNOWN)
                && node.health() != Health.DEGRADED
                && !(node.health() == Health.UNREADY && hasJoined)
                && node.diskLagMillis() <= NodeObservation.MAX_STALL_MILLIS;
    }

    private NodeUsage computeUsage(NodeInfo node) {
        List<Integer> shards = getShards(node.id());
        NodeCapacity capacity = findCapacity(node.id());
        return new NodeUsage(
                node.id(),
                shards.size(),
                countReceived(node.id()),
                sumStateBytes(shards),
                capacity == null ? null : capacity.maxStateBytes(),
                shards.stream().mapToLong(shard -> getSize(shard).diskBytes()).sum(),
                capacity == null
                        ? null
                        : capacity.spareDiskBytes() - sumIncomingBytes(node.host(), capacity.volumeId()));
    }

    /** Includes what earlier changes have yet to copy. */
    private long sumIncomingBytes(String host, long volumeId) {
        long byteCount = 0;
        for (NodeInfo node : after.nodes()) {
            NodeCapacity capacity = findCapacity(node.id());
            if (capacity != null
                    && capacity.volumeId() == volumeId
                    && node.host().equals(host)) {
                Map<Integer, Long> storedBytesByShard = capacity.replicas().stream()
                        .collect(Collectors.toMap(ReplicaSize::shard, ReplicaSize::diskBytes));
                Set<Integer> completeShards = Objects.requireNonNull(observationsByNode.get(node.id()))
                        .findVotingShards();
                byteCount += getShards(node.id()).stream()
                        .filter(shard -> !completeShards.contains(shard))
                        .mapToLong(shard -> getSize(shard).diskBytes() - storedBytesByShard.getOrDefault(shard, 0L))
                        .sum();
            }
        }
        return byteCount;
    }

    private long sumStateBytes(List<Integer> shards) {
        LongSummaryStatistics sizes =
                shards.stream().mapToLong(shard -> getSize(shard).stateBytes()).summaryStatistics();
        return StateLimit.computeAllocatedBytes(sizes.getSum(), Math.max(0, sizes.getMax()));
    }

    private int countReceived(int nodeId) {
        return (int) getShards(nodeId).stream()
                .filter(shard -> !before.getPlacement(shard).contains(nodeId))
                .count();
    }

    private @Nullable NodeCapacity findCapacity(int nodeId) {
        NodeObservation observation = observationsByNode.get(nodeId);
        return observation == null || observation.capacity().equals(NodeCapacity.UNKNOWN)
                ? null
                : observation.capacity();
    }

    private List<Integer> getShards(int nodeId) {
        return shardsByNode.getOrDefault(nodeId, List.of());
    }

    private ReplicaSize getSize(int shard) {
        return sizesByShard.getOrDefault(shard, new ReplicaSize(shard, 0, 0));
    }

    private static ReplicaSize computeLargest(ReplicaSize first, ReplicaSize second) {
        return new ReplicaSize(
                first.shard(),
                Math.max(first.stateBytes(), second.stateBytes()),
                Math.max(first.diskBytes(), second.diskBytes()));
    }

    private static List<Integer> findOnlyIn(ClusterMetadata metadata, ClusterMetadata other, int shard) {
        return metadata.getPlacement(shard).stream()
                .filter(nodeId -> !other.getPlacement(shard).contains(nodeId))
                .sorted()
                .toList();
    }
}
