package io.fencelog.server.status;

import io.fencelog.node.delivery.DeliveryStatus;
import io.fencelog.node.membership.NodeCapacity;
import io.fencelog.node.membership.NodeObservation;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Health;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.replica.ReplicaStatus;
import io.fencelog.replica.core.ReplicaMetrics;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.json.JsonMapper;

/**
 * The body of {@code GET /v1/status}: one node's view of itself. Component names are the JSON keys.
 *
 * @param healthy whether {@code problems} is empty
 * @param phase {@code starting}, {@code running} or {@code stopping}
 * @param maxLoopLagMillis the event loop's longest recent delay, or the duration of its current stall
 * @param diskLagMillis the age of the oldest write that is not durable
 * @param messages null from a node before 0.4.0
 * @param problems the problems of the node and of its replicas
 * @param instanceId distinguishes clusters with the same {@code clusterId}; null until the node has learned it
 * @param placement the target voters of each shard, in order of leader preference; -1 is the metadata shard
 * @param counters the events since this process started
 * @param metadataShard this node's replica of the metadata shard, or null if it hosts none
 * @param shards this node's replicas of data shards, in shard order
 * @param diskFull whether free space is below the reserve
 * @param version the release that the node runs; null before 0.4.0
 * @param wallMillis the node's clock; 0 before 0.4.0
 * @param dataDirectory the absolute path of the node's data; null before 0.5.0
 * @param uptimeMillis how long ago the node started, on a monotonic clock; null before 0.6.0
 * @param maxClusterVersion the highest cluster version that the node's release supports; 0 before 0.6.0
 * @param capacity null before 0.6.0
 */
public record StatusReport(
        int node,
        boolean healthy,
        Health health,
        String phase,
        long maxLoopLagMillis,
        long diskLagMillis,
        @Nullable DeliveryStatus messages,
        List<String> problems,
        List<Integer> unreachablePeers,
        int clientConnections,
        String clusterId,
        @Nullable String instanceId,
        long metadataVersion,
        int shardCount,
        int replicaCount,
        String stateMachine,
        List<NodeInfo> nodes,
        SortedMap<Integer, List<Integer>> placement,
        Map<ReplicaMetrics.Event, Long> counters,
        @Nullable ReplicaStatus metadataShard,
        List<ReplicaStatus> shards,
        boolean diskFull,
        @Nullable String version,
        long wallMillis,
        @Nullable String dataDirectory,
        @Nullable Long uptimeMillis,
        int maxClusterVersion,
        @Nullable NodeCapacity capacity) {
    public NodeObservation toObservation() {
        return new NodeObservation(
                node,
                health,
                diskLagMillis,
                unreachablePeers,
                Stream.concat(Stream.ofNullable(metadataShard), shards.stream()).toList(),
                Objects.requireNonNullElse(capacity, NodeCapacity.UNKNOWN));
    }

    /** Returns the node's copy of the metadata, with {@code settings} in place of those that a report omits. */
    public ClusterMetadata toMetadata(SortedMap<String, Long> settings) {
        return new ClusterMetadata(
                clusterId, metadataVersion, shardCount, replicaCount, stateMachine, nodes, placement, settings);
    }

    /** Returns whether this report certainly comes from another cluster. An instance ID may not be known yet. */
    public boolean isFromOtherCluster(String expectedClusterId, @Nullable String expectedInstanceId) {
        return !clusterId.equals(expectedClusterId)
                || (instanceId != null && expectedInstanceId != null && !instanceId.equals(expectedInstanceId));
    }

    /** Returns a parser that also accepts the report of an earlier release, which lacks some fields. */
    public static ObjectReader createReader() {
        return JsonMapper.shared()
                .readerFor(StatusReport.class)
                .without(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES);
    }

    /** Returns the replica of the metadata shard, if any, and those of the data shards. */
    public Stream<ReplicaStatus> streamReplicas() {
        return Stream.concat(Stream.ofNullable(metadataShard), shards.stream());
    }

    /** Returns whether the node is still loading, so that this report omits its replicas. */
    public boolean lacksReplicas() {
        return phase.equals("starting");
    }

    /** Returns whether the node has yet to measure its heap and disk, as in the first moments after its start. */
    public boolean lacksCapacity() {
        return NodeCapacity.UNKNOWN.equals(capacity);
    }

    /** Throws {@link IllegalStateException} if this report is from another cluster. */
    public void checkClusterId(String expectedClusterId) {
        if (!clusterId.equals(expectedClusterId)) {
            throw new IllegalStateException("expected clusterId=%s, found %s; another cluster uses the same ports"
                    .formatted(expectedClusterId, clusterId));
        }
    }
}
