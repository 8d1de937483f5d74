package io.fencelog.node.delivery;

import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.ShardLeader;
import io.fencelog.protocol.TimeSource;
import io.fencelog.replica.Replica;
import io.fencelog.replica.core.Tuning;
import org.jspecify.annotations.Nullable;

/** The node around a {@link MessageDelivery}. */
public interface DeliveryHost {
    int getNodeId();

    ClusterMetadata getMetadata();

    /** Returns the node's clock, which advances at ticks. */
    long getNowMillis();

    TimeSource getTime();

    Tuning getTuning();

    @Nullable
    Replica findReplica(int shard);

    /** Returns the other node that is most likely to lead {@code shard}, or {@link io.fencelog.protocol.NodeInfo#NO_NODE}. */
    int findLeader(int shard);

    /** Returns the highest-term leader of {@code shard} that this node has heard of, or null. */
    @Nullable
    ShardLeader findKnownLeader(int shard);

    /** Returns whether this loop iteration writes to {@code nodeId} anyway. */
    boolean hasOpenFrame(int nodeId);

    boolean isCongested(int nodeId);

    long getRoundTripMillis(int nodeId);

    void send(int nodeId, PeerMessage message);

    /** Returns whether this node or one of its peers hosts {@code shard} and is at its state limit. */
    boolean isStateFull(int shard);

    /** Records what the leader of {@code shard}, which need not be a peer, said about its state limit. */
    void reportStateFull(int shard, boolean full);
}
