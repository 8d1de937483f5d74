package io.fencelog.cli;

import io.fencelog.server.ClusterInitializer;
import io.fencelog.server.FileSystemCheck;
import io.fencelog.server.config.ClusterConfig;
import io.fencelog.server.config.ConfigFile;
import io.fencelog.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that prepares the data directories of a new cluster's nodes on this machine. */
abstract class FoundingCommand implements Callable<Integer> {
    @Option(names = "--config", paramLabel = "FILE", required = true, description = "The cluster's configuration file.")
    Path configFile;

    @Option(
            names = "--node",
            paramLabel = "N",
            description = "Formats only this node; by default, all whose host is this machine.")
    @Nullable
    Integer nodeId;

    @Option(names = "--machine", paramLabel = "NAME", description = "Formats only the nodes of this machine.")
    @Nullable
    String machine;

    @Option(names = "--data", paramLabel = "DIR", description = "Overrides the dataDirectory of --node.")
    @Nullable
    Path dataDirectory;

    @Mixin
    Output output = new Output();

    abstract void formatNodes(ClusterConfig config, List<Integer> nodeIds) throws IOException;

    @Override
    public final Integer call() throws IOException {
        ClusterConfig config = ConfigFile.load(configFile);
        List<Integer> nodeIds = selectNodeIds(config);
        Path directory = dataDirectory;
        if (directory != null) {
            if (nodeIds.size() != 1) {
                throw new UsageException("--data requires --node");
            }
            config = config.withNodes(config.nodes().stream()
                    .map(node -> nodeIds.contains(node.id()) ? node.withDataDirectory(directory) : node)
                    .toList());
        }
        for (int id : nodeIds) {
            FileSystemCheck.checkDataDirectory(config, config.getNode(id));
        }
        formatNodes(config, nodeIds);
        return ExitCodes.SUCCESS;
    }

    private List<Integer> selectNodeIds(ClusterConfig config) throws IOException {
        if (machine == null) {
            return nodeId == null ? ClusterInitializer.findLocalNodes(config) : List.of(nodeId);
        }
        if (nodeId != null) {
            throw new UsageException("expected only one of --node and --machine");
        }
        return config.getMachineNodes(machine).stream().map(NodeConfig::id).toList();
    }
}
