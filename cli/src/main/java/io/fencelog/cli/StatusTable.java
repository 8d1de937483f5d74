package io.fencelog.cli;

import io.fencelog.api.internal.text.Texts;
import io.fencelog.replica.ReplicaStatus;
import io.fencelog.server.status.StatusReport;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Renders the result of {@code fencelog status} for a terminal. */
final class StatusTable {
    private static final int MAX_PRINTED_LINES = 20;
    private static final String NODE_ROW = "%4s  %-11s %8s %7s %11s %11s %11s %11s %9s  %s";
    private static final String SHARD_ROW = "%5s %6s %6s %12s %12s %12s %6s  %s";

    private StatusTable() {}

    static String formatHealth(ClusterHealth health, boolean showShards) {
        SortedMap<Integer, ReplicaStatus> leaders = ClusterHealth.findLeaders(health.nodes());
        SortedMap<Integer, String> nodeRows = new TreeMap<>();
        for (int nodeId : health.unreachableNodes()) {
            nodeRows.put(nodeId, NODE_ROW.formatted(nodeId, "unreachable", "-", "-", "-", "-", "-", "-", "-", "-"));
        }
        health.nodes().forEach(node -> nodeRows.put(node.node(), formatNode(node, leaders)));
        List<String> lines = new ArrayList<>();
        lines.add(NODE_ROW.formatted(
                "NODE",
                "STATE",
                "REPLICAS",
                "LEADERS",
                "LAG_ENTRIES",
                "LOOP_LAG_MS",
                "DISK_LAG_MS",
                "UNDELIVERED",
                "OLDEST_MS",
                "RELEASE"));
        lines.addAll(nodeRows.values());
        if (showShards) {
            lines.add(SHARD_ROW.formatted(
                    "SHARD", "LEADER", "TERM", "COMMIT_INDEX", "TRIM_OFFSET", "END_OFFSET", "FORMAT", "VOTERS"));
            leaders.values().forEach(leader -> lines.add(formatShard(leader)));
        }
        health.warnings().stream().limit(MAX_PRINTED_LINES).forEach(warning -> lines.add("warning: " + warning));
        health.problems().stream()
                .limit(MAX_PRINTED_LINES)
                .forEach(problem -> lines.add("problem: " + Texts.replaceControlCharacters(problem)));
        lines.add(
                health.healthy()
                        ? "The cluster is healthy."
                        : "The cluster is unhealthy: " + health.problems().size() + " problems.");
        return String.join("\n", lines);
    }

    private static String formatNode(StatusReport node, SortedMap<Integer, ReplicaStatus> leaders) {
        long lagEntries = node.shards().stream()
                .mapToLong(replica -> Math.max(
                        0, leaders.getOrDefault(replica.shard(), replica).commitIndex() - replica.appliedIndex()))
                .max()
                .orElse(0);
        long leaderCount = leaders.values().stream()
                .filter(leader -> leader.leader() == node.node())
                .count();
        return NODE_ROW.formatted(
                node.node(),
                node.healthy() ? "healthy" : "unhealthy",
                node.shards().size(),
                leaderCount,
                lagEntries,
                node.maxLoopLagMillis(),
                node.diskLagMillis(),
                node.messages() == null ? "-" : node.messages().undeliveredCount(),
                node.messages() == null ? "-" : node.messages().oldestAgeMillis(),
                node.version() == null ? "-" : Texts.replaceControlCharacters(node.version()));
    }

    private static String formatShard(ReplicaStatus leader) {
        return SHARD_ROW.formatted(
                leader.shard(),
                leader.leader(),
                leader.term(),
                leader.commitIndex(),
                leader.trimOffset(),
                leader.endOffset(),
                leader.formatVersion(),
                leader.voters());
    }
}
