package io.fencelog.node;

import io.fencelog.replica.ReplicaStatus;
import io.fencelog.storage.Storage;
import java.util.List;

/**
 * What {@link MembershipChecks} knows of a node that answered.
 *
 * @param running false while the node starts or stops
 * @param stallMillis the larger of the node's disk lag and event loop lag
 */
public record NodeObservation(
        int nodeId,
        boolean running,
        long stallMillis,
        boolean diskFull,
        List<Integer> unreachablePeers,
        List<ReplicaStatus> replicas) {
    /** How long after {@link #probeDisk} a status shows every fault that existed before it. */
    public static final int PROBE_MILLIS = 1000;

    private static final int MAX_STALL_MILLIS = 750;
    private static final int PROBE_STORAGE_KEY = 30;

    /** Starts a write unless one is pending. A hung disk has no lag until then, so an idle node would look healthy. */
    public static void probeDisk(Storage storage) {
        if (storage.getLagMillis() == 0 && !storage.isFull()) {
            storage.putNodeValue(PROBE_STORAGE_KEY, new byte[1]);
        }
    }

    boolean canStoreEntries() {
        return running && stallMillis <= MAX_STALL_MILLIS && !diskFull;
    }

    boolean isConnectedTo(NodeObservation other) {
        return !unreachablePeers.contains(other.nodeId) && !other.unreachablePeers.contains(nodeId);
    }
}
