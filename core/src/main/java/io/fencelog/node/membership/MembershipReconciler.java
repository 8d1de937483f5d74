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
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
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

    private static final int MIN_MOVING_SHARDS = 2;

    /** A move takes about a second however small its shard is, so a node with many shards moves more of them at once. */
    private static final int LED_SHARDS_PER_MOVE = 8;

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
        Set<Integer> admittedShards = selectAdmittedShards(metadata);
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
            List<Integer> learners = new ArrayList<>(target);
            if (isMoving(replica, target) && !admittedShards.contains(replica.getShard())) {
                learners.retainAll(current.learners());
            }
            learners.addAll(findUnplacedDonors(replica, metadata));
            learners.removeAll(current.voters());
            Membership next = Set.copyOf(learners).equals(Set.copyOf(current.learners()))
                    ? new VoterChanges(localNodeId, peers, metadata, replica, leader).findNextMembership()
                    : new Membership(metadata.version(), current.voters(), learners, current.isSwapping());
            if (next != null) {
                if (leader.tryEndDelegation()) {
                    LOG.info(
                            "shard={}: changing membership to voters={} learners={} isSwapping={}",
                            replica.getShard(),
                            next.voters(),
                            next.learners(),
                            next.isSwapping());
                    leader.changeMembership(next);
                }
            } else if (!target.contains(localNodeId) || !current.voters().contains(localNodeId)) {
                leaderPolicy.transferAway(replica, true);
            }
        }
    }

    /**
     * Returns the few moving shards that may add learners, those with the fewest live voters first. A learner gets every new entry
     * while it copies, so moving all shards at once could double what this node sends, and would finish none early.
     */
    private Set<Integer> selectAdmittedShards(ClusterMetadata metadata) {
        List<Replica> led =
                replicas.getAll().stream().filter(Replica::isLeading).toList();
        return led.stream()
                .filter(replica -> isMoving(replica, metadata.getPlacement(replica.getShard())))
                .sorted(Comparator.<Replica, Boolean>comparing(replica -> !canMoveProceed(replica, metadata))
                        .thenComparingInt(Replica::countLiveOtherVoters)
                        .thenComparing(
                                replica -> replica.getMembership().learners().isEmpty()))
                .limit(Math.max(MIN_MOVING_SHARDS, led.size() / LED_SHARDS_PER_MOVE))
                .map(Replica::getShard)
                .collect(Collectors.toSet());
    }

    /** A shard with fewer voters than its placement is recovering, and waits for no other. */
    private static boolean isMoving(Replica replica, List<Integer> target) {
        List<Integer> voters = replica.getMembership().voters();
        return voters.size() >= target.size() && !voters.containsAll(target);
    }

    private boolean canMoveProceed(Replica replica, ClusterMetadata metadata) {
        return replica.isHistoryComplete()
                && metadata.getPlacement(replica.getShard()).stream()
                        .anyMatch(nodeId -> !replica.getMembership().voters().contains(nodeId)
                                && peers.isAlive(nodeId)
                                && !peers.isOutOfSpace(nodeId));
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
