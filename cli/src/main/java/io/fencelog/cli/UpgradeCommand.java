package io.fencelog.cli;

import io.fencelog.cli.admin.UpgradeStatus;
import io.fencelog.client.FencelogTransport;
import io.fencelog.client.admin.ClusterAdmin;
import io.fencelog.protocol.ClusterIdentity;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.server.status.ExpectedCluster;
import io.fencelog.server.status.StatusClient;
import io.fencelog.server.status.StatusReport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "upgrade",
        description = "Shows and finishes the rollout of a release.",
        footer = "Example: fencelog cluster restart && fencelog upgrade finalize")
final class UpgradeCommand {
    private static final Duration NODE_TIMEOUT = Duration.ofSeconds(5);

    @Command(name = "status", description = "Prints the cluster version, and each node's release.")
    void printStatus(@Mixin ClusterOptions cluster, @Mixin Output output) throws IOException {
        try (FencelogTransport transport = cluster.connectTransport()) {
            UpgradeStatus status = fetchStatus(
                    cluster, new ClusterAdmin(transport).readMetadata().join());
            output.printResult(status, status.formatText());
        }
    }

    @Command(
            name = "finalize",
            description =
                    "Raises the cluster version once every node supports it. No node can then return to the previous release.")
    void finalizeUpgrade(@Mixin ClusterOptions cluster, @Mixin Output output) throws IOException {
        try (FencelogTransport transport = cluster.connectTransport()) {
            ClusterAdmin admin = new ClusterAdmin(transport);
            ClusterMetadata metadata = admin.readMetadata().join();
            int version = fetchStatus(cluster, metadata).selectFinalVersion();
            boolean isRaise = version > metadata.getClusterVersionNumber();
            if (isRaise) {
                admin.raiseClusterVersion(metadata.version(), version).join();
            }
            output.printResult(
                    Map.of("clusterVersion", version),
                    "The cluster version is " + (isRaise ? "now " : "already ") + version + ".");
        }
    }

    private static UpgradeStatus fetchStatus(ClusterOptions cluster, ClusterMetadata metadata) throws IOException {
        List<StatusReport> reports = new StatusClient(cluster.getTls(), NODE_TIMEOUT).fetchReachable(metadata.nodes());
        new ExpectedCluster(metadata.clusterId(), ClusterIdentity.of(metadata).formatInstanceId())
                .checkReports(reports);
        return UpgradeStatus.of(metadata, reports);
    }
}
