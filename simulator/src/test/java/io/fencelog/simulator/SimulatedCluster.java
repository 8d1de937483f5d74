package io.fencelog.simulator;

import io.fencelog.node.Node;
import io.fencelog.node.metadata.MetadataMachine;
import io.fencelog.node.metadata.Placement;
import io.fencelog.protocol.ClusterIdentity;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.KeyedAppends;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Setting;
import io.fencelog.replica.Replica;
import io.fencelog.storage.objects.ObjectStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The nodes, the network between them, and the committed history that they are checked against. */
final class SimulatedCluster {
    static final String CLUSTER_ID = "simulation";

    final SimulatedNetwork network;
    final ReplicaChecker replicaChecker;
    final UnlinkChecker unlinkChecker = new UnlinkChecker(this);
    final Release foundingRelease;

    /** The release that a node runs from its next start. */
    Release installedRelease;

    /** The processor time of one message or applied record in a node. */
    int stepMicros;

    /** The processor time of a call in each node that replies to it, which is what a leader does beyond a follower. */
    int replyMicros;

    /** The archive and the source archives of the nodes that start from now on; empty for none. */
    List<ObjectStore> archiveStores = List.of();

    /** The processor time of one call or reply in a client. */
    int clientStepMicros;

    private final SimulationContext context;

    private final List<SimulatedNode> nodes = new ArrayList<>();
    private final List<CommittedLog> logs = new ArrayList<>();

    /** Set under random faults, which can disconnect a client for as long as all of its known nodes are replaced. */
    boolean replacesObsoleteClientAddresses;

    private ClusterMetadata initialMetadata;
    private boolean historyLossPermitted;

    /** Formats the founding nodes' directories. No node runs yet. */
    SimulatedCluster(SimulationContext context, Release foundingRelease) {
        this.foundingRelease = foundingRelease;
        installedRelease = foundingRelease;
        this.context = context;
        network = new SimulatedNetwork(context, this::chargeReply);
        replicaChecker = new ReplicaChecker(this::getLog, context.coverage());
        ClusterMetadata metadata = createInitialMetadata(context.profile());
        initialMetadata = foundingRelease != Release.PREVIOUS ? ClusterIdentity.toFoundingMetadata(metadata) : metadata;
        for (int shard : initialMetadata.placement().keySet()) {
            logs.add(new CommittedLog(shard, context.profile().shardCount(), context.coverage()));
        }
        for (int count = 0; count < context.profile().nodeCount(); count++) {
            SimulatedNode node = addNode();
            node.editStorageOffline(
                    storage -> Node.bootstrap(storage, node.id, initialMetadata, foundingRelease.formatVersion));
        }
    }

    static NodeInfo createNodeInfo(int nodeId) {
        return createNodeInfo(nodeId, "");
    }

    static NodeInfo createNodeInfo(int nodeId, String zone) {
        return new NodeInfo(nodeId, "host-" + nodeId, 7410, 7411, 7412, zone, false);
    }

    /** Adds a stopped machine with an empty disk. */
    SimulatedNode addNode() {
        SimulatedNode node = new SimulatedNode(nodes.size() + 1, context, this);
        nodes.add(node);
        return node;
    }

    SimulatedNode getNode(int nodeId) {
        return nodes.get(nodeId - 1);
    }

    /** Returns the nodes that have not been decommissioned, running or not. */
    List<SimulatedNode> getNodes() {
        return nodes.stream().filter(node -> !node.isDecommissioned()).toList();
    }

    /** Returns the number of machines, decommissioned ones included, whose wall clock was ever wrong. */
    long countShiftedClocks() {
        return nodes.stream().filter(node -> node.clock.wasShifted()).count();
    }

    CommittedLog getLog(int shard) {
        return logs.get(shard - ClusterMetadata.METADATA_SHARD);
    }

    RecordHistory getHistory(int shard) {
        return getLog(shard).getHistory();
    }

    /** Makes clients expect the cluster that the restored directories found. */
    void setInitialMetadata(ClusterMetadata restored) {
        initialMetadata = restored;
    }

    /** Returns the latest committed metadata. */
    ClusterMetadata getMetadata() {
        MetadataMachine machine =
                (MetadataMachine) getLog(ClusterMetadata.METADATA_SHARD).getMachine();
        return Objects.requireNonNullElse(machine.getMetadata(), initialMetadata);
    }

