package io.fencelog.cli.admin;

import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.Setting;
import io.fencelog.server.status.StatusReport;
import java.io.IOException;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Restarts nodes or machines one at a time, so that every shard keeps a healthy majority. */
public final class RollingRestart {
    private final ClusterWatcher watcher;
    private final Restarter restarter;

    /** Controls the process of a node. */
    @FunctionalInterface
    public interface Restarter {
        /** Stops the node gracefully, which transfers its leaders first, and starts it. It may be stopped already, and this may return before it has stopped. In a restart by machine, it does so for every node of that node's machine. */
        void restartNode(NodeInfo node) throws IOException, InterruptedException;
    }

    public RollingRestart(ClusterWatcher watcher, Restarter restarter) {
        this.watcher = watcher;
        this.restarter = restarter;
    }

    /** Restarts the nodes whose ID is at least {@code firstNodeId}, and returns their IDs in the order of restart. */
    public List<Integer> restartNodes(ClusterMetadata metadata, int firstNodeId)
            throws IOException, InterruptedException {
        return restartGroups(metadata, firstNodeId, node -> "node " + node.id());
    }

    /** Like {@link #restartNodes}, for all nodes of a machine at once. It skips the machines whose first node has a lower ID. */
    public List<Integer> restartMachines(ClusterMetadata metadata, int firstNodeId)
            throws IOException, InterruptedException {
        return restartGroups(metadata, firstNodeId, node -> "machine " + node.resolveMachine());
    }

    private List<Integer> restartGroups(
            ClusterMetadata metadata, int firstNodeId, Function<NodeInfo, String> getGroupName)
            throws IOException, InterruptedException {
        Set<Integer> runningIds = watcher.fetchReports(metadata.nodes()).stream()
                .map(StatusReport::node)
                .collect(Collectors.toSet());
        // Stopped nodes come first: an interrupted run may have left one, and no other is safe to stop without it.
        List<List<NodeInfo>> groups = metadata.nodes().stream()
                .collect(Collectors.groupingBy(getGroupName, LinkedHashMap::new, Collectors.toList()))
                .values()
                .stream()
                .filter(nodes -> nodes.get(0).id() >= firstNodeId)
                .sorted(Comparator.comparing(nodes -> nodes.stream().allMatch(node -> runningIds.contains(node.id()))))
                .toList();
        for (List<NodeInfo> nodes : groups) {
            restartGroup(getGroupName.apply(nodes.get(0)), nodes, metadata);
        }
        return groups.stream().flatMap(List::stream).map(NodeInfo::id).toList();
    }

    private void restartGroup(String name, List<NodeInfo> nodes, ClusterMetadata metadata)
            throws IOException, InterruptedException {
        watcher.awaitCondition(
                name + " is safe to stop", metadata, (unprobed, newest) -> watcher.findStopBlockers(newest, nodes));
        watcher.reportProgress("restarting " + name);
        long requestNanos = System.nanoTime();
        restarter.restartNode(nodes.get(0));
        // Until it stops, the previous process satisfies both later conditions.
        for (NodeInfo node : nodes) {
            watcher.awaitCondition(
                    "node " + node.id() + " has restarted",
                    metadata,
                    (checks, newest) -> findRestartBlockers(node, requestNanos));
        }
        for (NodeInfo node : nodes) {
            awaitRecovery(node.id(), metadata);
        }
    }

    private void awaitRecovery(int nodeId, ClusterMetadata metadata) throws InterruptedException {
        watcher.awaitCondition(
                "node " + nodeId + " has recovered",
                metadata,
                (checks, newest) -> checks.findJoinBlockers(nodeId, newest));
        if (metadata.getSetting(Setting.LEADER_BALANCING) != 0) {
            // Otherwise the next stops would gather all leaders on the few nodes that have finished warming up.
            watcher.awaitCondition(
                    "node " + nodeId + " leads its shards",
                    metadata,
                    (checks, newest) -> checks.findLeadershipBlockers(nodeId, newest));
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
