package io.fencelog.cli;

import io.fencelog.s3.StoreLocations;
import io.fencelog.server.ServerProcess;
import io.fencelog.server.config.ClusterConfig;
import io.fencelog.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "server",
        description =
                "Runs one node, or all of a machine, in the foreground. SIGTERM moves their leaders away and stops them.")
final class ServerCommand implements Callable<Integer> {
    @Option(names = "--config", paramLabel = "FILE", required = true, description = "The cluster's configuration file.")
    Path configFile;

    @Option(names = "--node", paramLabel = "N", description = "This node's ID.")
    @Nullable
    Integer nodeId;

    @Option(
            names = "--machine",
            paramLabel = "NAME",
            description = "Runs every node of this machine, in place of --node.")
    @Nullable
    String machine;

    @Option(names = "--data", paramLabel = "DIR", description = "Overrides the node's dataDirectory.")
    @Nullable
    Path dataDirectory;

    @Override
    public Integer call() throws IOException {
        if ((nodeId == null) == (machine == null)) {
            throw new UsageException("expected exactly one of --node and --machine");
        }
        if (dataDirectory != null && nodeId == null) {
            throw new UsageException("--data requires --node");
        }
        ServerProcess.run(configFile, this::selectNodes, StoreLocations::openStore);
        return ExitCodes.SUCCESS;
    }

    private List<NodeConfig> selectNodes(ClusterConfig config) {
        if (nodeId == null) {
            return config.getMachineNodes(Objects.requireNonNull(machine));
        }
        NodeConfig node = config.getNode(nodeId);
        return List.of(dataDirectory == null ? node : node.withDataDirectory(dataDirectory));
    }
}
