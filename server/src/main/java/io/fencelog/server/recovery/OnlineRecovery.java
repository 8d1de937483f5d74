package io.fencelog.server.recovery;

import io.fencelog.api.Limits;
import io.fencelog.node.generation.GenerationPlanner;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.raft.Survivor;
import io.fencelog.replica.ReplicaRole;
import io.fencelog.replica.ReplicaStatus;
import io.fencelog.server.status.ExpectedCluster;
import io.fencelog.server.status.StatusClient;
import io.fencelog.server.status.StatusReport;
import io.fencelog.storage.segment.HistoryGap;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Recovers running nodes, on any machines, through their HTTP ports. */
public final class OnlineRecovery extends RecoveryProcedure {
    private static final long POLL_MILLIS = 100;
    private static final int POLLS_PER_PROGRESS_LINE = 20;

    private final StatusClient client;
    private final ExpectedCluster expectedCluster;
    private final Map<Integer, NodeInfo> nodesById;
    private final Duration timeout;
    private final Consumer<String> progress;

    /** The lost nodes that did not answer the last survey. A paused one would delay each later poll by the client's timeout. */
    private final Set<Integer> skippedNodeIds = new TreeSet<>();

    /** {@code timeout} limits each wait, and {@code progress} receives lines for the operator. */
    public OnlineRecovery(
            StatusClient client,
            ExpectedCluster expectedCluster,
            List<NodeInfo> nodes,
            Duration timeout,
            Consumer<String> progress) {
        this.client = client;
        this.expectedCluster = expectedCluster;
        nodesById = nodes.stream().collect(Collectors.toMap(NodeInfo::id, node -> node));
        this.timeout = timeout;
        this.progress = progress;
    }

    /** Returns a planner for the nodes that sent {@code reports}, of which there must be at least one. */
    public static GenerationPlanner createPlanner(List<StatusReport> reports) {
        List<Survivor> survivors = new ArrayList<>();
        reports.forEach(
                report -> report.streamReplicas().forEach(replica -> survivors.add(replica.toSurvivor(report.node()))));
        StatusReport newest = Collections.max(reports, Comparator.comparingLong(StatusReport::metadataVersion));
        List<Long> nodeWallMillis = reports.stream()
                .map(StatusReport::wallMillis)
                .filter(wallMillis -> wallMillis != 0)
                .toList();
        return new GenerationPlanner(
                getNodeIds(reports),
                survivors,
                newest.metadataVersion(),
                newest.nodes().stream().map(NodeInfo::id).toList(),
                newest.placement(),
                nodeWallMillis);
    }

    /** Waits until the leader of {@code shard} has fetched all that other nodes have, and returns its status. */
    public ReplicaStatus awaitRepair(int shard) throws IOException, InterruptedException {
        List<StatusReport> reports =
                awaitReports(current -> findRepairedLeader(shard, current).isPresent()
                        ? Optional.empty()
                        : Optional.of("shard " + shard + " has a leader that lacks only what no voter has"));
        return findRepairedLeader(shard, reports).orElseThrow();
    }

    /** Gives up the lost records in the status of {@code leader}. */
    public void abandonRecords(ReplicaStatus leader) throws IOException, InterruptedException {
        for (HistoryGap gap : leader.lostRecords()) {
            client.postJson(
                    Objects.requireNonNull(nodesById.get(leader.leader())),
                    "/v1/shards/" + leader.shard() + "/abandon-records",
                    gap);
        }
    }

    private static Optional<ReplicaStatus> findRepairedLeader(int shard, List<StatusReport> reports) {
        reports.forEach(report -> Limits.checkRange("shard", shard, 0, report.shardCount() - 1L));
        return reports.stream()
                .flatMap(StatusReport::streamReplicas)
                .filter(replica -> replica.shard() == shard && replica.role() == ReplicaRole.LEADER)
                .max(Comparator.comparingLong(ReplicaStatus::term))
                .filter(leader -> leader.missingRecords()
                        == leader.lostRecords().stream()
                                .mapToLong(gap -> gap.endOffset() - gap.fromOffset())
                                .sum());
    }

    @Override
    GenerationPlanner surveyNodes(Set<Integer> lostNodeIds) throws IOException, InterruptedException {
        skippedNodeIds.clear();
        List<StatusReport> reports = awaitReports(current -> current.stream()
                .filter(StatusReport::lacksReplicas)
                .findFirst()
                .map(report -> "node " + report.node() + " has loaded its replicas"));
        if (reports.isEmpty()) {
            throw new IOException(
                    "none of the nodes " + nodesById.keySet() + " answers; start them, or pass their data directories");
        }
        skippedNodeIds.addAll(lostNodeIds);
        skippedNodeIds.removeAll(getNodeIds(reports));
        return createPlanner(reports);
    }

    @Override
    void startGeneration(GenerationPlanner.Plan plan) throws IOException, InterruptedException {
        awaitReports(reports -> findOutdatedMetadata(plan, reports));
        for (Survivor survivor : plan.chosen()) {
            forceRecovery(plan, survivor);
        }
        awaitReports(reports -> findPendingStep(plan, reports));
    }

