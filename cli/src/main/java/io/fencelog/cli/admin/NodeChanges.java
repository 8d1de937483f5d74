package io.fencelog.cli.admin;

import io.fencelog.api.internal.Futures;
import io.fencelog.client.admin.ClusterAdmin;
import io.fencelog.node.membership.ChangePlan;
import io.fencelog.node.membership.MembershipChecks;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.admin.MetadataChange;
import io.fencelog.server.status.StatusReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Adds, drains, replaces and removes nodes, and waits until the shards have followed. */
public final class NodeChanges {
    private static final int MAX_IDLE_POLLS = 25;
    private static final int MAX_START_POLLS = 300;

    private final ClusterAdmin admin;
    private final ClusterWatcher watcher;

    public NodeChanges(ClusterAdmin admin, ClusterWatcher watcher) {
        this.admin = admin;
        this.watcher = watcher;
    }

    public ClusterMetadata readMetadata() {
        return Futures.await(admin.readMetadata());
    }

    /**
     * Returns the plan of a change, and commits nothing. Nodes that have already been added or drained are left out.
     *
     * @throws IllegalArgumentException if the change is invalid
     */
    public ChangePlan planChange(List<NodeInfo> addedNodes, List<Integer> drainedIds) throws InterruptedException {
        ClusterMetadata metadata = readMetadata();
        return createPlan(metadata, createChange(metadata, addedNodes, drainedIds));
    }

    /** Returns why a shard depends on the nodes for its majority while another voter has failed. */
    public List<String> findDrainRefusals(List<Integer> nodeIds) throws InterruptedException {
        ClusterMetadata metadata = readMetadata();
        List<Integer> holderIds = createChange(metadata, List.of(), nodeIds).drainedIds();
        if (holderIds.isEmpty()) {
            return List.of();
        }
        MembershipChecks checks = watcher.probeCluster(metadata);
        return holderIds.stream()
                .flatMap(nodeId -> Stream.of(checks.findDrainBlockers(nodeId))
                        .filter(blockers -> !blockers.isEmpty())
                        .map(blockers -> MembershipChecks.describeRefusal("drain", nodeId, blockers)))
                .toList();
    }

    /** Commits the addition of running nodes, or cancels their drains. {@link #awaitJoined} follows. */
    public void addNodes(List<NodeInfo> nodes) throws InterruptedException {
        commitChange(nodes, List.of());
    }

    /** Returns when the nodes are voters of every shard that is placed on them. */
    public void awaitJoined(List<Integer> nodeIds) throws InterruptedException {
        for (int nodeId : nodeIds) {
            watcher.awaitCondition("node " + nodeId + " has joined", readMetadata(), (checks, newest) -> {
                if (newest.findNode(nodeId).filter(node -> !node.draining()).isEmpty()) {
                    throw new OperationException(
                            "node " + nodeId + " was drained by another command before it had joined");
                }
                return checks.findJoinBlockers(nodeId, newest);
            });
        }
    }

    /** Registers another address for a node, unless a shard depends on that node for its majority. Its zone cannot change. */
    public void moveNode(NodeInfo node) throws InterruptedException {
        Futures.await(admin.moveNode(node));
    }

    /** Moves every replica off the nodes in one change, unless a shard depends on one of them for its majority. */
    public void drainNodes(List<Integer> nodeIds) throws InterruptedException {
        findDrainRefusals(nodeIds).stream().findFirst().ifPresent(refusal -> {
            throw new OperationException(refusal);
        });
        commitChange(List.of(), nodeIds);
        for (int nodeId : nodeIds) {
            watcher.awaitCondition("node " + nodeId + " is drained", readMetadata(), (checks, newest) -> {
                if (newest.findNode(nodeId).filter(node -> !node.draining()).isPresent()) {
                    throw new OperationException("the drain of node " + nodeId + " was cancelled by another command");
                }
                return findDrainBlockers(checks, nodeId);
            });
        }
    }

    /** Drains the nodes, and deletes them from the metadata. */
    public void removeNodes(List<Integer> nodeIds) throws InterruptedException {
        drainNodes(nodeIds);
        for (NodeInfo node : readMetadata().nodes()) {
            if (nodeIds.contains(node.id())) {
                awaitDeletion(node);
                Futures.await(admin.removeNode(node.id()));
            }
        }
    }

    /** Commits the move of the replicas of {@code oldNodeId}, which may have failed, to a running node. {@link #removeNodes} follows. */
    public void replaceNode(int oldNodeId, NodeInfo node) throws InterruptedException {
        if (oldNodeId == node.id()) {
            throw new OperationException("node=" + oldNodeId + " cannot replace itself; choose an unused ID");
        }
        ClusterMetadata metadata = readMetadata();
        if (!ClusterWatcher.getNode(metadata, oldNodeId).draining()
                || !metadata.nodes().contains(node)) {
            checkPlan(createPlan(metadata, new MetadataChange.ReplaceNode(metadata.version(), oldNodeId, node)));
            Futures.await(admin.replaceNode(oldNodeId, node));
        }
    }

