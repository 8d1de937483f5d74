package io.fencelog.node.health;

import io.fencelog.node.core.NodeContext;
import io.fencelog.node.peer.DiskLimit;
import io.fencelog.node.peer.DiskPositions;
import io.fencelog.node.peer.PeerTable;
import io.fencelog.node.peer.StateLimit;
import io.fencelog.protocol.Health;
import io.fencelog.protocol.LoadReport;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.ShardLeader;
import io.fencelog.protocol.TrafficClass;
import io.fencelog.replica.Replica;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Sends heartbeats to the nodes that share a shard with this one, so the idle cost follows the number of peers. */
public final class HeartbeatSender {
    private final NodeContext context;
    private final PeerTable peers;
    private final DiskPositions positions;
    private final SlownessDetector slowness;
    private final StateLimit stateLimit;
    private final DiskLimit diskLimit;
    private final int machineVersion;
    private final Set<Integer> peerIds = new TreeSet<>();

    public HeartbeatSender(
            NodeContext context,
            PeerTable peers,
            DiskPositions positions,
            SlownessDetector slowness,
            StateLimit stateLimit,
            DiskLimit diskLimit,
            int machineVersion) {
        this.context = context;
        this.peers = peers;
        this.positions = positions;
        this.slowness = slowness;
        this.stateLimit = stateLimit;
        this.diskLimit = diskLimit;
        this.machineVersion = machineVersion;
    }

    public void updatePeers() {
        peerIds.clear();
        for (Replica replica : context.replicas().getAll()) {
            peerIds.addAll(replica.getMembership().getMembers());
            peerIds.addAll(context.metadataStore().getMetadata().getPlacement(replica.getShard()));
            // An empty learner has no membership, and its leader may be absent from the placement. Without heartbeats,
            // that leader would keep this node's last report of a full disk, and never resume the learner.
            peerIds.add(replica.getLeaderId());
        }
        peerIds.remove(NodeInfo.NO_NODE);
        peerIds.remove(context.nodeId());
        peers.setMonitoredPeers(peerIds);
    }

    public Set<Integer> getPeerIds() {
        return peerIds;
    }

    public void send(Health health, LoadReport load, Set<Integer> additionalPeerIds) {
        List<ShardLeader> leaders = new ArrayList<>();
        for (Replica replica : context.replicas().getAll()) {
            // A leader that sends but does not receive would otherwise keep its followers until the quorum timeout.
            if (replica.isLeading() && peers.isMajorityAlive(replica.getMembership(), context.nodeId())) {
                leaders.add(new ShardLeader(replica.getShard(), replica.getTerm(), context.nodeId()));
            }
        }
        Set<Integer> receiverIds = new TreeSet<>(peerIds);
        receiverIds.addAll(additionalPeerIds);
        for (int peerId : receiverIds) {
            context.network()
                    .send(
                            peerId,
                            TrafficClass.CONTROL,
                            new PeerMessage.Heartbeat(
                                    positions.getDurablePosition(peerId),
                                    positions.getPeerPosition(peerId),
                                    context.metadataStore().getMetadata().version(),
                                    machineVersion,
                                    health,
                                    stateLimit.getOwnRefusalMask() | diskLimit.getOwnRefusalMask(),
                                    context.time().getWallMillis(),
                                    slowness.createTiming(peerId),
                                    leaders,
                                    load));
        }
    }
}
