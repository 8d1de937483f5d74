package io.fencelog.harness.chaos;

import io.fencelog.harness.cluster.LocalCluster;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.replica.ReplicaRole;
import io.fencelog.replica.ReplicaStatus;
import io.fencelog.replica.core.ReplicaMetrics;
import io.fencelog.server.status.StatusClient;
import io.fencelog.server.status.StatusReport;
import io.fencelog.testkit.Polling;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Observes the founding nodes of a cluster through their status. Thread-safe. */
final class ClusterView {
    /** Ends a wait that would otherwise never end. The checker, not this timeout, enforces the promised times. */
    static final Duration TIMEOUT = Duration.ofMinutes(2);

    private final StatusClient client = new StatusClient(null, Duration.ofSeconds(2));
    private final LocalCluster cluster;
    private final List<NodeInfo> nodes;

    ClusterView(LocalCluster cluster) {
        this.cluster = cluster;
        nodes = cluster.getNodes();
    }

    /** Returns the status of the selected nodes that answer. */
    List<StatusReport> fetchReports(IntPredicate nodeFilter) {
        return client.fetchReachable(
                nodes.stream().filter(node -> nodeFilter.test(node.id())).toList());
    }

    /** Returns the node that leads {@code shard}, without querying {@code excludedNodeIds}. */
    int awaitLeader(int shard, Integer... excludedNodeIds) {
        List<Integer> excluded = List.of(excludedNodeIds);
        return Polling.awaitValue(
                TIMEOUT,
                () -> "a leader of shard " + shard + " outside nodes " + excluded,
                () -> fetchReports(nodeId -> !excluded.contains(nodeId)).stream()
                        .flatMap(report -> report.shards().stream())
                        .filter(replica -> replica.shard() == shard && replica.role() == ReplicaRole.LEADER)
                        .max(Comparator.comparingLong(ReplicaStatus::term))
                        .map(ReplicaStatus::leader));
    }

    StatusReport fetchReport(int nodeId) {
        return Polling.awaitValue(TIMEOUT, () -> "the status of node " + nodeId, () -> {
            cluster.getProcess(nodeId).checkRunning();
            return fetchReports(id -> id == nodeId).stream().findFirst();
        });
    }

    long fetchCounter(int nodeId, ReplicaMetrics.Event event) {
        return fetchReport(nodeId).counters().getOrDefault(event, 0L);
    }

    /** Returns the node's replica of {@link Scenario#SHARD}. */
    static Optional<ReplicaStatus> findReplica(StatusReport report) {
        return report.shards().stream()
                .filter(replica -> replica.shard() == Scenario.SHARD)
                .findFirst();
    }

    ReplicaStatus fetchReplica(int nodeId) {
        return awaitReplica(nodeId, "a replica", replica -> true);
    }

    /** Returns the first status of the node's replica of {@link Scenario#SHARD} that meets {@code condition}. */
    ReplicaStatus awaitReplica(int nodeId, String awaited, Predicate<ReplicaStatus> condition) {
        return Polling.awaitValue(
                TIMEOUT,
                () -> "node %d to have %s; it has %s".formatted(nodeId, awaited, findReplica(fetchReport(nodeId))),
                () -> findReplica(fetchReport(nodeId)).filter(condition));
    }

    /** Waits, in an idle cluster, until the replicas of each shard agree and none lacks a retained record. */
    void awaitConvergence() {
        awaitHealthy();
        Polling.waitUntil(
                TIMEOUT,
                () -> "equal replicas; these states are not on every replica: " + findDivergentStates(),
                () -> findDivergentStates().isEmpty());
    }

    private Map<ReplicaState, Long> findDivergentStates() {
        Map<ReplicaState, Long> replicaCounts = nodes.stream()
                .flatMap(node -> fetchReport(node.id()).shards().stream())
                .map(replica -> new ReplicaState(
                        replica.shard(), replica.trimOffset(), replica.endOffset(), replica.stateHash()))
                .collect(Collectors.groupingBy(state -> state, HashMap::new, Collectors.counting()));
        replicaCounts.values().removeIf(count -> count >= ScenarioOptions.REPLICA_COUNT);
        return replicaCounts;
    }

    private record ReplicaState(int shard, long trimOffset, long endOffset, long stateHash) {}

    /** Waits until every node answers and reports no problem. */
    void awaitHealthy() {
        Polling.waitUntil(
                TIMEOUT,
                () -> "all nodes to be healthy; problems by node: "
                        + fetchReports(nodeId -> true).stream()
                                .collect(Collectors.toMap(StatusReport::node, StatusReport::problems)),
                () -> nodes.stream().allMatch(node -> fetchReport(node.id()).healthy()));
    }
}
