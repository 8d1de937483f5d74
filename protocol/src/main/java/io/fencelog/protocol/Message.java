package io.fencelog.protocol;

import java.util.List;

/** Anything that a frame carries. */
public sealed interface Message permits ClientMessage, PeerMessage, Message.Hello {

    /**
     * The first message in each direction of a connection. The transport consumes it. A node sends it to its peers
     * again when it learns the instance ID.
     *
     * @param minWireVersion the lowest {@link WireVersion} that the sender supports
     * @param maxWireVersion the highest one
     * @param clusterId empty from a client that has not learned it yet
     * @param nodeId the sender, or {@link NodeInfo#NO_NODE} for a client
     * @param addressCheck whether the dialer only asks which boot answers, and sends no message
     */
    record Hello(
            int minWireVersion,
            int maxWireVersion,
            String clusterId,
            int nodeId,
            TrafficClass trafficClass,
            NodeIdentity identity,
            boolean addressCheck)
            implements Message {

        public Hello(String clusterId, int nodeId, TrafficClass trafficClass) {
            this(
                    WireVersion.CURRENT,
                    WireVersion.CURRENT,
                    clusterId,
                    nodeId,
                    trafficClass,
                    NodeIdentity.UNKNOWN,
                    false);
        }

        public Hello withTrafficClass(TrafficClass newTrafficClass) {
            return new Hello(
                    minWireVersion, maxWireVersion, clusterId, nodeId, newTrafficClass, identity, addressCheck);
        }

        public Hello withIdentity(NodeIdentity newIdentity) {
            return new Hello(
                    minWireVersion, maxWireVersion, clusterId, nodeId, trafficClass, newIdentity, addressCheck);
        }
    }

    /** One attempt of a request. Between nodes it is a forwarded call, which is not forwarded again. */
    record Call(long callId, int shard, Request request) implements ClientMessage, PeerMessage {}

    /** The only reply to the call with the same {@code callId}. */
    record CallReply(long callId, Reply reply) implements ClientMessage, PeerMessage {
        /** The {@code callId} of a failure that ends the connection. */
        public static final long REJECTION_CALL_ID = -1;

        /** The {@code callId} of a reply that only shows that the node is receiving a frame. */
        public static final long PROGRESS_CALL_ID = -2;
    }

    /** Pushed on connection and on change. The receiver keeps the highest version. */
    record Topology(ClusterMetadata metadata) implements ClientMessage, PeerMessage {}

    /** Pushed on connection and when the sender learns of a leader. The receiver keeps each shard's highest term. */
    record Leaders(List<ShardLeader> leaders) implements ClientMessage, PeerMessage {}

    /**
     * Pushed on change, and first on a connection to a node that is not ready. Such a node is starting, catching up, slow,
     * isolated or stopping, and a client prefers other nodes for the shards that it does not lead.
     */
    record Readiness(boolean ready) implements ClientMessage {}

    /**
     * Pushed on change. The client sends a call of {@code callClass} while the {@link CallClass#getCost cost} of its unanswered
     * ones on this connection is below {@code bytes}, or if none of them is for the same shard.
     */
    record Window(CallClass callClass, int bytes) implements ClientMessage {}

    /** Sent by a client to detect a silent node, whose event loop echoes it. */
    record Ping() implements ClientMessage {}
}
