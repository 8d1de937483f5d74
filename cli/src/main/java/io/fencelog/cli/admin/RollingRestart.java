package io.fencelog.cli.admin;

import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.Setting;
import io.fencelog.server.status.StatusReport;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Restarts nodes one at a time, so that every shard keeps a healthy majority. */
public final class RollingRestart {
    private final ClusterWatcher watcher;
    private final Restarter restarter;

    /** Controls the process of a node. */
    @FunctionalInterface
    public interface Restarter {
        /** Stops the node gracefully, which transfers its leaders first, and starts it. It may be stopped already, and this may return before it has stopped. */
        void restartNode(NodeInfo node) throws IOException, InterruptedException;
    }

    public RollingRestart(ClusterWatcher watcher, Restarter restarter) {
        this.watcher = watcher;
        this.restarter = restarter;
    }

    /** Restarts the nodes whose ID is at least {@code firstNodeId}, and returns their IDs in the order of restart. */
    public List<Integer> restartNodes(ClusterMetadata metadata, int firstNodeId)
            throws IOException, InterruptedException {
        Set<Integer> runningIds = watcher.fetchReports(metadata.nodes()).stream()
                .map(StatusReport::node)
                .collect(Collectors.toSet());
        // Stopped nodes come first: an interrupted run may have left one, and no other is safe to stop without it.
        List<NodeInfo> nodes = metadata.nodes().stream()
                .filter(node -> node.id() >= firstNodeId)
                .sorted(Comparator.comparing(node -> runningIds.contains(node.id())))
                .toList();
        for (NodeInfo node : nodes) {
            restartNode(node, metadata);
        }
        return nodes.stream().map(NodeInfo::id).toList();
    }

    private void restartNode(NodeInfo node, ClusterMetadata metadata) throws IOException, InterruptedException {
        int nodeId = node.id();
        watcher.awaitCondition(
                "node " + nodeId + " is safe to stop",
                metadata,
                unprobed -> watcher.findStopBlockers(metadata, nodeId));
        watcher.reportProgress("restarting node " + nodeId);
        long requestNanos = System.nanoTime();
        restarter.restartNode(node);
        // Until it stops, the previous process satisfies both later conditions.
        watcher.awaitCondition(
                "node " + nodeId + " has restarted", metadata, checks -> findRestartBlockers(node, requestNanos));
        watcher.awaitCondition(
                "node " + nodeId + " has recovered", metadata, checks -> checks.findJoinBlockers(nodeId, metadata));
        if (metadata.getSetting(Setting.LEADER_BALANCING) != 0) {
            // Otherwise the next stops would gather all leaders on the few nodes that have finished warming up.
            watcher.awaitCondition(
                    "node " + nodeId + " leads its shards",
                    metadata,
                    checks -> checks.findLeadershipBlockers(nodeId, metadata));
        }
    }

    /** Compares two durations, so it depends on no clock's setting, and on no status from before the request. */
    private List<String> findRestartBlockers(NodeInfo node, long requestNanos) {
        long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - requestNanos);
        List<StatusReport> reports = watcher.fetchReports(List.of(node));
        if (reports.isEmpty()) {
            return List.of("it does not answer");
        }
        Long uptimeMillis = reports.get(0).uptimeMillis();
        if (uptimeMillis == null) {
            return List.of("it runs a release before 0.6.0, which does not report its uptime");
        }
        return uptimeMillis < elapsedMillis
                ? List.of()
                : List.of("its previous process still runs, with uptimeMillis=" + uptimeMillis);
    }
}
