package io.fencelog.protocol.admin;

import io.fencelog.api.Limits;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.NodeInfo;
import java.util.List;
import java.util.SortedMap;
import java.util.stream.Stream;

/**
 * One change to {@link ClusterMetadata}. It takes effect only on the version that its sender read, so it can be sent
 * any number of times, and a delayed duplicate cannot undo a later change.
 */
public sealed interface MetadataChange {
    /** The number of recent changes whose retry gets its original result. The retry of an older one gets a conflict. */
    int RETAINED_CHANGE_COUNT = 64;

    /** Returns the metadata version that this change applies to. */
    long expectedVersion();

    /** Returns the payload of a {@code Command.Administer}. */
    default byte[] encode() {
        return MetadataChangeCodec.encode(this);
    }

    /** Reverses {@link #encode}, or throws {@link IllegalArgumentException} if {@code bytes} is malformed. */
    static MetadataChange decode(byte[] bytes) {
        return MetadataChangeCodec.decode(bytes);
    }

    /** Returns the cluster version to which {@code bytes} raises, or 0 for any other change. */
    static int findClusterVersion(byte[] bytes) {
        return MetadataChangeCodec.findClusterVersion(bytes);
    }

    /** Returns the lowest {@link io.fencelog.protocol.ReplicatedFormat} in which every replica treats {@code bytes} alike. */
    static int getMinFormatVersion(byte[] bytes) {
        return MetadataChangeCodec.getMinFormatVersion(bytes);
    }

    /** Returns whether {@code bytes} has the type of an {@link Unconditional} change. */
    static boolean isUnconditional(byte[] bytes) {
        return MetadataChangeCodec.isUnconditional(bytes);
    }

    /** Sets the first metadata of a cluster. It has no effect afterwards. */
    record InitializeCluster(ClusterMetadata metadata) implements MetadataChange {
        @Override
        public long expectedVersion() {
            return 0;
        }
    }

    /** Sets the instance ID, and the directory ID of each listed node, unless they are set. The metadata leader proposes it. */
    record Enroll(long expectedVersion, long instanceId, SortedMap<Integer, Long> directoryIds)
            implements MetadataChange {}

    /** A change of the nodes that hold replicas, after which the placement is balanced again. */
    sealed interface NodeSetChange extends MetadataChange {
        default List<NodeInfo> listAddedNodes() {
            return List.of();
        }

        default List<Integer> listDrainedIds() {
            return List.of();
        }

        /** Refuses an invalid host, and a new node without a zone beside any with one. One of {@code currentNodes} may be added again, which cancels its drain. */
        default void checkAddedNodes(List<NodeInfo> currentNodes) {
            listAddedNodes().forEach(node -> Limits.checkHost(node.host()));
            List<NodeInfo> holders = Stream.concat(
                            currentNodes.stream()
                                    .filter(node -> !node.draining()
                                            && !listDrainedIds().contains(node.id())),
                            listAddedNodes().stream())
                    .toList();
            listAddedNodes().stream()
                    .filter(node -> currentNodes.stream().noneMatch(other -> other.id() == node.id()))
                    .forEach(node -> node.checkZoneBeside(holders));
        }
    }

    /** Like an {@link AddNode} or {@link DrainNode} for each of the nodes, with one new placement, so no replica moves twice. */
    record ChangeNodes(long expectedVersion, List<NodeInfo> addedNodes, List<Integer> drainedIds)
            implements NodeSetChange {
        @Override
        public List<NodeInfo> listAddedNodes() {
            return addedNodes;
        }

        @Override
        public List<Integer> listDrainedIds() {
            return drainedIds;
        }
    }

    /** Adds a node and moves its share of replicas to it. Adding a draining node again cancels the drain. */
    record AddNode(long expectedVersion, NodeInfo node) implements NodeSetChange {
        @Override
        public List<NodeInfo> listAddedNodes() {
            return List.of(node);
        }
    }

    /** Changes the host, the ports and the machine of a node. Without a machine, it keeps its own while its host stays. Its zone, replicas and directory stay. */
    record MoveNode(long expectedVersion, NodeInfo node) implements MetadataChange {}

    /** Moves all replicas off a node, which keeps its addresses until {@link RemoveNode}. */
    record DrainNode(long expectedVersion, int nodeId) implements NodeSetChange {
        @Override
        public List<Integer> listDrainedIds() {
            return List.of(nodeId);
        }
    }

    /** Deletes a draining node and retires its ID. The sender first waits until no shard has it as a member. */
    record RemoveNode(long expectedVersion, int nodeId) implements MetadataChange {}

    /** Adds {@code node} in place of {@code oldNodeId} in every shard, and marks the old node as draining. */
    record ReplaceNode(long expectedVersion, int oldNodeId, NodeInfo node) implements NodeSetChange {
        @Override
        public List<NodeInfo> listAddedNodes() {
            return List.of(node);
        }

        @Override
        public List<Integer> listDrainedIds() {
            return List.of(oldNodeId);
        }
    }

    /** Makes one of a shard's replicas its preferred leader. A later change of nodes balances leaders again. */
    record PreferLeader(long expectedVersion, int shard, int nodeId) implements MetadataChange {}

    /** Makes the replicas in {@code zone} the preferred leaders, and moves replicas there. An empty {@code zone} ends that. */
    record PreferLeaderZone(long expectedVersion, String zone) implements NodeSetChange {}

    /** Sets the {@link io.fencelog.protocol.Setting} named {@code key}. */
    record SetSetting(long expectedVersion, String key, long value) implements MetadataChange {}

    /** Raises the {@link io.fencelog.protocol.ClusterVersion}. The sender first checks that every node supports it. */
    record RaiseClusterVersion(long expectedVersion, int clusterVersion) implements MetadataChange {}

    /** A change that only nodes send. It applies to any version, because a delayed duplicate has no effect. */
    sealed interface Unconditional extends MetadataChange {
        @Override
        default long expectedVersion() {
            return 0;
        }
    }

    /** Records that {@code shard} may have lost history at the start of {@code generation}. */
    record StartGeneration(long generation, int shard) implements Unconditional {}

    /** Records that {@code shard} has opened after its loss of history in {@code generation}. */
    record OpenShard(long generation, int shard) implements Unconditional {}

    /** Replaces the metadata with a node's copy, unless that is older. It follows a loss of the metadata shard's history. */
    record Reinstate(ClusterMetadata metadata) implements Unconditional {}
}
