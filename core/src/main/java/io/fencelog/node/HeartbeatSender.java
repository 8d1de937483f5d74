package io.fencelog.node;

import io.fencelog.protocol.Membership;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.ReplicatedFormat;
import io.fencelog.protocol.ShardLeader;
import io.fencelog.protocol.TrafficClass;
import io.fencelog.replica.Replica;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Sends heartbeats to the nodes that share a shard with this one, so the idle cost follows the number of peers. */
final class HeartbeatSender {
    private final NodeState node;
    private final int machineVersion;
    private final Set<Integer> peerIds = new TreeSet<>();

    HeartbeatSender(NodeState node, int machineVersion) {
        this.node = node;
        this.machineVersion = machineVersion;
    }

    void updatePeers() {
        peerIds.clear();
        for (Replica replica : node.replicas.getAll()) {
            peerIds.addAll(replica.getMembership().getMembers());
            peerIds.addAll(node.getMetadata().getPlacement(replica.getShard()));
        }
        peerIds.remove(node.nodeId);
    }

    Set<Integer> getPeerIds() {
        return peerIds;
    }

    void send(boolean canLead, Set<Integer> additionalPeerIds) {
        List<ShardLeader> leaders = new ArrayList<>();
        boolean withdrawn = false;
        for (Replica replica : node.replicas.getAll()) {
            if (replica.isLeading() && isMajorityAlive(replica.getMembership())) {
                leaders.add(new ShardLeader(replica.getShard(), replica.getTerm(), node.nodeId));
            } else {
                // A leader that sends but does not receive would otherwise keep its followers until the quorum timeout.
                withdrawn |= replica.isLeading();
            }
        }
        Set<Integer> receiverIds = new TreeSet<>(peerIds);
        receiverIds.addAll(additionalPeerIds);
        for (int peerId : receiverIds) {
            node.environment
                    .network()
                    .send(
                            peerId,
                            TrafficClass.CONTROL,
                            new PeerMessage.Heartbeat(
                                    node.positions.getDurablePosition(),
                                    node.positions.getPeerPosition(peerId),
                                    node.getMetadata().version(),
                                    ReplicatedFormat.CURRENT,
                                    machineVersion,
                                    canLead && !withdrawn,
                                    node.stateLimit.getOwnRefusalMask() | node.diskLimit.getOwnRefusalMask(),
                                    node.environment.time().getWallMillis(),
                                    node.slowness.createTiming(peerId),
                                    leaders));
        }
    }

    private boolean isMajorityAlive(Membership membership) {
        int aliveCount = 0;
        for (int voterId : membership.voters()) {
            aliveCount += voterId == node.nodeId || node.peers.isAlive(voterId) ? 1 : 0;
        }
        return aliveCount >= membership.getMajority();
    }
}
