package io.fencelog.simulator;

import io.fencelog.node.enrollment.PeerAdmission;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.TrafficClass;
import io.fencelog.replica.core.PeerNetwork;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The connections of one {@link NodeProcess}. A message reaches only the process that ran when it was sent. */
final class NodeSockets implements PeerNetwork {
    private final SimulatedCluster cluster;
    private final SimulatedNetwork network;
    private final Coverage coverage;
    private final int nodeId;
    private final NodeProcess process;

    /** The peers that this process has an address for, or an accepted connection from. */
    private final BitSet knownPeerIds = new BitSet();

    private final Set<SimulatedClientSocket> clientSockets = new LinkedHashSet<>();

    NodeSockets(SimulatedCluster cluster, Coverage coverage, int nodeId, NodeProcess process) {
        this.coverage = coverage;
        this.cluster = cluster;
        this.nodeId = nodeId;
        this.process = process;
        network = cluster.network;
    }

    @Override
    public boolean isPolling() {
        return network.areNodesPolling();
    }

    @Override
    public void send(int peerId, TrafficClass trafficClass, PeerMessage message) {
        if (peerId == nodeId) {
            throw new Violation("no-message-to-self", "node=" + nodeId + " sent " + message);
        }
        for (PeerMessage part : message instanceof PeerMessage.Bundle bundle ? bundle.rows() : List.of(message)) {
            if (part instanceof RaftMessage raftMessage && !process.isForeign()) {
                cluster.replicaChecker.recordSentTerm(nodeId, raftMessage);
            }
        }
        NodeProcess receiver = connectTo(peerId);
        if (receiver != null) {
            network.transmitToPeer(nodeId, peerId, trafficClass, message, received -> {
                receiver.getSockets().knownPeerIds.set(nodeId);
                receiver.deliverPeerMessage(nodeId, received);
            });
        }
    }

    @Override
    public boolean isCongested(int peerId, TrafficClass trafficClass) {
        return network.getInFlightCount(nodeId, peerId, trafficClass) >= SimulatedNetwork.CONGESTED_PACKET_COUNT;
    }

    @Override
    public boolean isReceiving(int peerId, TrafficClass trafficClass) {
        return network.isTransmitting(peerId, nodeId, trafficClass);
    }

    void addAddresses(ClusterMetadata metadata) {
        metadata.nodes().stream().filter(peer -> peer.id() != nodeId).forEach(peer -> knownPeerIds.set(peer.id()));
    }

    void addClientSocket(SimulatedClientSocket socket) {
        clientSockets.add(socket);
    }

    void removeClientSocket(SimulatedClientSocket socket) {
        clientSockets.remove(socket);
    }

    /** Closes every connection, so that both ends are notified. Peers reconnect with their next message. */
    void closeAll() {
        knownPeerIds.stream().forEach(peerId -> {
            process.submit(node -> node.onPeerDisconnected(peerId));
            NodeProcess receiver = connectTo(peerId);
            if (receiver != null) {
                network.transmit(new Packet(nodeId, peerId, TrafficClass.CONTROL, null), () -> {
                    receiver.getSockets().knownPeerIds.set(nodeId);
                    receiver.submit(node -> node.onPeerDisconnected(nodeId));
                });
            }
        });
        List.copyOf(clientSockets).forEach(SimulatedClientSocket::closeFromNode);
    }

    /** Takes no time, and precedes each message, so a delayed message of an earlier boot still arrives. */
    private boolean completeHandshake(NodeProcess receiver) {
        // A node cannot check a new member before it has learned the address.
        if (process.isForeign()
                && (receiver.isForeign()
                        || receiver.admission.findAddress(nodeId).isEmpty())) {
            return false;
        }
        Message.Hello answer = receiver.createHello();
        process.admission.recordAnswer(answer);
        String refusal = admitPeer(answer);
        if (refusal == null) {
            refusal = receiver.getSockets().admitPeer(process.createHello());
        }
        if (refusal != null) {
            process.admission.recordRefusal(answer.nodeId(), refusal);
        }
        if (process.isForeign() || receiver.isForeign()) {
            if (refusal == null) {
                throw new Violation("no-foreign-peer", process.createHello() + " is connected to " + answer);
            }
            coverage.count(RareState.FOREIGN_PEER_REFUSED);
        }
        return refusal == null;
    }

    /** Returns the refusal, or null. */
    private @Nullable String admitPeer(Message.Hello hello) {
        PeerAdmission admission = process.admission;
        if (admission.requiresAddressCheck(hello)) {
            checkAddress(hello.nodeId());
        }
        String refusal = admission.requiresAddressCheck(hello)
                ? admission.describeFailedAddressCheck(hello.nodeId(), "simulated")
                : admission.findRefusal(hello);
        if (refusal == null) {
            admission.recordAdmission(hello);
        }
        return refusal;
    }

    void checkAddress(int registeredId) {
        NodeProcess listener = cluster.getNode(registeredId).findListener();
        if (listener != null) {
            process.admission.recordAnswer(listener.createHello());
        }
    }

    private @Nullable NodeProcess connectTo(int peerId) {
        NodeProcess receiver = cluster.getNode(peerId).findListener();
        return receiver != null && knownPeerIds.get(peerId) && completeHandshake(receiver) ? receiver : null;
    }
}
