package io.fencelog.cli;

import io.fencelog.node.metadata.Placement;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.replica.ReplicaRole;
import io.fencelog.replica.ReplicaStatus;
import io.fencelog.server.metrics.NodeHealth;
import io.fencelog.server.status.StatusReport;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The result of {@code fencelog status}.
 *
 * @param warnings risks that do not make the cluster unhealthy
 * @param nodes the reports of the nodes that answered
 */
public record ClusterHealth(
        boolean healthy,
        List<String> problems,
        List<String> warnings,
        List<Integer> unreachableNodes,
        List<Integer> leaderlessShards,
        List<StatusReport> nodes) {
    static ClusterHealth of(List<NodeInfo> queriedNodes, List<StatusReport> reports) {
        List<Integer> unreachable = queriedNodes.stream()
                .map(NodeInfo::id)
                .filter(nodeId -> reports.stream().noneMatch(report -> report.node() == nodeId))
                .toList();
        List<String> problems = new ArrayList<>();
        unreachable.forEach(nodeId -> problems.add("node " + nodeId + " does not answer"));
        List<Integer> leaderless = List.of();
        List<String> warnings = List.of();
        if (!reports.isEmpty()) {
            StatusReport newest = findNewest(reports);
            Set<Integer> ledShards = findLeaders(reports).keySet();
            leaderless = IntStream.range(0, newest.shardCount())
                    .boxed()
                    .filter(shard -> !ledShards.contains(shard))
                    .toList();
            warnings = Placement.findProblems(newest.toMetadata(new TreeMap<>()));
        }
        if (!leaderless.isEmpty()) {
            problems.add("shards without a leader: " + leaderless);
        }
        reports.forEach(
                report -> report.problems().forEach(problem -> problems.add("node " + report.node() + ": " + problem)));
        return new ClusterHealth(
                problems.isEmpty(), NodeHealth.sortProblems(problems), warnings, unreachable, leaderless, reports);
    }

    static StatusReport findNewest(List<StatusReport> reports) {
        return Collections.max(reports, Comparator.comparingLong(StatusReport::metadataVersion));
    }

    static SortedMap<Integer, ReplicaStatus> findLeaders(List<StatusReport> reports) {
        SortedMap<Integer, ReplicaStatus> leaders = new TreeMap<>();
        reports.stream()
                .flatMap(report -> report.shards().stream())
                .filter(replica -> replica.role() == ReplicaRole.LEADER)
                .forEach(replica -> leaders.merge(
                        replica.shard(), replica, (first, second) -> first.term() > second.term() ? first : second));
        return leaders;
    }
}
