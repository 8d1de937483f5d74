package io.fencelog.node;

import io.fencelog.node.call.Forwarder;
import io.fencelog.node.call.LeaderDirectory;
import io.fencelog.node.core.ReplicaSet;
import io.fencelog.node.enrollment.Enrollment;
import io.fencelog.node.enrollment.MetadataSync;
import io.fencelog.node.membership.MembershipReconciler;
import io.fencelog.node.peer.DiskPositions;
import io.fencelog.node.peer.PeerTable;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.ShardLeader;
import io.fencelog.raft.PeerProbes;
import io.fencelog.replica.Replica;
import java.util.List;
import java.util.Set;

/** Passes peers' Raft messages and heartbeats to the replicas, after checking them for evidence of a disk rollback. */
final class RaftDispatcher {
    private final ReplicaSet replicas;
    private final PeerTable peers;
    private final DiskPositions positions;
    private final Enrollment enrollment;
    private final LeaderDirectory directory;
    private final Forwarder forwarder;
    private final MembershipReconciler reconciler;
    private final MetadataSync metadataSync;

    RaftDispatcher(
            ReplicaSet replicas,
            PeerTable peers,
            DiskPositions positions,
            Enrollment enrollment,
            LeaderDirectory directory,
            Forwarder forwarder,
            MembershipReconciler reconciler,
            MetadataSync metadataSync) {
        this.replicas = replicas;
        this.peers = peers;
        this.positions = positions;
        this.enrollment = enrollment;
        this.directory = directory;
        this.forwarder = forwarder;
        this.reconciler = reconciler;
        this.metadataSync = metadataSync;
    }

    void onRaftMessage(int senderId, RaftMessage message) {
        if (message instanceof RaftMessage.ProbeReply) {
            forwarder.recordRoundTrip(senderId);
        }
        Replica replica = replicas.find(message.shard());
        if (replica == null) {
            // A removed replica stays silent, so that it cannot complete a former majority.
            return;
        }
        if (message instanceof RaftMessage.ProbeReply answer) {
            checkDiskPosition(senderId, answer.observedDiskPosition());
            reconciler.deleteIfRemoved(replica, senderId, answer);
        } else if (message instanceof RaftMessage.Probe) {
            reconciler.onProbe(senderId, message.shard());
        }
        if (!enrollment.isPending(message.shard())
                || message instanceof RaftMessage.Probe
                || message instanceof RaftMessage.ProbeReply) {
            replica.onMessage(senderId, message);
        }
    }

    void adoptProbes(int shard, PeerProbes probes) {
        probes.getAnswers().forEach((peerId, answer) -> checkDiskPosition(peerId, answer.observedDiskPosition()));
        Replica replica = replicas.find(shard);
        if (replica != null) {
            replica.adoptProbes(probes);
        }
    }

    void onHeartbeat(int senderId, PeerMessage.Heartbeat heartbeat) {
        List<ShardLeader> formerLeaders = peers.getAnnouncedLeaders(senderId);
        peers.onHeartbeat(senderId, heartbeat);
        checkDiskPosition(senderId, heartbeat.observedDiskPosition());
        metadataSync.onPeerVersion(senderId, heartbeat.metadataVersion());
        for (ShardLeader leader : heartbeat.leaders()) {
            directory.update(leader);
            Replica replica = replicas.find(leader.shard());
            if (replica != null && !enrollment.isPending(leader.shard())) {
                replica.onLeaderHeartbeat(senderId, leader.term());
            }
        }
        if (!formerLeaders.equals(heartbeat.leaders())) {
            withdrawLeaders(formerLeaders, Set.copyOf(heartbeat.leaders()));
        }
    }

    private void withdrawLeaders(List<ShardLeader> formerLeaders, Set<ShardLeader> currentLeaders) {
        for (ShardLeader leader : formerLeaders) {
            Replica replica = replicas.find(leader.shard());
            if (replica != null && !currentLeaders.contains(leader)) {
                replica.onLeaderWithdrawn(leader.term());
            }
        }
    }

    private void checkDiskPosition(int peerId, long observedPosition) {
        if (positions.detectLoss(peerId, observedPosition)) {
            replicas.getAll().forEach(replica -> replica.recordLoss());
            positions.save();
        }
    }
}
