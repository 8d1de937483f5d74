package io.fencelog.node;

import io.fencelog.node.delivery.DeliveryStatus;
import io.fencelog.node.flow.FlowStatus;
import io.fencelog.node.membership.NodeCapacity;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Health;
import io.fencelog.replica.ReplicaStatus;
import java.util.List;

/**
 * An immutable view of one node.
 *
 * @param stateBytes the heap that the sessions and state machines of all replicas need
 * @param lostHistoryFileCount the files of committed entries that a shard has lost, which no operator has removed yet
 * @param problems why the node is unhealthy, apart from the problems of its replicas
 * @param replicas the hosted replicas in shard order, including one of the metadata shard
 */
public record NodeStatus(
        int nodeId,
        Health health,
        ClusterMetadata metadata,
        DeliveryStatus messages,
        List<FlowStatus> flow,
        long diskLagMillis,
        long stateBytes,
        long maxStateBytes,
        int lostHistoryFileCount,
        List<Integer> unreachablePeers,
        List<String> problems,
        List<ReplicaStatus> replicas,
        boolean diskFull,
        NodeCapacity capacity) {}
