package io.fencelog.cli;

import io.fencelog.api.internal.Futures;
import io.fencelog.cli.admin.NodeChanges;
import io.fencelog.harness.cluster.LocalCluster;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.server.config.ConfigFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Finds the addresses of a joining node. In a local cluster, it also configures and starts the node. */
final class NewNodeOptions {
    @Option(
            names = "--config",
            paramLabel = "FILE",
            description = "The configuration file of the new node, which must be running. Required with --servers.")
    private @Nullable Path configFile;

    /** A change that makes a node a member of the cluster. */
    @FunctionalInterface
    interface Join {
        void joinNode(NodeInfo node) throws InterruptedException;
    }

    /** Runs {@code join} with the node, and returns its ID. Only a local cluster can choose that ID itself.
     * With {@code isReplacement} it chooses no registered node, since a registered replacement needs no second {@code join}. */
    int joinNode(
            ClusterOptions cluster,
            NodeChanges changes,
            @Nullable Integer requestedId,
            boolean isReplacement,
            Join join)
            throws IOException, InterruptedException {
        if (configFile != null && requestedId != null) {
            join.joinNode(ConfigFile.load(configFile).getNode(requestedId).toNodeInfo());
            return requestedId;
        }
        if (configFile != null || cluster.findRemoteServers() != null) {
            throw new IllegalArgumentException("give both the new node's ID and --config FILE with its addresses");
        }
        LocalCluster local = cluster.openLocalCluster();
        int nodeId = requestedId == null ? chooseNodeId(local, changes, isReplacement) : requestedId;
        NodeInfo node = local.configureNode(nodeId);
        try {
            Output.printProgress("starting node " + nodeId);
            local.startNode(nodeId);
            join.joinNode(node);
        } catch (RuntimeException failure) {
            // After a retriable failure the change may still commit, so the node must stay.
            if (!Futures.isRetriable(failure)
                    && changes.readMetadata().findNode(nodeId).isEmpty()) {
                local.unconfigureNode(nodeId);
            }
            throw failure;
        }
        return nodeId;
    }

    /** Returns the node of an interrupted command, or else an unused ID. A removed node's directory marks its ID as used. */
    private static int chooseNodeId(LocalCluster local, NodeChanges changes, boolean isReplacement) {
        int nodeId = local.getNodes().stream().mapToInt(NodeInfo::id).max().orElseThrow();
        if (changes.readMetadata().findNode(nodeId).isEmpty()) {
            return nodeId;
        }
        if (!isReplacement && changes.isJoinPending(nodeId)) {
            if (local.getProcess(nodeId).findProcess().isEmpty()) {
                // A node that a recovery has given up looks the same as one whose join was interrupted.
                throw new IllegalArgumentException(
                        "node %d is stopped, and is not a voter of all its shards; give its ID to start it, or an unused ID to add another node"
                                .formatted(nodeId));
            }
            return nodeId;
        }
        do {
            nodeId++;
        } while (Files.exists(local.getDirectory().resolve("node-" + nodeId)));
        return nodeId;
    }
}
