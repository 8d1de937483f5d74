package io.fencelog.node.membership;

import io.fencelog.node.peer.StateLimit;
import io.fencelog.replica.Replica;
import io.fencelog.storage.Storage;
import io.fencelog.storage.snapshot.SnapshotInfo;
import java.util.List;

/**
 * The heap and the disk of one node, and what each of its replicas takes of them.
 *
 * @param spareDiskBytes the free space above the reserve
 * @param volumeId equal for the nodes of one host whose data directories share a file system
 */
public record NodeCapacity(long maxStateBytes, long spareDiskBytes, long volumeId, List<ReplicaSize> replicas) {
    /** The capacity of a node that has yet to load its replicas. */
    public static final NodeCapacity UNKNOWN = new NodeCapacity(0, 0, 0, List.of());

    /** {@code diskBytes} covers the records, the keys and one snapshot. */
    public record ReplicaSize(int shard, long stateBytes, long diskBytes) {}

    public static NodeCapacity measure(long maxStateBytes, Storage storage, List<Replica> replicas) {
        return new NodeCapacity(
                maxStateBytes,
                storage.getSpareBytes(),
                storage.getVolumeId(),
                replicas.stream().map(NodeCapacity::measureReplica).toList());
    }

    private static ReplicaSize measureReplica(Replica replica) {
        SnapshotInfo snapshot = replica.getStore().getSnapshot();
        return new ReplicaSize(
                replica.getShard(),
                StateLimit.measureStateBytes(replica),
                replica.getStore().estimateLogBytes(0, Long.MAX_VALUE)
                        + replica.getKeyIndex().getUsage().diskBytes()
                        + (snapshot == null ? 0 : snapshot.fileBytes()));
    }
}
