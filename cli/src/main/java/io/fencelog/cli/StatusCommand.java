package io.fencelog.cli;

import io.fencelog.protocol.NodeInfo;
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
        ClusterOptions.Members members = cluster.findMembers();
        List<NodeInfo> nodes = members.nodes();
        while (true) {
            List<StatusReport> reports = client.fetchReachable(nodes);
            members.expectedCluster().checkReports(reports);
            ClusterHealth health = ClusterHealth.of(nodes, reports);
            output.printResult(health, StatusTable.formatHealth(health, showShards));
            if (!watch) {
                return ExitCodes.of(health.healthy());
            }
            nodes = health.nodes().isEmpty()
                    ? nodes
                    : ClusterHealth.findNewest(health.nodes()).nodes();
            Thread.sleep(1000);
        }
    }
}
