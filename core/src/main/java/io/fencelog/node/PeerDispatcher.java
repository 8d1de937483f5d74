package io.fencelog.node;

import io.fencelog.node.enrollment.MetadataSync;
import io.fencelog.node.startup.StartupMonitor;
import io.fencelog.protocol.CatchUpMessage;
import io.fencelog.protocol.ChunkRequest;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.replica.Replica;
import io.fencelog.replica.transfer.LostKeyDonor;
import java.util.Map;
import java.util.TreeMap;

/** Passes each message of a peer, and the loss of its connection, to the part that handles it. */
final class PeerDispatcher {
    private final NodeParts parts;
    private final Map<Integer, LostKeyDonor> unplacedKeyDonors = new TreeMap<>();

    PeerDispatcher(NodeParts parts) {
        this.parts = parts;
    }

    void onPeerMessage(int senderId, PeerMessage message) {
        if (MetadataSync.STARTUP_POLL.equals(message)) {
            // The peer is not alive yet: until it has loaded its replicas, it discards what it receives.
            parts.replicas.getAll().forEach(replica -> replica.onPeerLoading(senderId));
        } else if (StartupMonitor.isFromRunningNode(message)) {
            parts.peers.onMessage(senderId);
        }
        if (message instanceof PeerMessage.Bundle bundle) {
            for (RaftMessage row : bundle.rows()) {
                parts.raftDispatcher.onRaftMessage(senderId, row);
            }
        } else if (message instanceof RaftMessage raftMessage) {
            parts.raftDispatcher.onRaftMessage(senderId, raftMessage);
        } else if (message instanceof PeerMessage.Deliveries deliveries) {
            parts.delivery.onDeliveries(senderId, deliveries);
        } else if (message instanceof PeerMessage.Receipts receipts) {
            parts.delivery.onReceipts(senderId, receipts);
        } else if (message instanceof Message.Call call) {
            parts.callHandler.onPeerCall(senderId, call);
        } else if (message instanceof Message.CallReply reply) {
            parts.forwarder.onReply(reply);
        } else if (message instanceof PeerMessage.Heartbeat heartbeat) {
            parts.clusterClock.onHeartbeat(senderId, heartbeat);
            parts.slowness.onTiming(senderId, heartbeat.timing());
            parts.peers.setRoundTripMillis(senderId, parts.slowness.getRoundTripMillis(senderId));
            parts.raftDispatcher.onHeartbeat(senderId, heartbeat);
        } else if (message instanceof PeerMessage.HashReport report) {
            parts.divergence.onReport(senderId, report);
        } else if (message instanceof CatchUpMessage catchUp) {
            Replica replica = parts.replicas.find(catchUp.shard());
            if (replica != null) {
                replica.onMessage(senderId, catchUp);
            } else if (catchUp instanceof CatchUpMessage.ChunkFetch fetch
                    && fetch.request() instanceof ChunkRequest.FetchLostKeys request) {
                unplacedKeyDonors
                        .computeIfAbsent(fetch.shard(), shard -> new LostKeyDonor(shard, null, parts.replicaContext))
                        .onFetch(senderId, fetch.nonce(), request);
            }
        } else if (message instanceof Message.Leaders leaders) {
            leaders.leaders().forEach(parts.directory::update);
        } else if (message instanceof Message.Topology topology) {
            parts.metadataAdopter.adoptMetadata(topology.metadata());
        } else if (message instanceof PeerMessage.TopologyPoll poll) {
            parts.metadataSync.onPoll(senderId, poll);
        }
    }

    void onPeerDisconnected(int nodeId) {
        parts.peers.onDisconnected(nodeId);
        parts.slowness.onPeerDisconnected(nodeId);
        parts.divergence.onPeerDisconnected(nodeId);
        for (Replica replica : parts.replicas.getAll()) {
            replica.onPeerDisconnected(nodeId);
        }
        parts.forwarder.onPeerDisconnected(nodeId);
    }
}
