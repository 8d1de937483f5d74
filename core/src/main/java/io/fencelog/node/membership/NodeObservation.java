package io.fencelog.node.membership;

import io.fencelog.protocol.Health;
import io.fencelog.replica.ReplicaStatus;
import io.fencelog.storage.NodeValue;
import io.fencelog.storage.Storage;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What {@link MembershipChecks} and {@link ChangePlan} know of a node that answered.
 */
public record NodeObservation(
        int nodeId,
        Health health,
        long diskLagMillis,
        List<Integer> unreachablePeers,
        List<ReplicaStatus> replicas,
        NodeCapacity capacity) {
    /** How long after {@link #probeDisk} a status shows every fault that existed before it. */
    public static final int PROBE_MILLIS = 1000;

    /** The longest lag of a disk or an event loop that is no fault. It is below {@link #PROBE_MILLIS}. */
    public static final int MAX_STALL_MILLIS = 750;

    /** Starts a write unless one is pending. A hung disk has no lag until then, so an idle node would look healthy. */
    public static void probeDisk(Storage storage) {
        if (storage.getLagMillis() == 0 && !storage.isFull()) {
            storage.putNodeValue(NodeValue.DISK_PROBE, new byte[1]);
        }
    }

    /** The health shows a hung disk only after a configured timeout, which may exceed {@link #PROBE_MILLIS}. */
    boolean canStoreEntries() {
        return health.isReliable() && diskLagMillis <= MAX_STALL_MILLIS;
    }

    boolean isConnectedTo(NodeObservation other) {
        return !unreachablePeers.contains(other.nodeId) && !other.unreachablePeers.contains(nodeId);
    }

    Set<Integer> findVotingShards() {
        return replicas.stream()
                .filter(replica -> replica.voters().contains(nodeId))
                .map(ReplicaStatus::shard)
                .collect(Collectors.toSet());
    }
}
