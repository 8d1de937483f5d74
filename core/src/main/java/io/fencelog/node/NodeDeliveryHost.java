package io.fencelog.node;

import io.fencelog.node.call.LeaderDirectory;
import io.fencelog.node.core.LoopClock;
import io.fencelog.node.core.MetadataStore;
import io.fencelog.node.core.NodeContext;
import io.fencelog.node.core.ReplicaSet;
import io.fencelog.node.delivery.DeliveryHost;
import io.fencelog.node.peer.PeerTable;
import io.fencelog.node.peer.StateLimit;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.ShardLeader;
import io.fencelog.protocol.TimeSource;
import io.fencelog.protocol.TrafficClass;
import io.fencelog.replica.Replica;
import io.fencelog.replica.core.PeerNetwork;
import io.fencelog.replica.core.Tuning;
import org.jspecify.annotations.Nullable;

/** Connects message delivery to the node's replicas, peers and state limit. */
final class NodeDeliveryHost implements DeliveryHost {
    private final int localNodeId;
    private final MetadataStore metadataStore;
    private final ReplicaSet replicas;
    private final LoopClock clock;
    private final PeerTable peers;
    private final StateLimit stateLimit;
    private final PeerNetwork network;
    private final TimeSource time;
    private final Tuning tuning;
    private final LeaderDirectory directory;

    NodeDeliveryHost(NodeContext context, PeerTable peers, StateLimit stateLimit, LeaderDirectory directory) {
        localNodeId = context.nodeId();
        metadataStore = context.metadataStore();
        replicas = context.replicas();
        clock = context.clock();
        this.peers = peers;
        this.stateLimit = stateLimit;
        network = context.network();
        time = context.time();
        tuning = context.tuning();
        this.directory = directory;
    }

    @Override
    public int getNodeId() {
        return localNodeId;
    }

    @Override
    public ClusterMetadata getMetadata() {
        return metadataStore.getMetadata();
    }

    @Override
    public long getNowMillis() {
        return clock.getNowMillis();
    }

    @Override
    public TimeSource getTime() {
        return time;
    }

    @Override
    public Tuning getTuning() {
        return tuning;
    }

    @Override
    public @Nullable Replica findReplica(int shard) {
        return replicas.find(shard);
    }

    @Override
    public int findLeader(int shard) {
        return directory.findTarget(shard);
    }

    @Override
    public @Nullable ShardLeader findKnownLeader(int shard) {
        return directory.findKnownLeader(shard);
    }

    @Override
    public boolean hasOpenFrame(int nodeId) {
        return peers.hasOpenFrame(nodeId);
    }

    @Override
    public boolean isCongested(int nodeId) {
        return peers.isCongested(nodeId);
    }

    @Override
    public long getRoundTripMillis(int nodeId) {
        return peers.getRoundTripMillis(nodeId);
    }

    @Override
    public void send(int nodeId, PeerMessage message) {
        network.send(nodeId, TrafficClass.REPLICATION, message);
    }

    @Override
    public boolean isStateFull(int shard) {
        return stateLimit.hasFullMember(metadataStore.getMetadata().getPlacement(shard));
    }

    @Override
    public void reportStateFull(int shard, boolean full) {
        stateLimit.reportFull(shard, full);
    }
}
