package io.fencelog.node.membership;

import io.fencelog.node.peer.PeerTable;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Membership;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.ReplicatedFormat;
import io.fencelog.raft.Leadership;
import io.fencelog.replica.Replica;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the next change of one shard's voters. A learner replaces one voter in a {@linkplain Membership#isSwapping swap}, and the swap
 * ends before the next begins. So no step makes the shard depend on a zone or a machine on which neither placement depends.
 */
final class VoterChanges {
    private final int localNodeId;
    private final PeerTable peers;
    private final ClusterMetadata metadata;
    private final Replica replica;
    private final Leadership leader;
    private final Membership current;
    private final List<Integer> target;

    VoterChanges(int localNodeId, PeerTable peers, ClusterMetadata metadata, Replica replica, Leadership leader) {
        this.localNodeId = localNodeId;
        this.peers = peers;
        this.metadata = metadata;
        this.replica = replica;
        this.leader = leader;
        current = replica.getMembership();
        target = metadata.getPlacement(replica.getShard());
    }

    /** Returns null if no change is due or possible now. */
    @Nullable
    Membership findNextMembership() {
        List<Integer> voters = current.voters();
        if (current.isSwapping()) {
            // The quorums without one of the common voters would not all overlap with those of the swap.
            List<Integer> swappedIds = voters.subList(voters.size() - 2, voters.size());
            // If both are placed, one leaves and swaps in again: without the flag, the common voters would be no
            // quorum.
            return removeVoter(target.containsAll(swappedIds) ? swappedIds : selectUnplaced(swappedIds))
                    .orElse(null);
        }
        return removeVoter(voters.size() > target.size() ? selectUnplaced(voters) : List.of())
                .or(() -> current.learners().stream()
                        .filter(this::canPromote)
                        .findFirst()
                        .map(this::promoteLearner))
                .orElse(null);
    }

    /** The leader itself is a learner if it was elected before its removal committed, and was then placed again. */
    private boolean canPromote(int learnerId) {
        return target.contains(learnerId)
                && (learnerId == localNodeId
                        ? replica.isHistoryComplete()
                        : leader.isCaughtUp(learnerId) && peers.getHeartbeat(learnerId) != null);
    }

    private Membership promoteLearner(int learnerId) {
        List<Integer> voters = new ArrayList<>(current.voters());
        // With an even number of voters, or with one, a majority of all is already the smallest safe quorum.
        boolean isSwapping = voters.size() == target.size()
                && voters.size() % 2 == 1
                && voters.size() > 1
                && replica.getState().getFormatVersion() >= ReplicatedFormat.V5;
        if (isSwapping) {
            Integer outgoingId = selectOutgoingVoter(learnerId);
            voters.remove(outgoingId);
            voters.add(outgoingId);
        }
        voters.add(learnerId);
        return new Membership(metadata.version(), voters, copyWithout(current.learners(), learnerId), isSwapping);
    }

    /** Prefers a voter that has failed, then one in the learner's zone and on its machine, and then any but the leader. */
    private int selectOutgoingVoter(int learnerId) {
        List<Integer> laggingIds = leader.findLaggingVoters();
        return current.voters().stream()
                .filter(voterId -> !target.contains(voterId))
                .max(Comparator.<Integer, Boolean>comparing(laggingIds::contains)
                        .thenComparing(voterId -> haveSameDomain(voterId, learnerId, NodeInfo::zone))
                        .thenComparing(voterId -> haveSameDomain(voterId, learnerId, NodeInfo::resolveMachine))
                        .thenComparing(voterId -> voterId != localNodeId))
                .orElseThrow();
    }

    private boolean haveSameDomain(int firstId, int secondId, Function<NodeInfo, String> getDomain) {
        return metadata.findNode(firstId)
                .map(getDomain)
                .equals(metadata.findNode(secondId).map(getDomain));
    }

    /**
     * Removes a surplus voter, from which no replica then fetches. A majority of the remaining voters has no gap, so it
     * holds every record and key that the removed voter does, except the latest entries, which Raft replicates.
     */
    private Optional<Membership> removeVoter(List<Integer> candidateIds) {
        return candidateIds.stream()
                .filter(nodeId -> nodeId != localNodeId)
                .map(nodeId -> copyWithout(current.voters(), nodeId))
                .filter(leader::hasCompleteMajority)
                .findFirst()
                .map(voters -> new Membership(metadata.version(), voters, current.learners()));
    }

    private List<Integer> selectUnplaced(List<Integer> nodeIds) {
        return nodeIds.stream().filter(nodeId -> !target.contains(nodeId)).toList();
    }

    private static List<Integer> copyWithout(List<Integer> nodeIds, int omittedId) {
        return nodeIds.stream().filter(nodeId -> nodeId != omittedId).toList();
    }
}
