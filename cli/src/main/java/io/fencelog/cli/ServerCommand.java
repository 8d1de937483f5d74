package io.fencelog.cli;

import io.fencelog.s3.StoreLocations;
import io.fencelog.server.ServerProcess;
import io.fencelog.server.config.ClusterConfig;
import io.fencelog.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "server", description = "Runs one node in the foreground. SIGTERM moves its leaders away and stops it.")
final class ServerCommand implements Callable<Integer> {
    @Option(names = "--config", paramLabel = "FILE", required = true, description = "The cluster's configuration file.")
    Path configFile;

    @Option(names = "--node", paramLabel = "N", required = true, description = "This node's ID.")
    Integer nodeId;

    @Option(names = "--data", paramLabel = "DIR", description = "Overrides the node's dataDirectory.")
    @Nullable
    Path dataDirectory;

    @Override
    public Integer call() throws IOException {
        ServerProcess.run(configFile, this::selectNode, StoreLocations::openStore);
        return ExitCodes.SUCCESS;
    }

    private NodeConfig selectNode(ClusterConfig config) {
        NodeConfig node = config.getNode(nodeId);
        return dataDirectory == null ? node : node.withDataDirectory(dataDirectory);
    }
}
