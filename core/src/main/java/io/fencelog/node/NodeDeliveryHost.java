package io.fencelog.node;

import io.fencelog.node.delivery.DeliveryHost;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.TimeSource;
import io.fencelog.protocol.TrafficClass;
import io.fencelog.replica.Replica;
import org.jspecify.annotations.Nullable;

/** Connects message delivery to the node's replicas, peers and state limit. */
final class NodeDeliveryHost implements DeliveryHost {
    private final NodeState node;
    private final LeaderDirectory directory;

    NodeDeliveryHost(NodeState node, LeaderDirectory directory) {
        this.node = node;
        this.directory = directory;
    }

    @Override
    public int getNodeId() {
        return node.nodeId;
    }

    @Override
    public ClusterMetadata getMetadata() {
        return node.getMetadata();
    }

    @Override
    public long getNowMillis() {
        return node.getNowMillis();
    }

    @Override
    public TimeSource getTime() {
        return node.environment.time();
    }

    @Override
    public @Nullable Replica findReplica(int shard) {
        return node.replicas.find(shard);
    }

    @Override
    public int findLeader(int shard) {
        return directory.findTarget(shard);
    }

    @Override
    public boolean hasOpenFrame(int nodeId) {
        return node.peers.hasOpenFrame(nodeId);
    }

    @Override
    public boolean isCongested(int nodeId) {
        return node.peers.isCongested(nodeId);
    }

    @Override
    public void send(int nodeId, PeerMessage message) {
        node.environment.network().send(nodeId, TrafficClass.REPLICATION, message);
    }

    @Override
    public boolean isStateFull(int shard) {
        return node.stateLimit.hasFullMember(node.getMetadata().getPlacement(shard));
    }

    @Override
    public void reportStateFull(int shard, boolean full) {
        node.stateLimit.reportFull(shard, full);
    }
}
