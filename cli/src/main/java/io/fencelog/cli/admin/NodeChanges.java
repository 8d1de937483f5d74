package io.fencelog.cli.admin;

import io.fencelog.api.internal.Futures;
import io.fencelog.client.admin.ClusterAdmin;
import io.fencelog.node.membership.MembershipChecks;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.NodeInfo;
import java.util.List;

/** Adds, drains, replaces and removes nodes, and waits until the shards have followed. */
public final class NodeChanges {
    private final ClusterAdmin admin;
    private final ClusterWatcher watcher;

    public NodeChanges(ClusterAdmin admin, ClusterWatcher watcher) {
        this.admin = admin;
        this.watcher = watcher;
    }

    public ClusterMetadata readMetadata() {
        return Futures.await(admin.readMetadata());
    }

    /** Adds a running node, or cancels its drain. Returns when it is a voter of every shard that is placed on it. */
    public void addNode(NodeInfo node) throws InterruptedException {
        ClusterMetadata metadata = readMetadata();
        if (!metadata.nodes().contains(node)) {
            checkRunning(node, metadata);
            Futures.await(admin.addNode(node));
        }
        awaitJoined(node.id());
    }

    /** Registers another address for a node, unless a shard depends on that node for its majority. Its zone cannot change. */
    public void moveNode(NodeInfo node) throws InterruptedException {
        Futures.await(admin.moveNode(node));
    }

    /** Moves every replica off a node, unless a shard depends on it for its majority. */
    public void drainNode(int nodeId) throws InterruptedException {
        ClusterMetadata metadata = readMetadata();
        if (!ClusterWatcher.getNode(metadata, nodeId).draining()) {
            checkNoBlockers("drain", nodeId, watcher.probeCluster(metadata).findDrainBlockers(nodeId));
            Futures.await(admin.drainNode(nodeId));
        }
        watcher.awaitCondition("node " + nodeId + " is drained", metadata, checks -> findDrainBlockers(checks, nodeId));
    }

    /** Drains a node and deletes it from the metadata. */
    public void removeNode(int nodeId) throws InterruptedException {
        drainNode(nodeId);
        Futures.await(admin.removeNode(nodeId));
    }

    /** Moves the replicas of {@code oldNodeId}, which may have failed, to a running node. {@link #removeNode} follows. */
    public void replaceNode(int oldNodeId, NodeInfo node) throws InterruptedException {
        if (oldNodeId == node.id()) {
            throw new OperationException("node=" + oldNodeId + " cannot replace itself; choose an unused ID");
        }
        ClusterMetadata metadata = readMetadata();
        if (!ClusterWatcher.getNode(metadata, oldNodeId).draining()
                || !metadata.nodes().contains(node)) {
            checkRunning(node, metadata);
            Futures.await(admin.replaceNode(oldNodeId, node));
        }
        awaitJoined(node.id());
    }

    /** Returns whether the node has yet to become a voter of a shard that is placed on it. */
    public boolean isJoinPending(int nodeId) {
        ClusterMetadata metadata = readMetadata();
        return metadata.placement().keySet().stream()
                .filter(shard -> metadata.getPlacement(shard).contains(nodeId))
                .anyMatch(shard ->
                        !Futures.await(admin.readMembership(shard)).voters().contains(nodeId));
    }

    private static void checkNoBlockers(String action, int nodeId, List<String> blockers) {
        if (!blockers.isEmpty()) {
            throw new OperationException(MembershipChecks.describeRefusal(action, nodeId, blockers));
        }
    }

    private void awaitJoined(int nodeId) throws InterruptedException {
        ClusterMetadata metadata = readMetadata();
        watcher.awaitCondition(
                "node " + nodeId + " has joined", metadata, checks -> checks.findJoinBlockers(nodeId, metadata));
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

    /** A mistyped address would otherwise enter the metadata, and use up the node's ID. */
    private void checkRunning(NodeInfo node, ClusterMetadata metadata) {
        if (watcher.fetchReports(List.of(node)).stream()
                .noneMatch(report ->
                        report.node() == node.id() && report.clusterId().equals(metadata.clusterId()))) {
            throw new OperationException(
                    "node %d of clusterId=%s does not answer at %s:%d; start it on an empty data directory first"
                            .formatted(node.id(), metadata.clusterId(), node.host(), node.httpPort()));
        }
    }
}