    /** Returns what a node reads from a configuration file that lists the current machines. */
    ClusterMetadata createSeedMetadata() {
        return new ClusterMetadata(
                CLUSTER_ID,
                0,
                initialMetadata.shardCount(),
                initialMetadata.replicaCount(),
                initialMetadata.stateMachine(),
                getNodes().stream()
                        .map(node -> createNodeInfo(node.id, context.profile().getZone(node.id)))
                        .toList(),
                Collections.emptySortedMap(),
                Collections.emptySortedMap());
    }

    /** Returns the running node that leads {@code shard} in the highest term. */
    Optional<SimulatedNode> findLeader(int shard) {
        return nodes.stream()
                .filter(node ->
                        node.findReplica(shard).filter(Replica::isLeading).isPresent())
                .max(Comparator.comparingLong(
                        node -> node.findReplica(shard).orElseThrow().getRaft().getTerm()));
    }

    /** Ends the comparison of replicas and replies with one committed history, for faults beyond the tolerated ones. */
    void permitHistoryLoss() {
        historyLossPermitted = true;
        replicaChecker.disable();
    }

    boolean isHistoryLossPermitted() {
        return historyLossPermitted;
    }

    /** Returns the check for the reply to a call that arrives now. */
    Consumer<Reply> createReplyCheck(Message.Call call) {
        if (call.request() instanceof KeyedAppends batch) {
            return createBatchReplyCheck(call, batch.getAppends());
        }
        Consumer<Reply> recorder = reply -> unlinkChecker.recordReply(call.shard(), call.request(), reply);
        if (historyLossPermitted) {
            return recorder;
        }
        ReplyChecker checker = new ReplyChecker(getLog(call.shard()), call, context.coverage());
        // The log learns of a commit at the end of the loop iteration that replies.
        return recorder.andThen(reply -> context.events().scheduleMicros(0, () -> checker.checkReply(reply)));
    }

    /** Each append must get an answer that it could have got alone. */
    private Consumer<Reply> createBatchReplyCheck(Message.Call call, List<Command.Append> appends) {
        List<Consumer<Reply>> checks = appends.stream()
                .map(append -> createReplyCheck(new Message.Call(call.callId(), call.shard(), append)))
                .toList();
        return reply -> {
            if (reply instanceof Reply.Parts) {
                context.coverage().count(RareState.MIXED_KEYED_BATCH);
            }
            List<Reply> replies = KeyedAppends.splitReply(reply, appends.size());
            for (int index = 0; index < checks.size(); index++) {
                checks.get(index).accept(replies.get(index));
            }
        };
    }

    /** Returns whether {@code node} runs with the current metadata, may vote in all of its shards, and lacks no record. */
    boolean isCaughtUp(SimulatedNode node) {
        return node.isRunning()
                && node.getReplicas().stream()
                        .allMatch(replica -> !replica.getRaft().isRecovering()
                                && replica.countMissingRecords() == 0
                                && replica.hasAllKeys())
                && node.getProcess().getNode().getStatus().metadata().version()
                        == getMetadata().version();
    }

    private void chargeReply(Packet packet) {
        if (replyMicros > 0 && packet.message() instanceof Message.CallReply) {
            getNode(packet.senderId()).chargeMicros(replyMicros);
        }
    }

    private static ClusterMetadata createInitialMetadata(Profile profile) {
        List<NodeInfo> nodeInfos = IntStream.rangeClosed(1, profile.nodeCount())
                .mapToObj(nodeId -> createNodeInfo(nodeId, profile.getZone(nodeId)))
                .toList();
        ClusterMetadata placed =
                Placement.createInitial(CLUSTER_ID, profile.shardCount(), profile.replicaCount(), "ledger", nodeInfos);
        return new ClusterMetadata(
                CLUSTER_ID,
                placed.version(),
                placed.shardCount(),
                placed.replicaCount(),
                placed.stateMachine(),
                nodeInfos,
                placed.placement(),
                new TreeMap<>(Map.of(Setting.SNAPSHOT_INTERVAL_BYTES.getKey(), profile.snapshotIntervalBytes())));
    }
}