    /** The request expires on the node's own clock before this command stops waiting for its answer. */
    private void forceRecovery(GenerationPlanner.Plan plan, Survivor survivor) throws IOException {
        NodeInfo node = Objects.requireNonNull(nodesById.get(survivor.nodeId()));
        StatusReport report = client.fetchReachable(List.of(node)).stream()
                .findFirst()
                .orElseThrow(() -> new IOException(
                        "node=%d has stopped answering, so shard=%d was not changed; run the command again"
                                .formatted(node.id(), survivor.shard())));
        try {
            client.postJson(
                    node,
                    "/v1/shards/" + survivor.shard() + (plan.wholeCopy() ? "/confirm-copy" : "/unsafe-recover"),
                    Map.of(
                            "node", survivor.nodeId(),
                            "generation", plan.generation(),
                            "lastTerm", survivor.log().lastTerm(),
                            "lastIndex", survivor.log().lastIndex(),
                            "keptIndex", plan.getKeptIndex(survivor.shard()),
                            "deadlineMillis", report.wallMillis() + client.getTimeoutMillis()));
        } catch (SocketTimeoutException e) {
            throw new IOException(
                    "node=%d did not answer, and may have started generation=%d on shard=%d; keep the lost nodes off, and run the command again"
                            .formatted(node.id(), plan.generation(), survivor.shard()),
                    e);
        }
    }

    /** The generation continues from the copy on the node that is chosen for the metadata shard, and supersedes every other. */
    private static Optional<String> findOutdatedMetadata(GenerationPlanner.Plan plan, List<StatusReport> reports) {
        long newestVersion =
                reports.stream().mapToLong(StatusReport::metadataVersion).max().orElse(0);
        return plan.chosen().stream()
                .filter(chosen -> chosen.shard() == ClusterMetadata.METADATA_SHARD)
                .flatMap(chosen -> reports.stream().filter(report -> report.node() == chosen.nodeId()))
                .filter(report -> report.metadataVersion() < newestVersion)
                .findFirst()
                .map(report -> "node " + report.node() + " has metadataVersion=" + newestVersion + " from its peers");
    }

    private static Optional<String> findPendingStep(GenerationPlanner.Plan plan, List<StatusReport> reports) {
        // A learner with a full disk gets no entries until it has space.
        Set<Integer> runningIds =
                getNodeIds(reports.stream().filter(report -> !report.diskFull()).toList());
        Set<Integer> closedShards =
                plan.chosen().stream().map(Survivor::shard).collect(Collectors.toCollection(TreeSet::new));
        for (StatusReport report : reports) {
            if (Generation.of(report.metadataVersion()) < plan.generation()) {
                return Optional.of("the metadata of node " + report.node() + " has the generation");
            }
            for (ReplicaStatus replica : report.streamReplicas().toList()) {
                if (replica.role() == ReplicaRole.LEADER
                        && replica.hasLoggedGeneration(plan.generation())
                        && (replica.missingRecords() > 0
                                || replica.keys().missingCount() > 0
                                || report.placement().getOrDefault(replica.shard(), List.of()).stream()
                                        .filter(runningIds::contains)
                                        .allMatch(replica.voters()::contains))) {
                    closedShards.remove(replica.shard());
                }
            }
        }
        String problems = reports.stream()
                .flatMap(StatusReport::streamReplicas)
                .filter(replica -> replica.role() == ReplicaRole.LEADER
                        && closedShards.contains(replica.shard())
                        && replica.keys().missingCount() > 0)
                .map(leader -> "; shard " + leader.shard() + ": " + leader.problem())
                .collect(Collectors.joining());
        return closedShards.isEmpty()
                ? Optional.empty()
                : Optional.of("shards " + closedShards + " serve with all their running replicas" + problems);
    }

    private static Set<Integer> getNodeIds(List<StatusReport> reports) {
        return reports.stream().map(StatusReport::node).collect(Collectors.toSet());
    }

    /** Returns the first reports for which {@code findCondition} names nothing to wait for. */
    private List<StatusReport> awaitReports(Function<List<StatusReport>, Optional<String>> findCondition)
            throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        for (int pollCount = 1; ; pollCount++) {
            List<StatusReport> reports = client.fetchReachable(nodesById.values().stream()
                    .filter(node -> !skippedNodeIds.contains(node.id()))
                    .toList());
            expectedCluster.checkReports(reports);
            Optional<String> condition = findCondition.apply(reports);
            if (condition.isEmpty()) {
                return reports;
            }
            if (Duration.ofNanos(System.nanoTime() - startNanos).compareTo(timeout) >= 0) {
                throw new IOException("timeout after " + timeout.toSeconds() + " s waiting until " + condition.get()
                        + "; see `fencelog status`");
            }
            if (pollCount % POLLS_PER_PROGRESS_LINE == 0) {
                progress.accept("waiting until " + condition.get());
            }
            Thread.sleep(POLL_MILLIS);
        }
    }
}
