package io.fencelog.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Anything that a frame carries. */
public sealed interface Message permits ClientMessage, PeerMessage, Message.Hello {
    /**
     * Returns what to send in place of this message on a connection of {@code wireVersion}, or null to send nothing. A
     * message that a receiver of an earlier {@link WireVersion} cannot decode overrides this.
     */
    default @Nullable Message toWireVersion(int wireVersion) {
        return this;
    }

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
        /** Offers every wire version of this release. */
        public Hello(String clusterId, int nodeId, TrafficClass trafficClass) {
            this(WireVersion.OLDEST, WireVersion.CURRENT, clusterId, nodeId, trafficClass, NodeIdentity.UNKNOWN, false);
        }

        public Hello withTrafficClass(TrafficClass newTrafficClass) {
            return new Hello(
                    minWireVersion, maxWireVersion, clusterId, nodeId, newTrafficClass, identity, addressCheck);
        }

        public Hello withIdentity(NodeIdentity newIdentity) {
            return new Hello(
                    minWireVersion, maxWireVersion, clusterId, nodeId, trafficClass, newIdentity, addressCheck);
        }

        /** Applies to a repeated Hello only, since the first one precedes the choice of a version. */
        @Override
        public @Nullable Message toWireVersion(int wireVersion) {
            return wireVersion >= WireVersion.V2 ? this : null;
        }
    }

    /** One attempt of a request. Between nodes it is a forwarded call, which is not forwarded again. */
    record Call(long callId, int shard, Request request) implements ClientMessage, PeerMessage {
        @Override
        public @Nullable Message toWireVersion(int wireVersion) {
            return request.getMinWireVersion() <= wireVersion ? this : null;
        }
    }

    /** The only reply to the call with the same {@code callId}. */
    record CallReply(long callId, Reply reply) implements ClientMessage, PeerMessage {
        /** The {@code callId} of a failure that ends the connection. */
        public static final long REJECTION_CALL_ID = -1;

        @Override
        public Message toWireVersion(int wireVersion) {
            return new CallReply(callId, reply.toWireVersion(wireVersion));
        }
    }

    /** Pushed on connection and on change. The receiver keeps the highest version. */
    record Topology(ClusterMetadata metadata) implements ClientMessage, PeerMessage {}

    /** Pushed on connection and when the sender learns of a leader. The receiver keeps each shard's highest term. */
    record Leaders(List<ShardLeader> leaders) implements ClientMessage, PeerMessage {}

    /**
     * Pushed on change, and first on a connection to a node that is not ready. Such a node is starting, catching up, slow,
     * isolated or stopping, and a client prefers other nodes for the shards that it does not lead.
     */
    record Readiness(boolean ready) implements ClientMessage {
        @Override
        public @Nullable Message toWireVersion(int wireVersion) {
            return wireVersion >= WireVersion.V2 ? this : null;
        }
    }

    /** Sent by a client to detect a silent node, whose event loop echoes it. */
    record Ping() implements ClientMessage {}
}