    /** Returns whether the node has yet to become a voter of a shard that is placed on it. */
    public boolean isJoinPending(int nodeId) {
        ClusterMetadata metadata = readMetadata();
        return metadata.placement().keySet().stream()
                .filter(shard -> metadata.getPlacement(shard).contains(nodeId))
                .anyMatch(shard ->
                        !Futures.await(admin.readMembership(shard)).voters().contains(nodeId));
    }

    private void commitChange(List<NodeInfo> addedNodes, List<Integer> drainedIds) throws InterruptedException {
        ClusterMetadata metadata = readMetadata();
        MetadataChange.ChangeNodes change = createChange(metadata, addedNodes, drainedIds);
        if (!change.addedNodes().isEmpty() || !change.drainedIds().isEmpty()) {
            checkPlan(createPlan(metadata, change));
            Futures.await(admin.changeNodes(change.addedNodes(), change.drainedIds()));
        }
    }

    private static MetadataChange.ChangeNodes createChange(
            ClusterMetadata metadata, List<NodeInfo> addedNodes, List<Integer> drainedIds) {
        return new MetadataChange.ChangeNodes(
                metadata.version(),
                addedNodes.stream()
                        .filter(node -> !metadata.nodes().contains(node))
                        .toList(),
                drainedIds.stream()
                        .filter(nodeId ->
                                !ClusterWatcher.getNode(metadata, nodeId).draining())
                        .toList());
    }

    private ChangePlan createPlan(ClusterMetadata metadata, MetadataChange.NodeSetChange change)
            throws InterruptedException {
        change.checkAddedNodes(metadata.nodes());
        List<StatusReport> reports = new ArrayList<>(watcher.fetchReports(metadata.nodes()));
        // One at a time, because a mistyped address may belong to another cluster.
        for (NodeInfo node : change.listAddedNodes()) {
            if (metadata.findNode(node.id()).isEmpty()) {
                reports.addAll(fetchStartedReport(node));
            }
        }
        return new ChangePlan(
                metadata,
                change,
                reports.stream()
                        .filter(report -> report.clusterId().equals(metadata.clusterId()))
                        .map(StatusReport::toObservation)
                        .toList());
    }

    /** A node answers status before it has opened its data directory. Returns no report if it does not answer. */
    private List<StatusReport> fetchStartedReport(NodeInfo node) throws InterruptedException {
        List<StatusReport> reports = watcher.fetchReports(List.of(node));
        for (int count = 0;
                count < MAX_START_POLLS && reports.stream().anyMatch(StatusReport::lacksCapacity);
                count++) {
            Thread.sleep(ClusterWatcher.POLL_MILLIS);
            reports = watcher.fetchReports(List.of(node));
        }
        return reports;
    }

    /** The cluster checks the same, but lets a client retry until its deadline. */
    private void checkPlan(ChangePlan plan) {
        List<String> blockers = plan.findBlockers(Set.of());
        if (!blockers.isEmpty()) {
            throw new OperationException(ChangePlan.describeRefusal(blockers));
        }
        plan.findWarnings().forEach(warning -> watcher.reportProgress("warning: " + warning));
    }

    /** No peer answers a removed node, so it must delete its replicas before. The wait ends when it makes no progress. */
    private void awaitDeletion(NodeInfo node) throws InterruptedException {
        long minCount = Long.MAX_VALUE;
        for (int idlePollCount = 0; idlePollCount < MAX_IDLE_POLLS; idlePollCount++) {
            long replicaCount = watcher.fetchReports(List.of(node)).stream()
                    .flatMap(StatusReport::streamReplicas)
                    .count();
            if (replicaCount == 0) {
                return;
            }
            if (replicaCount < minCount) {
                minCount = replicaCount;
                idlePollCount = 0;
            }
            Thread.sleep(ClusterWatcher.POLL_MILLIS);
        }
        watcher.reportProgress("warning: node %d has not deleted %d replicas; stop it, and move its data directory away"
                .formatted(node.id(), minCount));
    }

    /** Status shows a membership before it commits, so the shards themselves confirm the end of a drain. */
    private List<String> findDrainBlockers(MembershipChecks checks, int nodeId) {
        List<String> blockers = checks.findRemovalBlockers(nodeId);
        if (!blockers.isEmpty()) {
            return blockers;
        }
        return Futures.await(admin.findMemberShards(nodeId)).stream()
                .map(shard -> "shard " + shard + " has yet to commit the removal")
                .toList();
    }
}
