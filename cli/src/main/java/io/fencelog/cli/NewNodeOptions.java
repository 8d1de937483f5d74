package io.fencelog.cli;

import io.fencelog.api.internal.Futures;
import io.fencelog.cli.admin.NodeChanges;
import io.fencelog.harness.cluster.LocalCluster;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.server.config.ClusterConfig;
import io.fencelog.server.config.ConfigFile;
import io.fencelog.server.config.NodeConfig;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Finds the addresses of joining nodes. In a local cluster, it also configures and starts them. */
final class NewNodeOptions {
    @Option(
            names = "--config",
            paramLabel = "FILE",
            description = "The configuration file of the new nodes, which must be running. Required with --servers.")
    private @Nullable Path configFile;

    /** The nodes that a command asks for. Only a local cluster can choose an ID itself, which it does if both lists are empty. */
    record Request(List<Integer> nodeIds, List<String> machines, boolean isReplacement) {}

    /** A change that makes nodes members of the cluster. It returns once it is committed. */
    @FunctionalInterface
    interface Join {
        void joinNodes(List<NodeInfo> nodes) throws InterruptedException;
    }

    boolean startsNodes() {
        return configFile == null;
    }

    /** Returns the requested nodes, and changes nothing. */
    List<NodeInfo> selectNodes(ClusterOptions cluster, NodeChanges changes, Request request) throws IOException {
        return selectConfigs(cluster, changes, request).stream()
                .map(NodeConfig::toNodeInfo)
                .toList();
    }

    /** Runs {@code join} with the requested nodes, and returns their IDs. */
    List<Integer> joinNodes(ClusterOptions cluster, NodeChanges changes, Request request, Join join)
            throws IOException, InterruptedException {
        if (configFile != null || cluster.findRemoteServers() != null) {
            List<NodeInfo> nodes = selectNodes(cluster, changes, request);
            join.joinNodes(nodes);
            return getIds(nodes);
        }
        LocalCluster local = cluster.openLocalCluster();
        try (Closeable unused = local.lockConfig()) {
            List<NodeInfo> nodes = new ArrayList<>();
            try {
                for (NodeConfig node : selectConfigs(cluster, changes, request)) {
                    nodes.add(local.configureNode(node));
                    Output.printProgress("starting node " + node.id());
                }
                local.startNodes(nodes);
                join.joinNodes(nodes);
            } catch (RuntimeException failure) {
                // After a retriable failure the change may still commit, so the nodes must stay.
                for (NodeInfo node : nodes) {
                    if (!Futures.isRetriable(failure)
                            && changes.readMetadata().findNode(node.id()).isEmpty()) {
                        local.unconfigureNode(node.id());
                    }
                }
                throw failure;
            }
            return getIds(nodes);
        }
    }

    private List<NodeConfig> selectConfigs(ClusterOptions cluster, NodeChanges changes, Request request)
            throws IOException {
        boolean isNamed = !request.nodeIds().isEmpty() || !request.machines().isEmpty();
        if (configFile != null && isNamed) {
            ClusterConfig config = ConfigFile.load(configFile);
            List<NodeInfo> nodes =
                    config.nodes().stream().map(NodeConfig::toNodeInfo).toList();
            return Stream.concat(
                            request.nodeIds().stream(),
                            request.machines().stream()
                                    .flatMap(machine -> getIds(NodeInfo.selectMachine(nodes, machine)).stream()))
                    .map(config::getNode)
                    .toList();
        }
        if (configFile != null || cluster.findRemoteServers() != null) {
            throw new IllegalArgumentException("give both the new node's ID and --config FILE with its addresses");
        }
        LocalCluster local = cluster.openLocalCluster();
        if (!request.machines().isEmpty()) {
            return planMachines(local, request.machines());
        }
        List<Integer> nodeIds =
                isNamed ? request.nodeIds() : List.of(chooseNodeId(local, changes, request.isReplacement()));
        return nodeIds.stream().map(local::planNode).toList();
    }

    /** A machine that a local cluster lacks gets as many nodes as its first one, in the zone with the fewest nodes. */
    private static List<NodeConfig> planMachines(LocalCluster local, List<String> machines) {
        List<NodeConfig> nodes = new ArrayList<>(local.readConfig().nodes());
        String firstMachine = nodes.get(0).machine();
        long nodeCount = firstMachine.isEmpty()
                ? 1
                : nodes.stream()
                        .filter(node -> node.machine().equals(firstMachine))
                        .count();
        for (String machine : machines) {
            if (nodes.stream().noneMatch(node -> node.machine().equals(machine))) {
                List<String> zones = nodes.stream().map(NodeConfig::zone).toList();
                String zone =
                        Collections.min(zones, Comparator.comparingInt(name -> Collections.frequency(zones, name)));
                for (int index = 0; index < nodeCount; index++) {
                    int lastId = nodes.stream().mapToInt(NodeConfig::id).max().orElseThrow();
                    nodes.add(local.planNode(findUnusedId(local, lastId)).withDomains(zone, machine));
                }
            }
        }
        return nodes.stream().filter(node -> machines.contains(node.machine())).toList();
    }

    /**
     * Returns the node of an interrupted command, or else an unused ID. With {@code isReplacement} it chooses no registered node,
     * since a registered replacement needs no second change.
     */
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
        return findUnusedId(local, nodeId);
    }

    /** A removed node's directory marks its ID as used. */
    private static int findUnusedId(LocalCluster local, int lastId) {
        int nodeId = lastId + 1;
        while (Files.exists(local.getDirectory().resolve("node-" + nodeId))) {
            nodeId++;
        }
        return nodeId;
    }

    private static List<Integer> getIds(List<NodeInfo> nodes) {
        return nodes.stream().map(NodeInfo::id).toList();
    }
}
