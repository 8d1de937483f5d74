package io.fencelog.simulator;

import io.fencelog.api.Routing;
import io.fencelog.api.TimeoutPolicy;
import io.fencelog.client.core.ClientOptions;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.Setting;
import io.fencelog.protocol.admin.MetadataChange;
import io.fencelog.protocol.admin.MetadataResult;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Changes membership and configuration through a client, without waiting for earlier changes to finish. */
final class Operator {
    private static final int MAX_ADDED_NODES = 3;

    private final SimulationContext context;
    private final SimulatedCluster cluster;
    private int addedNodeCount;
    private int pendingRequestCount;

    Operator(SimulationContext context, SimulatedCluster cluster) {
        this.context = context;
        this.cluster = cluster;
    }

    boolean isIdle() {
        return pendingRequestCount == 0;
    }

    /** Adds a node, or drains, replaces, removes or reinstates {@code nodeId}. */
    void changeMembership(int nodeId) {
        long version = cluster.getMetadata().version();
        switch (context.random().nextInt(addedNodeCount < MAX_ADDED_NODES ? 6 : 3)) {
            case 0 -> sendChange(new MetadataChange.DrainNode(version, nodeId));
            case 1 -> getDrainingNodes().forEach(node -> sendChange(new MetadataChange.AddNode(version, node)));
            case 2 -> removeDrainedNode();
            case 3 -> sendChange(new MetadataChange.AddNode(version, startNewNode()));
            default -> replaceNode(nodeId);
        }
    }

    /** Changes a setting or moves a leader to {@code nodeId}. */
    void changeConfiguration(int nodeId) {
        long version = cluster.getMetadata().version();
        SplittableRandom random = context.random();
        int shard = random.nextInt(context.profile().shardCount());
        switch (random.nextInt(6)) {
            case 0 -> sendChange(new MetadataChange.PreferLeader(version, shard, nodeId));
            case 1 -> setSetting(Setting.LEADER_BALANCING, random.nextInt(2));
            case 2 -> setSetting(Setting.RETENTION_BYTES, random.nextInt(16 << 10));
            case 3 -> setSetting(Setting.CATCH_UP_BYTES_PER_SECOND, random.nextInt(128 << 10, 1 << 20));
            case 4 -> setKeyExpiry(random.nextInt(4) * 1000L, random.nextInt(3) > 0);
            default -> sendRequest(shard, new Request.TransferLeader(nodeId), reply -> {});
        }
    }

    void setSetting(Setting setting, long value) {
        sendChange(new MetadataChange.SetSetting(cluster.getMetadata().version(), setting.getKey(), value));
    }

    void setPreferredLeaderZone(String zone) {
        sendChange(new MetadataChange.PreferLeaderZone(cluster.getMetadata().version(), zone));
    }

    void setKeyExpiry(long retentionMillis, boolean requiresTime) {
        sendChange(
                new MetadataChange.SetSetting(
                        cluster.getMetadata().version(), Setting.KEY_RETENTION_MILLIS.getKey(), retentionMillis),
                () -> setSetting(Setting.REQUIRE_KEY_TIME, requiresTime ? 1 : 0));
    }

    void replaceNode(int nodeId) {
        sendChange(new MetadataChange.ReplaceNode(cluster.getMetadata().version(), nodeId, startNewNode()));
    }

    /** Removes a draining node that has deleted all of its replicas, and then switches it off. */
    void removeDrainedNode() {
        getDrainingNodes()
                .map(node -> cluster.getNode(node.id()))
                .filter(this::hasLeftAllShards)
                .findFirst()
                .ifPresent(node -> sendChange(
                        new MetadataChange.RemoveNode(cluster.getMetadata().version(), node.id), () -> {
                            context.coverage().count(RareState.NODE_REMOVED);
                            node.decommission();
                        }));
    }

    private boolean hasLeftAllShards(SimulatedNode node) {
        return cluster.isCaughtUp(node)
                && node.getReplicas().isEmpty()
                && cluster.getMetadata().placement().keySet().stream()
                        .noneMatch(shard -> cluster.getLog(shard)
                                .getMembership()
                                .getMembers()
                                .contains(node.id));
    }

    private Stream<NodeInfo> getDrainingNodes() {
        return cluster.getMetadata().nodes().stream().filter(NodeInfo::draining);
    }

    private NodeInfo startNewNode() {
        addedNodeCount++;
        SimulatedNode node = cluster.addNode();
        node.start();
        return SimulatedCluster.createNodeInfo(node.id, context.profile().getZone(node.id));
    }

    void sendChange(MetadataChange change) {
        sendChange(change, () -> {});
    }

    private void sendChange(MetadataChange change, Runnable onApplied) {
        Trace.LOG.info("sending {}", change);
        sendRequest(ClusterMetadata.METADATA_SHARD, new Command.Administer(change.encode()), reply -> {
            if (reply instanceof Reply.Value value
                    && MetadataResult.decode(value.bytes()).status() == MetadataResult.Status.APPLIED) {
                Trace.LOG.info(
                        "applied {}: placement={}",
                        change,
                        cluster.getMetadata().placement());
                onApplied.run();
            }
        });
    }

    /** Each request has its own process, as each run of the command line does. */
    private void sendRequest(int shard, Request request, Consumer<Reply> callback) {
        ClientProcess process =
                new ClientProcess(context, cluster, new ClientOptions(1000, 2000, TimeoutPolicy.RETRY, Routing.LEADER));
        pendingRequestCount++;
        process.core.call(shard, request, reply -> {
            pendingRequestCount--;
            context.events().scheduleMicros(0, process::kill);
            callback.accept(reply);
        });
    }
}
