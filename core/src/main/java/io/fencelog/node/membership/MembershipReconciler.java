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
 * Moves each shard that this node leads toward its placement, one replica at a time, and deletes replicas that were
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
    }

    public void reconcile() {
        ClusterMetadata metadata = metadataStore.getMetadata();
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
            List<Integer> voters = new ArrayList<>(current.voters());
            List<Integer> learners = new ArrayList<>(target);
            learners.addAll(findUnplacedDonors(replica, metadata));
            learners.removeAll(voters);
            if (!Set.copyOf(learners).equals(Set.copyOf(current.learners()))
                    || promoteLearner(replica, leader, voters, learners, target)
                    || removeVoter(leader, voters, target)) {
                if (leader.tryEndDelegation()) {
                    LOG.info(
                            "shard={}: changing membership to voters={} learners={}",
                            replica.getShard(),
                            voters,
                            learners);
                    leader.changeMembership(new Membership(metadata.version(), voters, learners));
                }
            } else if (!target.contains(localNodeId) || !voters.contains(localNodeId)) {
                leaderPolicy.transferAway(replica, true);
            }
        }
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

    /** The leader itself is a learner if it was elected before its removal committed, and was then placed again. */
    private boolean promoteLearner(
            Replica replica, Leadership leader, List<Integer> voters, List<Integer> learners, List<Integer> target) {
        for (int index = 0; index < learners.size(); index++) {
            int learnerId = learners.get(index);
            if (!target.contains(learnerId)) {
                continue;
            }
            if (learnerId == localNodeId
                    ? replica.isHistoryComplete()
                    : leader.isCaughtUp(learnerId) && peers.getHeartbeat(learnerId) != null) {
                voters.add(learners.remove(index));
                return true;
            }
        }
        return false;
    }

    /**
     * Removes a surplus voter, from which no replica then fetches. A majority of the remaining voters has no gap, so it
     * holds every record and key that the removed voter does, except the latest entries, which Raft replicates.
     */
    private boolean removeVoter(Leadership leader, List<Integer> voters, List<Integer> target) {
        if (voters.size() <= target.size()) {
            return false;
        }
        for (int index = 0; index < voters.size(); index++) {
            List<Integer> remainingIds = new ArrayList<>(voters);
            int nodeId = remainingIds.remove(index);
            if (nodeId != localNodeId && !target.contains(nodeId) && leader.hasCompleteMajority(remainingIds)) {
                voters.remove(index);
                return true;
            }
        }
        return false;
    }
}
