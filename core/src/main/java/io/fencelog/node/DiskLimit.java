package io.fencelog.node;

import io.fencelog.protocol.Membership;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.storage.Storage;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the disk reserves of a majority for elections, Resolve and trims. Each node reports a full disk in its heartbeats,
 * and a leader refuses the records that it could commit only with the help of a full disk.
 */
final class DiskLimit {
    /** The bit of {@link PeerMessage.Heartbeat#refusedGrowthMask}. Nodes before 0.4.0 neither set nor test it. */
    private static final int FULL_MASK = 0x80;

    private final int ownId;
    private final Storage storage;
    private final PeerTable peers;

    /** Only live peers, so the set is normally empty. */
    private final Set<Integer> fullPeerIds = new TreeSet<>();

    DiskLimit(int ownId, Storage storage, PeerTable peers) {
        this.ownId = ownId;
        this.storage = storage;
        this.peers = peers;
    }

    void update(Set<Integer> peerIds) {
        fullPeerIds.clear();
        for (int peerId : peerIds) {
            PeerMessage.Heartbeat heartbeat = peers.getHeartbeat(peerId);
            if (heartbeat != null && (heartbeat.refusedGrowthMask() & FULL_MASK) != 0) {
                fullPeerIds.add(peerId);
            }
        }
    }

    int getOwnRefusalMask() {
        return storage.isFull() ? FULL_MASK : 0;
    }

    /** Returns why the leader of {@code membership} must refuse records, or null. */
    @Nullable
    String findRefusal(Membership membership) {
        if (storage.isFull()) {
            return describeRefusal(List.of(ownId));
        }
        if (fullPeerIds.isEmpty()) {
            return null;
        }
        List<Integer> fullIds =
                membership.voters().stream().filter(fullPeerIds::contains).toList();
        long usableCount = membership.voters().stream()
                .filter(nodeId -> nodeId == ownId || (peers.isAlive(nodeId) && !fullIds.contains(nodeId)))
                .count();
        return fullIds.isEmpty() || usableCount >= membership.getMajority() ? null : describeRefusal(fullIds);
    }

    private static String describeRefusal(List<Integer> nodeIds) {
        return "free disk space is below the reserve on nodes " + nodeIds + "; trim or add space";
    }
}
