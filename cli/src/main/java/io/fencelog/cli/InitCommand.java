package io.fencelog.cli;

import io.fencelog.server.ClusterInitializer;
import io.fencelog.server.config.ClusterConfig;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;

@Command(
        name = "init",
        description =
                "Creates a cluster: run it once on each founding machine, before the first start. Never run it for a new node or a replaced disk.")
final class InitCommand extends FoundingCommand {
    @Override
    void formatNodes(ClusterConfig config, List<Integer> nodeIds) throws IOException {
        ClusterInitializer.initialize(config, nodeIds);
        output.printResult(
                Map.of("nodes", nodeIds),
                "Formatted the data directories of nodes " + nodeIds + ". Start each with `fencelog server`.");
    }
}
