package io.fencelog.cli;

import io.fencelog.cli.admin.ClusterWatcher;
import io.fencelog.cli.admin.NodeChanges;
import io.fencelog.client.FencelogTransport;
import io.fencelog.client.admin.ClusterAdmin;
import io.fencelog.harness.cluster.LocalCluster;
import io.fencelog.node.membership.ChangePlan;
import io.fencelog.node.membership.MembershipChecks;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.server.config.ConfigFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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
            "  fencelog node add --machine db6 --machine db7 --config cluster.yaml --servers db1:7410",
            "  fencelog node remove 4 5 --dry-run",
            "  fencelog node replace 3",
            "  fencelog node replace 3 6 --config cluster.yaml --servers db1:7410"
        })
final class NodeCommand {
    private static final String DRY_RUN_DESCRIPTION =
            "Prints the moves and the resulting use of heap and disk, and changes nothing. Exits 1 if the change would be refused.";

    @Command(
            name = "add",
            description =
                    "Adds nodes and moves their share of replicas to them, or cancels their drains. A local cluster defaults to the next unused ID.")
    int addNodes(
            @Mixin ProcedureOptions options,
            @Mixin NewNodeOptions newNodes,
            @Mixin NodeSelection selection,
            @Option(names = "--dry-run", description = DRY_RUN_DESCRIPTION) boolean isDryRun)
            throws IOException, InterruptedException {
        NewNodeOptions.Request request =
                new NewNodeOptions.Request(selection.getNodeIds(), selection.getMachines(), false);
        try (FencelogTransport transport = options.cluster.connectTransport()) {
            NodeChanges changes = options.createNodeChanges(transport);
            if (isDryRun) {
                List<NodeInfo> nodes = newNodes.selectNodes(options.cluster, changes, request);
                ChangePlan plan = changes.planChange(nodes, List.of());
                Set<Integer> unstartedIds = newNodes.startsNodes()
                        ? nodes.stream().map(NodeInfo::id).collect(Collectors.toSet())
                        : Set.of();
                return PlanTable.printPlan(options.output, plan, plan.findBlockers(unstartedIds));
            }
            List<Integer> nodeIds = newNodes.joinNodes(options.cluster, changes, request, changes::addNodes);
            changes.awaitJoined(nodeIds);
            printNodes(options.output, "added", nodeIds, "Node %s has joined.", "Nodes %s have joined.");
            return ExitCodes.SUCCESS;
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

    @Command(name = "drain", description = "Moves every replica off nodes.")
    int drainNodes(
            @Mixin ProcedureOptions options,
            @Mixin NodeSelection selection,
            @Option(names = "--dry-run", description = DRY_RUN_DESCRIPTION) boolean isDryRun)
            throws IOException, InterruptedException {
        try (FencelogTransport transport = options.cluster.connectTransport()) {
            NodeChanges changes = options.createNodeChanges(transport);
            List<Integer> nodeIds = selection.selectIds(changes.readMetadata().nodes());
            if (isDryRun) {
                return printDrainPlan(options.output, changes, nodeIds);
            }
            changes.drainNodes(nodeIds);
            printNodes(
                    options.output,
                    "drained",
                    nodeIds,
                    "Node %s is a member of no shard.",
                    "Nodes %s are members of no shard.");
            return ExitCodes.SUCCESS;
        }
    }

    @Command(name = "remove", description = "Drains nodes, removes them from the cluster and retires their IDs.")
    int removeNodes(
            @Mixin ProcedureOptions options,
            @Mixin NodeSelection selection,
            @Option(names = "--dry-run", description = DRY_RUN_DESCRIPTION) boolean isDryRun)
            throws IOException, InterruptedException {
        try (FencelogTransport transport = options.cluster.connectTransport()) {
            NodeChanges changes = options.createNodeChanges(transport);
            List<Integer> nodeIds = selection.selectIds(changes.readMetadata().nodes());
            if (isDryRun) {
                return printDrainPlan(options.output, changes, nodeIds);
            }
            completeRemoval(options.cluster, changes, nodeIds);
            printNodes(options.output, "removed", nodeIds, "Node %s is removed.", "Nodes %s are removed.");
            return ExitCodes.SUCCESS;
        }
    }

    @Command(
            name = "replace",
            description = "Moves the replicas of a running or failed node to a new node, and removes it.")
    void replaceNode(
            @Mixin ProcedureOptions options,
            @Mixin NewNodeOptions newNode,
            @Parameters(index = "0", paramLabel = "OLD", description = "The node to remove.") Integer oldNodeId,
            @Parameters(
                            index = "1",
                            paramLabel = "NEW",
                            arity = "0..1",
                            description = "The new node's ID. A local cluster defaults to the next unused one.")
                    @Nullable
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
                List<Integer> addedIds = newNode.joinNodes(
                        options.cluster,
                        changes,
                        new NewNodeOptions.Request(
                                Stream.ofNullable(requestedId).toList(), List.of(), true),
                        nodes -> changes.replaceNode(oldNodeId, nodes.get(0)));
                changes.awaitJoined(addedIds);
                result.put("added", addedIds.get(0));
            }
            completeRemoval(options.cluster, changes, List.of(oldNodeId));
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
                    "Exits 0 if every shard keeps a healthy majority without some nodes or machines, and 1 otherwise.")
    int checkSafeToStop(@Mixin ClusterOptions cluster, @Mixin Output output, @Mixin NodeSelection selection)
            throws IOException, InterruptedException {
        if (selection.isEmpty()) {
            throw new UsageException("expected node IDs or --machine");
        }
        try (FencelogTransport transport = cluster.connectTransport()) {
            ClusterMetadata metadata = transport.getMetadata();
            List<String> blockers = ProcedureOptions.createWatcher(cluster, Duration.ZERO)
                    .findStopBlockers(
                            metadata,
                            selection.selectIds(metadata.nodes()).stream()
                                    .map(nodeId -> ClusterWatcher.getNode(metadata, nodeId))
                                    .toList());
            boolean namesNodes = selection.getMachines().isEmpty();
            Object subject = unwrapSingle(namesNodes ? selection.getNodeIds() : selection.getMachines());
            output.printResult(
                    Map.of(namesNodes ? "node" : "machine", subject, "safe", blockers.isEmpty(), "reasons", blockers),
                    (namesNodes ? "Node" : "Machine")
                            + (subject instanceof List ? "s %s are" : " %s is").formatted(subject)
                            + (blockers.isEmpty()
                                    ? " safe to stop."
                                    : " not safe to stop: " + MembershipChecks.summarizeBlockers(blockers)));
            return ExitCodes.of(blockers.isEmpty());
        }
    }

    private static int printDrainPlan(Output output, NodeChanges changes, List<Integer> nodeIds)
            throws InterruptedException {
        ChangePlan plan = changes.planChange(List.of(), nodeIds);
        return PlanTable.printPlan(
                output,
                plan,
                Stream.concat(changes.findDrainRefusals(nodeIds).stream(), plan.findBlockers(Set.of()).stream())
                        .toList());
    }

    private static void printNodes(
            Output output, String key, List<Integer> nodeIds, String singularFormat, String pluralFormat) {
        Object subject = unwrapSingle(nodeIds);
        output.printResult(
                Map.of(key, subject), (nodeIds.size() == 1 ? singularFormat : pluralFormat).formatted(subject));
    }

    private static Object unwrapSingle(List<?> values) {
        return values.size() == 1 ? values.get(0) : values;
    }

    /** Removes nodes from the metadata and then from a local cluster's processes. An interrupted command may have removed some. */
    private static void completeRemoval(ClusterOptions cluster, NodeChanges changes, List<Integer> nodeIds)
            throws IOException, InterruptedException {
        LocalCluster local = cluster.findLocalCluster();
        List<Integer> localIds = local == null
                ? List.of()
                : local.getNodes().stream()
                        .map(NodeInfo::id)
                        .filter(nodeIds::contains)
                        .toList();
        ClusterMetadata metadata = changes.readMetadata();
        changes.removeNodes(nodeIds.stream()
                .filter(nodeId -> metadata.findNode(nodeId).isPresent()
                        || !(localIds.contains(nodeId) || (nodeIds.size() > 1 && metadata.isRetired(nodeId))))
                .toList());
        if (local != null) {
            try (Closeable unused = local.lockConfig()) {
                for (int nodeId : localIds) {
                    local.unconfigureNode(nodeId);
                }
            }
        }
    }
}
