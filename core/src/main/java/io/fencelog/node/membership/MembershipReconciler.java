package io.fencelog.node.membership;

import io.fencelog.node.balance.LeaderPolicy;
import io.fencelog.node.core.MetadataStore;
import io.fencelog.node.core.NodeContext;
import io.fencelog.node.core.ReplicaSet;
import io.fencelog.node.peer.PeerTable;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.Membership;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.raft.Leadership;
import io.fencelog.replica.Replica;
import io.fencelog.storage.Storage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves each shard that this node leads toward its placement, a few shards and one voter at a time, and deletes replicas that were
 * removed. Every step follows from the current membership alone, so an interrupted change resumes under any leader.
 */
public final class MembershipReconciler {
    private static final Logger LOG = LoggerFactory.getLogger(MembershipReconciler.class);

    /** An unplaced replica probes once per round of {@link #probeUnplacedReplicas}. */
    private static final int PROBE_TIMEOUT_ROUNDS = 5;

    private final int localNodeId;
    private final MetadataStore metadataStore;
    private final ReplicaSet replicas;
    private final PeerTable peers;
    private final Storage storage;
    private final LeaderPolicy leaderPolicy;
    private final MovePacer pacer;
    private final Map<PeerReplica, Long> lastProbeRounds = new HashMap<>();
    private long probeRound;

    private record PeerReplica(int shard, int nodeId) {}

    public MembershipReconciler(NodeContext context, PeerTable peers, LeaderPolicy leaderPolicy) {
        localNodeId = context.nodeId();
        metadataStore = context.metadataStore();
        replicas = context.replicas();
        this.peers = peers;
        storage = context.storage();
        this.leaderPolicy = leaderPolicy;
        pacer = new MovePacer(context, peers, leaderPolicy);
    }

    public void reconcile() {
        ClusterMetadata metadata = metadataStore.getMetadata();
        pacer.admitShards(metadata);
        for (Replica replica : replicas.getAll()) {
            Leadership leader = replica.findLeadership();
            Membership current = replica.getMembership();
            if (leader == null || !leader.canChangeMembership() || metadata.version() < current.metadataVersion()) {
                continue;
            }
            if (replica.isAwaitingGeneration() && current.learners().isEmpty()) {
                // GenerationStarter would wait for the learners, although they may be gone.
                continue;
            }

            List<Integer> target = metadata.getPlacement(replica.getShard());
            List<Integer> learners = new ArrayList<>(pacer.selectMembers(replica, target));
            learners.addAll(findUnplacedDonors(replica, metadata));
            learners.removeAll(current.voters());
            Membership next = Set.copyOf(learners).equals(Set.copyOf(current.learners()))
                    ? new VoterChanges(localNodeId, peers, metadata, replica, leader).findNextMembership()
                    : new Membership(metadata.version(), current.voters(), learners, current.isSwapping());
            if (next != null) {
                if (!pacer.defersPromotion(replica, next) && leader.tryEndDelegation()) {
                    LOG.info(
                            "shard={}: changing membership to voters={} learners={} isSwapping={}",
                            replica.getShard(),
                            next.voters(),
                            next.learners(),
                            next.isSwapping());
                    leader.changeMembership(next);
                }
            } else if (!target.contains(localNodeId) || !current.voters().contains(localNodeId)) {
                leaveShard(replica, target);
            }
        }
    }

    /**
     * An unplaced leader hands over to a warm node as soon as there is one. It waits with a cold one until the shard needs its removal,
     * by when that node has followed for the whole move.
     */
    private void leaveShard(Replica replica, List<Integer> target) {
        Membership current = replica.getMembership();
        List<Integer> voters = current.voters();
        boolean isRemovalDue = !voters.contains(localNodeId)
                || !MovePacer.isMoving(replica, target)
                || (current.isSwapping()
                        ? voters.indexOf(localNodeId) >= voters.size() - 2
                        : voters.size() > target.size());
        leaderPolicy.transferAway(replica, isRemovalDue);
    }

    /** Asks whether the replicas that are no longer placed here have left their shards, as no leader tells them. */
    public void probeUnplacedReplicas() {
        probeRound++;
        lastProbeRounds.values().removeIf(round -> probeRound - round > PROBE_TIMEOUT_ROUNDS);
        for (Replica replica : replicas.getAll()) {
            List<Integer> target = metadataStore.getMetadata().getPlacement(replica.getShard());
            if (!target.contains(localNodeId)) {
                target.forEach(nodeId -> peers.send(nodeId, new RaftMessage.Probe(replica.getShard(), 0, 0)));
            }
        }
    }

    /** Notes that {@code senderId} holds a replica of {@code shard}. */
    public void onProbe(int senderId, int shard) {
        if (!metadataStore.getMetadata().getPlacement(shard).contains(senderId)) {
            lastProbeRounds.put(new PeerReplica(shard, senderId), probeRound);
        }
    }

    /** Deletes a removed {@code replica}, after a comparison with the leader's log that saves what the shard has lost. */
    public void deleteIfRemoved(Replica replica, int senderId, RaftMessage.ProbeReply answer) {
        Runnable deletion = () -> {
            // Storage preserves the files of an earlier generation only once the replica has stored a later term.
            if (isRemoved(replica, answer) && Generation.of(answer.lastTerm()) == Generation.of(replica.getTerm())) {
                LOG.info("shard={}: deleting the replica, which was removed from the shard", replica.getShard());
                deleteReplica(replica, "the replica was removed from this node");
            }
        };
        if (replica.getHaltReason() != null) {
            deletion.run();
        } else if (isRemoved(replica, answer)) {
            replica.prepareRemoval(senderId, deletion);
        }
    }

    /**
     * Returns whether {@code answer} shows a committed membership without {@code replica} that supersedes its own. A majority
     * of its voters holds every record and key through that membership, after which no commit has counted this replica.
     */
    private boolean isRemoved(Replica replica, RaftMessage.ProbeReply answer) {
        return !metadataStore.getMetadata().getPlacement(replica.getShard()).contains(localNodeId)
                && !answer.committedMembership().getMembers().contains(localNodeId)
                && answer.majorityComplete()
                && Generation.of(answer.lastTerm()) >= Generation.of(replica.getTerm())
                && (answer.commitIndex() >= Math.max(1, replica.getMembershipIndex())
                        // The index of a membership in a fenced or lost tail may exceed every index of the shard.
                        || answer.lastTerm() > replica.getLogStatus().lastTerm());
    }

    public void deleteReplica(Replica replica, String reason) {
        replicas.remove(replica);
        replica.halt(reason);
        storage.deleteShard(replica.getShard());
    }

    /** A replica outside the placement may hold what its leader lacks, and donates only as a learner that has matched that leader. */
    private List<Integer> findUnplacedDonors(Replica leader, ClusterMetadata metadata) {
        if (leader.isHistoryComplete()) {
            return List.of();
        }
        return metadata.nodes().stream()
                .map(NodeInfo::id)
                .filter(nodeId -> lastProbeRounds.containsKey(new PeerReplica(leader.getShard(), nodeId))
                        && !metadata.getPlacement(leader.getShard()).contains(nodeId))
                .toList();
    }
}
