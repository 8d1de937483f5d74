package io.fencelog.node.membership;

import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.replica.ReplicaRole;
import io.fencelog.replica.ReplicaStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Decides from the status of the reachable nodes whether one node can be stopped or removed. */
public final class MembershipChecks {
    private final int shardCount;
    private final List<NodeObservation> nodes;
    private final Map<Integer, Map<Integer, ReplicaStatus>> replicasByShardAndNode = new HashMap<>();

    /** Takes one observation of each node that answered. Any other node counts as failed. */
    public MembershipChecks(int shardCount, List<NodeObservation> nodes) {
        this.shardCount = shardCount;
        this.nodes = nodes;
        for (NodeObservation node : nodes) {
            node.replicas().forEach(replica -> getReplicas(replica.shard()).put(node.nodeId(), replica));
        }
    }

    /**
     * Returns one reason for each shard that would have no healthy, connected majority without the node. The
     * observations must follow a {@link NodeObservation#probeDisk} on every node.
     */
    public List<String> findStopBlockers(int nodeId) {
        return findStopBlockers(Set.of(nodeId));
    }

    /** Like {@link #findStopBlockers(int)}, for nodes that stop together, as those of one machine do. */
    public List<String> findStopBlockers(Set<Integer> nodeIds) {
        return findBlockers(leader -> findStopBlocker(nodeIds, leader));
    }

    /** Like {@link #findStopBlockers}. A draining node votes until its successor does, so only failed voters block it. */
    public List<String> findDrainBlockers(int nodeId) {
        return findBlockers(leader -> findDrainBlocker(nodeId, leader));
    }

    /**
     * Like {@link #findDrainBlockers}, for the shards in which the node is a healthy voter. Any other data shard loses nothing
     * by a change of the node's address, and may need it.
     */
    public List<String> findMoveBlockers(int nodeId) {
        return findBlockers(
                leader -> findDrainBlocker(nodeId, leader)
                        .filter(reason ->
                                findHealthyVoters(leader).stream().anyMatch(voter -> voter.nodeId() == nodeId)),
                shard -> shard == ClusterMetadata.METADATA_SHARD);
    }

    /** Returns whether a move to {@code target} can cost a voter, so that {@link #findMoveBlockers} applies. */
    public static boolean isDisruptiveMove(ClusterMetadata metadata, NodeInfo target) {
        return metadata.findNode(target.id())
                .filter(target::hasSameProtocolAddresses)
                .isEmpty();
    }

    public boolean hasLeader(int shard) {
        return getReplicas(shard).values().stream().anyMatch(replica -> replica.role() == ReplicaRole.LEADER);
    }

    /** Returns the first of one or more reasons, and the number of the others. */
    public static String summarizeBlockers(List<String> blockers) {
        return blockers.get(0) + (blockers.size() == 1 ? "" : " (and " + (blockers.size() - 1) + " more shards)");
    }

    public static String describeRefusal(String action, int nodeId, List<String> blockers) {
        return "cannot " + action + " node " + nodeId + ": without it, " + summarizeBlockers(blockers)
                + "; start or replace the failed nodes first";
    }

    private Optional<String> findDrainBlocker(int nodeId, ReplicaStatus leader) {
        return findStopBlocker(Set.of(nodeId), leader)
                .filter(reason -> countConnectedNodes(findHealthyVoters(leader))
                        < leader.voters().size());
    }

    /** Returns one reason for each shard that has, or may have, the node as a member. */
    public List<String> findRemovalBlockers(int nodeId) {
        return findBlockers(leader ->
                leader.voters().contains(nodeId) || leader.learners().contains(nodeId) || leader.leader() == nodeId
                        ? Optional.of("still has a replica on node " + nodeId)
                        : Optional.empty());
    }

    /** Returns one reason for each shard that is placed on the node and does not, or may not, have it as a voter. */
    public List<String> findJoinBlockers(int nodeId, ClusterMetadata metadata) {
        return findBlockers(leader -> {
            boolean joined = findHealthyVoters(leader).stream().anyMatch(voter -> voter.nodeId() == nodeId);
            return joined || !metadata.getPlacement(leader.shard()).contains(nodeId)
                    ? Optional.empty()
                    : Optional.of("has no healthy voter on node " + nodeId + " (voters " + leader.voters()
                            + ", learners " + leader.learners() + ")");
        });
    }

    /** Returns one reason for each shard whose preferred leader is the node, and which it does not lead. */
    public List<String> findLeadershipBlockers(int nodeId, ClusterMetadata metadata) {
        return findBlockers(
                leader -> metadata.getPlacement(leader.shard()).indexOf(nodeId) == 0 && leader.leader() != nodeId
                        ? Optional.of("is led by node " + leader.leader())
                        : Optional.empty());
    }

    private Optional<String> findStopBlocker(Set<Integer> nodeIds, ReplicaStatus leader) {
        int remainingCount = countConnectedNodes(findHealthyVoters(leader).stream()
                .filter(voter -> !nodeIds.contains(voter.nodeId()))
                .toList());
        int majority = leader.voters().size() / 2 + 1;
        return remainingCount >= majority
                ? Optional.empty()
                : Optional.of("would have " + remainingCount + " healthy voters; a majority is " + majority);
    }

    private List<NodeObservation> findHealthyVoters(ReplicaStatus leader) {
        return nodes.stream()
                .filter(node -> node.canStoreEntries()
                        && leader.voters().contains(node.nodeId())
                        && !leader.laggingVoters().contains(node.nodeId())
                        && isHealthyVoter(getReplicas(leader.shard()).get(node.nodeId()), leader))
                .toList();
    }

    /** Returns the size of the largest subset in which all nodes hear each other. */
    private static int countConnectedNodes(List<NodeObservation> candidates) {
        int maxCount = 0;
        for (int index = 0; candidates.size() - index > maxCount; index++) {
            List<NodeObservation> neighbors = candidates.stream()
                    .skip(index + 1L)
                    .filter(candidates.get(index)::isConnectedTo)
                    .toList();
            maxCount = Math.max(maxCount, 1 + countConnectedNodes(neighbors));
        }
        return maxCount;
    }

    private List<String> findBlockers(Function<ReplicaStatus, Optional<String>> leaderCheck) {
        return findBlockers(leaderCheck, shard -> true);
    }

    private List<String> findBlockers(Function<ReplicaStatus, Optional<String>> leaderCheck, IntPredicate needsLeader) {
        List<String> blockers = new ArrayList<>();
        for (int shard = ClusterMetadata.METADATA_SHARD; shard < shardCount; shard++) {
            String prefix = "shard " + shard + " ";
            getReplicas(shard).values().stream()
                    .filter(replica -> replica.role() == ReplicaRole.LEADER)
                    .max(Comparator.comparingLong(ReplicaStatus::term))
                    .map(leaderCheck)
                    .orElse(needsLeader.test(shard) ? Optional.of("has no reachable leader") : Optional.empty())
                    .ifPresent(reason -> blockers.add(prefix + reason));
        }
        return blockers;
    }

    private Map<Integer, ReplicaStatus> getReplicas(int shard) {
        return replicasByShardAndNode.computeIfAbsent(shard, unused -> new HashMap<>());
    }

    private static boolean isHealthyVoter(@Nullable ReplicaStatus replica, ReplicaStatus leader) {
        return replica != null
                && replica.problem() == null
                && replica.term() == leader.term()
                && replica.leader() != NodeInfo.NO_NODE
                && replica.role() != ReplicaRole.RECOVERING;
    }
}
