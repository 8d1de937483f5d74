package io.fencelog.server.status;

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
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides from the status of the reachable nodes whether one node can be stopped or removed. */
public final class MembershipChecks {
    private final int shardCount;
    private final Map<Integer, Map<Integer, ReplicaStatus>> replicasByShardAndNode = new HashMap<>();

    /** Takes one report from each node that answered. A node without a report counts as failed. */
    public MembershipChecks(List<StatusReport> reports) {
        shardCount = reports.stream().mapToInt(StatusReport::shardCount).max().orElse(0);
        for (StatusReport report : reports) {
            Stream.concat(Stream.ofNullable(report.metadataShard()), report.shards().stream())
                    .forEach(replica -> getReplicas(replica.shard()).put(report.node(), replica));
        }
    }

    /** Returns one reason for each shard that would have no healthy majority without the node. */
    public List<String> findStopBlockers(int nodeId) {
        return findBlockers(leader -> {
            long remainingCount = leader.voters().stream()
                    .filter(voter -> voter != nodeId
                            && isHealthyVoter(getReplicas(leader.shard()).get(voter), leader))
                    .count();
            int majority = leader.voters().size() / 2 + 1;
            return remainingCount >= majority
                    ? Optional.empty()
                    : Optional.of("would have " + remainingCount + " healthy voters; a majority is " + majority);
        });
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
            boolean joined = leader.voters().contains(nodeId)
                    && isHealthyVoter(getReplicas(leader.shard()).get(nodeId), leader);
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

    private List<String> findBlockers(Function<ReplicaStatus, Optional<String>> leaderCheck) {
        List<String> blockers = new ArrayList<>();
        for (int shard = ClusterMetadata.METADATA_SHARD; shard < shardCount; shard++) {
            String prefix = "shard " + shard + " ";
            getReplicas(shard).values().stream()
                    .filter(replica -> replica.role() == ReplicaRole.LEADER)
                    .max(Comparator.comparingLong(ReplicaStatus::term))
                    .map(leaderCheck)
                    .orElse(Optional.of("has no reachable leader"))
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
