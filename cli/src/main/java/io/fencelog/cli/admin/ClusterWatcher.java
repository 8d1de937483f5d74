package io.fencelog.cli.admin;

import io.fencelog.node.membership.MembershipChecks;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.replica.ReplicaStatus;
import io.fencelog.server.status.StatusClient;
import io.fencelog.server.status.StatusReport;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Evaluates conditions on the status of all nodes, and reports progress while it waits for one. */
public final class ClusterWatcher {
    static final long POLL_MILLIS = 200;
    private static final long PROGRESS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final StatusClient statusClient;
    private final Duration timeout;
    private final Consumer<String> progress;

    @FunctionalInterface
    interface Condition {
        /** {@code metadata} has the newest nodes and placement that any node reports, since other commands may change them. */
        List<String> findBlockers(MembershipChecks checks, ClusterMetadata metadata) throws InterruptedException;
    }

    /** {@code timeout} limits each wait, and {@code progress} receives lines for the operator. */
    public ClusterWatcher(StatusClient statusClient, Duration timeout, Consumer<String> progress) {
        this.statusClient = statusClient;
        this.timeout = timeout;
        this.progress = progress;
    }

    /** Returns one reason for each shard that would have no healthy majority without all of {@code nodes}. */
    public List<String> findStopBlockers(ClusterMetadata metadata, List<NodeInfo> nodes) throws InterruptedException {
        return probeCluster(metadata)
                .findStopBlockers(nodes.stream().map(NodeInfo::id).collect(Collectors.toSet()));
    }

    /** Returns checks on statuses that also show the hung disks of idle nodes. It takes over a second. */
    MembershipChecks probeCluster(ClusterMetadata metadata) throws InterruptedException {
        statusClient.probeDisks(metadata.nodes());
        return createChecks(metadata, fetchReports(metadata.nodes()));
    }

    public static NodeInfo getNode(ClusterMetadata metadata, int nodeId) {
        return metadata.findNode(nodeId)
                .orElseThrow(() -> new OperationException("node=" + nodeId + " is not in the cluster; expected one of "
                        + metadata.nodes().stream().map(NodeInfo::id).toList()));
    }

    List<StatusReport> fetchReports(List<NodeInfo> nodes) {
        return statusClient.fetchReachable(nodes);
    }

    void reportProgress(String line) {
        progress.accept(line);
    }

    /** Waits until {@code check} finds no blocker, or throws {@link OperationException} at the timeout. */
    void awaitCondition(String condition, ClusterMetadata metadata, Condition check) throws InterruptedException {
        long startNanos = System.nanoTime();
        long nextProgressNanos = 0;
        ClusterMetadata newest = metadata;
        while (true) {
            List<StatusReport> reports = fetchReports(newest.nodes());
            newest = selectNewest(newest, reports);
            List<String> blockers = check.findBlockers(createChecks(newest, reports), newest);
            if (blockers.isEmpty()) {
                return;
            }
            String line = "waiting until " + condition + ": " + MembershipChecks.summarizeBlockers(blockers)
                    + describeMissingRecords(reports);
            long elapsedNanos = System.nanoTime() - startNanos;
            if (Duration.ofNanos(elapsedNanos).compareTo(timeout) >= 0) {
                throw new OperationException(
                        "timeout after " + timeout.toSeconds() + " s " + line + "; run the command again to resume");
            }
            if (elapsedNanos >= nextProgressNanos) {
                nextProgressNanos = elapsedNanos + PROGRESS_INTERVAL_NANOS;
                reportProgress(line);
            }
            Thread.sleep(POLL_MILLIS);
        }
    }

    private static ClusterMetadata selectNewest(ClusterMetadata known, List<StatusReport> reports) {
        return reports.stream()
                .filter(report ->
                        report.clusterId().equals(known.clusterId()) && report.metadataVersion() > known.version())
                .max(Comparator.comparingLong(StatusReport::metadataVersion))
                .map(report -> report.toMetadata(known.settings()))
                .orElse(known);
    }

    private static MembershipChecks createChecks(ClusterMetadata metadata, List<StatusReport> reports) {
        return new MembershipChecks(
                metadata.shardCount(),
                reports.stream()
                        .filter(report -> report.clusterId().equals(metadata.clusterId()))
                        .map(StatusReport::toObservation)
                        .toList());
    }

    private static String describeMissingRecords(List<StatusReport> reports) {
        long missingRecords = reports.stream()
                .flatMap(report -> report.shards().stream())
                .mapToLong(ReplicaStatus::missingRecords)
                .sum();
        return missingRecords == 0 ? "" : "; " + missingRecords + " records left to copy";
    }
}
