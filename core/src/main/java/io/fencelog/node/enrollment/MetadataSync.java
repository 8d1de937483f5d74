package io.fencelog.node.enrollment;

import io.fencelog.node.core.Interval;
import io.fencelog.node.core.LoopClock;
import io.fencelog.node.core.MetadataStore;
import io.fencelog.node.core.NodeContext;
import io.fencelog.node.core.ReplicaSet;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.ShardLeader;
import io.fencelog.protocol.TrafficClass;
import io.fencelog.replica.core.PeerNetwork;
import java.util.List;
import java.util.stream.Stream;

/** Keeps this node's copy of the metadata current by polling its peers. */
public final class MetadataSync {
    /** Every running node answers this poll, and no running node sends it. */
    public static final PeerMessage STARTUP_POLL = new PeerMessage.TopologyPoll(-1);

    private final int localNodeId;
    private final MetadataStore metadataStore;
    private final ReplicaSet replicas;
    private final LoopClock clock;
    private final PeerNetwork network;

    /** After a restore from an old backup, every other node of the stored metadata may have been removed. */
    private final List<NodeInfo> configuredNodes;

    private final Interval promptedInterval = new Interval(100);
    private final Interval periodicInterval = new Interval(1000);
    private int sourceRotation;

    public MetadataSync(NodeContext context, List<NodeInfo> configuredNodes) {
        localNodeId = context.nodeId();
        metadataStore = context.metadataStore();
        replicas = context.replicas();
        clock = context.clock();
        network = context.network();
        this.configuredNodes = configuredNodes;
        sourceRotation = localNodeId;
    }

    public void onPeerVersion(int nodeId, long version) {
        if (version > metadataStore.getMetadata().version() && promptedInterval.tryRestart(clock.getNowMillis())) {
            poll(nodeId);
        }
    }

    public void onPoll(int senderId, PeerMessage.TopologyPoll poll) {
        onPeerVersion(senderId, poll.knownVersion());
        if (poll.knownVersion() < metadataStore.getMetadata().version()) {
            if (poll.knownVersion() == 0) {
                sendAnyLeader(senderId);
            }
            network.send(senderId, TrafficClass.CONTROL, new Message.Topology(metadataStore.getMetadata()));
        }
    }

    /** Tells the {@link InstanceSelection} of a node without metadata that this instance serves. */
    private void sendAnyLeader(int nodeId) {
        replicas.getAll().stream()
                .filter(replica -> replica.getLeaderId() != NodeInfo.NO_NODE)
                .findFirst()
                .map(replica -> new ShardLeader(replica.getShard(), replica.getTerm(), replica.getLeaderId()))
                .ifPresent(leader -> network.send(nodeId, TrafficClass.CONTROL, new Message.Leaders(List.of(leader))));
    }

    /** A node that shares no shard with a replica of the metadata shard sees no heartbeat with a newer version. */
    public void tick() {
        ClusterMetadata metadata = metadataStore.getMetadata();
        if (!(metadata.version() == 0 ? promptedInterval : periodicInterval).tryRestart(clock.getNowMillis())) {
            return;
        }
        // A replica without a leader may belong to a placement so old that the metadata shard has moved since.
        // A leader that starts a generation waits for the metadata that records it.
        boolean mayBeOutdated = replicas.getAll().stream()
                .anyMatch(replica -> replica.getLeaderId() == NodeInfo.NO_NODE
                        || (replica.isServing() && replica.isAwaitingGeneration()));
        List<Integer> sourceIds = metadata.version() == 0 || mayBeOutdated
                ? Stream.concat(metadata.nodes().stream(), configuredNodes.stream())
                        .map(NodeInfo::id)
                        .distinct()
                        .toList()
                : metadata.getPlacement(ClusterMetadata.METADATA_SHARD);
        // The outdated node may also be that replica's leader, which learns of the newer version from the poll.
        int pollCount = mayBeOutdated ? Math.min(sourceIds.size(), metadataStore.getMaxFanOut()) : 1;
        for (int index = 0; index < pollCount; index++) {
            int sourceId = sourceIds.get(Math.floorMod(sourceRotation++, sourceIds.size()));
            if (sourceId != localNodeId) {
                poll(sourceId);
            }
        }
    }

    void poll(int nodeId) {
        network.send(
                nodeId,
                TrafficClass.CONTROL,
                new PeerMessage.TopologyPoll(metadataStore.getMetadata().version()));
    }
}
