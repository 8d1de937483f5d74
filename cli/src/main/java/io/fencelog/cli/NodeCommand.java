package io.fencelog.cli;

import io.fencelog.cli.admin.ClusterWatcher;
import io.fencelog.cli.admin.NodeChanges;
import io.fencelog.client.FencelogTransport;
import io.fencelog.client.admin.ClusterAdmin;
import io.fencelog.harness.cluster.LocalCluster;
import io.fencelog.node.membership.MembershipChecks;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.server.config.ConfigFile;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "node",
        description = "Changes the cluster's nodes. Run an interrupted command again to resume it.",
        footer = {
            "Examples:",
            "  fencelog node replace 3",
            "  fencelog node replace 3 6 --config cluster.yaml --servers db1:7410"
        })
final class NodeCommand {
    private static final String NEW_ID_DESCRIPTION =
            "The new node's ID. A local cluster defaults to the next unused one.";

    @Command(name = "add", description = "Adds a node and moves its share of replicas to it, or cancels its drain.")
    void addNode(
            @Mixin ProcedureOptions options,
            @Mixin NewNodeOptions newNode,
            @Parameters(paramLabel = "N", arity = "0..1", description = NEW_ID_DESCRIPTION) @Nullable
                    Integer requestedId)
            throws IOException, InterruptedException {
        try (FencelogTransport transport = options.cluster.connectTransport()) {
            NodeChanges changes = options.createNodeChanges(transport);
            int nodeId = newNode.joinNode(options.cluster, changes, requestedId, false, changes::addNode);
            options.output.printResult(Map.of("added", nodeId), "Node " + nodeId + " has joined.");
        }
    }

    @Command(
            name = "move",
            description = "Registers another host or other ports for a node. Restart it there afterwards.")
    void moveNode(
            @Mixin ClusterOptions cluster,
            @Mixin Output output,
            @Option(
                            names = "--config",
                            paramLabel = "FILE",
                            required = true,
                            description = "A configuration file with the node's new addresses.")
                    Path configFile,
            @Parameters(paramLabel = "N") Integer nodeId)
            throws IOException, InterruptedException {
        NodeInfo node = ConfigFile.load(configFile).getNode(nodeId).toNodeInfo();
        try (FencelogTransport transport = cluster.connectTransport()) {
            new NodeChanges(new ClusterAdmin(transport), ProcedureOptions.createWatcher(cluster, Duration.ZERO))
                    .moveNode(node);
            output.printResult(
                    Map.of("moved", nodeId),
                    "Node %d is registered at %s:%d.".formatted(nodeId, node.host(), node.clientPort()));
        }
    }

    @Command(name = "drain", description = "Moves every replica off a node.")
    void drainNode(@Mixin ProcedureOptions options, @Parameters(paramLabel = "N") Integer nodeId)
            throws IOException, InterruptedException {
        try (FencelogTransport transport = options.cluster.connectTransport()) {
            options.createNodeChanges(transport).drainNode(nodeId);
            options.output.printResult(Map.of("drained", nodeId), "Node " + nodeId + " is a member of no shard.");
        }
    }

    @Command(name = "remove", description = "Drains a node, removes it from the cluster and retires its ID.")
    void removeNode(@Mixin ProcedureOptions options, @Parameters(paramLabel = "N") Integer nodeId)
            throws IOException, InterruptedException {
        try (FencelogTransport transport = options.cluster.connectTransport()) {
            completeRemoval(options.cluster, options.createNodeChanges(transport), nodeId);
            options.output.printResult(Map.of("removed", nodeId), "Node " + nodeId + " is removed.");
        }
    }

    @Command(
            name = "replace",
            description = "Moves the replicas of a running or failed node to a new node, and removes it.")
    void replaceNode(
            @Mixin ProcedureOptions options,
            @Mixin NewNodeOptions newNode,
            @Parameters(index = "0", paramLabel = "OLD", description = "The node to remove.") Integer oldNodeId,
            @Parameters(index = "1", paramLabel = "NEW", arity = "0..1", description = NEW_ID_DESCRIPTION) @Nullable
                    Integer requestedId)
            throws IOException, InterruptedException {
        try (FencelogTransport transport = options.cluster.connectTransport()) {
            NodeChanges changes = options.createNodeChanges(transport);
            Map<String, Integer> result = new TreeMap<>(Map.of("removed", oldNodeId));
            boolean holdsReplicas = changes.readMetadata()
                    .findNode(oldNodeId)
                    .filter(node -> !node.draining())
                    .isPresent();
            if (holdsReplicas || requestedId != null) {
                result.put(
                        "added",
                        newNode.joinNode(
                                options.cluster,
                                changes,
                                requestedId,
                                true,
                                node -> changes.replaceNode(oldNodeId, node)));
            }
            completeRemoval(options.cluster, changes, oldNodeId);
            options.output.printResult(
                    result,
                    "Node " + oldNodeId + " is removed; the nodes are "
                            + changes.readMetadata().nodes().stream()
                                    .map(NodeInfo::id)
                                    .toList() + ".");
        }
    }

    @Command(
            name = "safe-to-stop",
            description =
                    "Exits 0 if every shard keeps a healthy majority without a node or a machine, and 1 otherwise.")
    int checkSafeToStop(
            @Mixin ClusterOptions cluster,
            @Mixin Output output,
            @Option(
                            names = "--machine",
                            paramLabel = "NAME",
                            description = "Checks all nodes of this machine, in place of N.")
                    @Nullable
                    String machine,
            @Parameters(paramLabel = "N", arity = "0..1") @Nullable Integer nodeId)
            throws IOException, InterruptedException {
        if ((nodeId == null) == (machine == null)) {
            throw new UsageException("expected exactly one of a node ID and --machine");
        }
        try (FencelogTransport transport = cluster.connectTransport()) {
            ClusterWatcher watcher = ProcedureOptions.createWatcher(cluster, Duration.ZERO);
            ClusterMetadata metadata = transport.getMetadata();
            Object subject = machine == null ? Objects.requireNonNull(nodeId) : machine;
            List<String> blockers = machine == null
                    ? watcher.findStopBlockers(metadata, Objects.requireNonNull(nodeId))
                    : watcher.findStopBlockers(metadata, NodeInfo.selectMachine(metadata.nodes(), machine));
            output.printResult(
                    Map.of(
                            machine == null ? "node" : "machine",
                            subject,
                            "safe",
                            blockers.isEmpty(),
                            "reasons",
                            blockers),
                    (machine == null ? "Node " : "Machine ")
                            + subject
                            + (blockers.isEmpty()
                                    ? " is safe to stop."
                                    : " is not safe to stop: " + MembershipChecks.summarizeBlockers(blockers)));
            return ExitCodes.of(blockers.isEmpty());
        }
    }

    /** Removes a node from the metadata and then from a local cluster's processes, unless the first step is done. */
    private static void completeRemoval(ClusterOptions cluster, NodeChanges changes, int nodeId)
            throws IOException, InterruptedException {
        Optional<LocalCluster> owner = Optional.ofNullable(cluster.findLocalCluster())
                .filter(local -> local.getNodes().stream().anyMatch(node -> node.id() == nodeId));
        if (owner.isEmpty() || changes.readMetadata().findNode(nodeId).isPresent()) {
            changes.removeNode(nodeId);
        }
        if (owner.isPresent()) {
            owner.get().unconfigureNode(nodeId);
        }
    }
}
