package io.fencelog.node;

import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.TrafficClass;
import java.util.List;
import java.util.stream.Stream;

/** Keeps this node's copy of the metadata current by polling its peers. */
final class MetadataSync {
    private final NodeState node;

    /** After a restore from an old backup, every other node of the stored metadata may have been removed. */
    private final List<NodeInfo> configuredNodes;

    private final Interval promptedInterval = new Interval(100);
    private final Interval periodicInterval = new Interval(1000);
    private int sourceRotation;

    MetadataSync(NodeState node, List<NodeInfo> configuredNodes) {
        this.node = node;
        this.configuredNodes = configuredNodes;
        sourceRotation = node.nodeId;
    }

    void onPeerVersion(int nodeId, long version) {
        if (version > node.getMetadata().version() && promptedInterval.tryRestart(node.getNowMillis())) {
            poll(nodeId);
        }
    }

    void onPoll(int senderId, PeerMessage.TopologyPoll poll) {
        onPeerVersion(senderId, poll.knownVersion());
        if (poll.knownVersion() < node.getMetadata().version()) {
            node.environment.network().send(senderId, TrafficClass.CONTROL, new Message.Topology(node.getMetadata()));
        }
    }

    /** A node that shares no shard with a replica of the metadata shard sees no heartbeat with a newer version. */
    void tick() {
        ClusterMetadata metadata = node.getMetadata();
        if (!(metadata.version() == 0 ? promptedInterval : periodicInterval).tryRestart(node.getNowMillis())) {
            return;
        }
        // A replica without a leader may belong to a placement so old that the metadata shard has moved since.
        boolean mayBeOutdated =
                node.replicas.getAll().stream().anyMatch(replica -> replica.getLeaderId() == NodeInfo.NO_NODE);
        List<Integer> sourceIds = metadata.version() == 0 || mayBeOutdated
                ? Stream.concat(metadata.nodes().stream(), configuredNodes.stream())
                        .map(NodeInfo::id)
                        .distinct()
                        .toList()
                : metadata.getPlacement(ClusterMetadata.METADATA_SHARD);
        // The outdated node may also be that replica's leader, which learns of the newer version from the poll.
        int pollCount = mayBeOutdated ? Math.min(sourceIds.size(), node.getSweepSize()) : 1;
        for (int index = 0; index < pollCount; index++) {
            int sourceId = sourceIds.get(Math.floorMod(sourceRotation++, sourceIds.size()));
            if (sourceId != node.nodeId) {
                poll(sourceId);
            }
        }
    }

    void poll(int nodeId) {
        node.environment
                .network()
                .send(
                        nodeId,
                        TrafficClass.CONTROL,
                        new PeerMessage.TopologyPoll(node.getMetadata().version()));
    }
}
