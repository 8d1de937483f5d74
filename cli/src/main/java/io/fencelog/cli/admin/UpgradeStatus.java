package io.fencelog.cli.admin;

import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.server.status.StatusReport;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;

/** How far a release is rolled out. Component names are the JSON keys of {@code upgrade status}. */
public record UpgradeStatus(int clusterVersion, List<NodeRelease> nodes, List<Integer> unreachableNodes) {
    /** {@code maxClusterVersion} is the highest that the node's {@code release} supports. */
    public record NodeRelease(int node, String release, int maxClusterVersion) {}

    public static UpgradeStatus of(ClusterMetadata metadata, List<StatusReport> reports) {
        return new UpgradeStatus(
                metadata.getClusterVersionNumber(),
                reports.stream()
                        .map(report -> new NodeRelease(
                                report.node(),
                                Objects.toString(report.version(), "unknown"),
                                report.maxClusterVersion()))
                        .toList(),
                metadata.nodes().stream()
                        .map(NodeInfo::id)
                        .filter(nodeId -> reports.stream().noneMatch(report -> report.node() == nodeId))
                        .toList());
    }

    /** Returns the highest version that all nodes support. Throws {@link IllegalStateException} while the rollout is incomplete. */
    public int selectFinalVersion() {
        if (!unreachableNodes.isEmpty()) {
            throw new IllegalStateException(
                    "nodes %s do not answer, so their releases are unknown; start or remove them"
                            .formatted(unreachableNodes));
        }
        IntSummaryStatistics versions =
                nodes.stream().mapToInt(NodeRelease::maxClusterVersion).summaryStatistics();
        if (versions.getMin() < versions.getMax()) {
            throw new IllegalStateException("nodes %s do not support clusterVersion=%d; restart them on the new release"
                    .formatted(
                            nodes.stream()
                                    .filter(node -> node.maxClusterVersion() < versions.getMax())
                                    .map(NodeRelease::node)
                                    .toList(),
                            versions.getMax()));
        }
        return versions.getMin();
    }

    public String formatText() {
        return "clusterVersion=" + clusterVersion
                + nodes.stream()
                        .map(node -> "\nnode=%d release=%s maxClusterVersion=%d"
                                .formatted(node.node(), node.release(), node.maxClusterVersion()))
                        .collect(Collectors.joining())
                + unreachableNodes.stream()
                        .map("\nnode=%d unreachable"::formatted)
                        .collect(Collectors.joining());
    }
}
