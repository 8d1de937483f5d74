package io.fencelog.cli;

import io.fencelog.client.FencelogTransport;
import io.fencelog.harness.cluster.LocalCluster;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.server.config.ClusterConfig;
import io.fencelog.server.config.NodeConfig;
import io.fencelog.server.status.StatusClient;
import io.fencelog.server.status.StatusReport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = StatusCommand.NAME,
        description = "Shows the health of every node. Exits with 1 if the cluster is unhealthy.")
final class StatusCommand implements Callable<Integer> {
    static final String NAME = "status";

    private static final Duration NODE_TIMEOUT = Duration.ofSeconds(2);

    @Mixin
    ClusterOptions cluster = new ClusterOptions();

    @Mixin
    Output output = new Output();

    @Option(names = "--watch", description = "Repeats every second.")
    boolean watch;

    @Option(names = "--shards", description = "Adds a row for each shard.")
    boolean showShards;

    @Override
    public Integer call() throws IOException, InterruptedException {
        StatusClient client = new StatusClient(cluster.getTls(), NODE_TIMEOUT);
        Members members = findMembers();
        List<NodeInfo> nodes = members.nodes();
        while (true) {
            List<StatusReport> reports = client.fetchReachable(nodes);
            reports.forEach(members::checkClusterId);
            ClusterHealth health = ClusterHealth.of(nodes, reports);
            output.printResult(health, StatusTable.formatHealth(health, showShards));
            if (!watch || System.out.checkError()) {
                return ExitCodes.of(health.healthy());
            }
            nodes = health.nodes().isEmpty()
                    ? nodes
                    : ClusterHealth.findNewest(health.nodes()).nodes();
            Thread.sleep(1000);
        }
    }

    private record Members(String clusterId, List<NodeInfo> nodes) {
        void checkClusterId(StatusReport report) {
            if (!report.clusterId().equals(clusterId)) {
                throw new IllegalStateException("expected clusterId=%s, found %s; another cluster uses the same ports"
                        .formatted(clusterId, report.clusterId()));
            }
        }
    }

    private Members findMembers() throws IOException {
        LocalCluster local = cluster.findLocalCluster();
        if (local != null) {
            ClusterConfig config = local.readConfig();
            return new Members(
                    config.clusterId(),
                    config.nodes().stream().map(NodeConfig::toNodeInfo).toList());
        }
        try (FencelogTransport transport = cluster.connectTransport()) {
            return new Members(
                    transport.getMetadata().clusterId(), transport.getMetadata().nodes());
        }
    }
}
