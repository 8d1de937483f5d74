package io.fencelog.node.peer;

import io.fencelog.protocol.Membership;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.storage.ReserveLevel;
import io.fencelog.storage.Storage;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each {@link ReserveLevel} on the disks of a majority. Each node reports the levels without space in its heartbeats,
 * and a leader refuses what it could commit only with the help of such a disk.
 */
public final class DiskLimit {
    private final int ownId;
    private final Storage storage;
    private final PeerTable peers;

    /** Only live peers with a full disk, so the map is normally empty. */
    private final Map<Integer, Integer> refusalMasksByPeer = new TreeMap<>();

    public DiskLimit(int ownId, Storage storage, PeerTable peers) {
        this.ownId = ownId;
        this.storage = storage;
        this.peers = peers;
    }

    public void update(Set<Integer> peerIds) {
        refusalMasksByPeer.clear();
        for (int peerId : peerIds) {
            PeerMessage.Heartbeat heartbeat = peers.getHeartbeat(peerId);
            if (heartbeat != null && (heartbeat.refusedGrowthMask() & getMask(ReserveLevel.APPENDS)) != 0) {
                refusalMasksByPeer.put(peerId, heartbeat.refusedGrowthMask());
            }
        }
    }

    public int getOwnRefusalMask() {
        int mask = 0;
        for (ReserveLevel level : ReserveLevel.values()) {
            mask |= storage.hasSpaceFor(level) ? 0 : getMask(level);
        }
        return mask;
    }

    /** Returns why the leader of {@code membership} must refuse the commands of {@code level}, or null. */
    public @Nullable String findRefusal(Membership membership, ReserveLevel level) {
        if (!storage.hasSpaceFor(level)) {
            return describeRefusal(level, List.of(ownId));
        }
        if (refusalMasksByPeer.isEmpty()) {
            return null;
        }
        List<Integer> fullIds = membership.voters().stream()
                .filter(nodeId -> (refusalMasksByPeer.getOrDefault(nodeId, 0) & getMask(level)) != 0)
                .toList();
        long usableCount = membership.voters().stream()
                .filter(nodeId -> nodeId == ownId || (peers.isAlive(nodeId) && !fullIds.contains(nodeId)))
                .count();
        return fullIds.isEmpty() || usableCount >= membership.getMajority() ? null : describeRefusal(level, fullIds);
    }

    /** Returns the bit of {@link PeerMessage.Heartbeat#refusedGrowthMask}. {@link StateLimit} has the lower four. */
    static int getMask(ReserveLevel level) {
        return switch (level) {
            case APPENDS -> 0x80;
            case FENCES -> 0x40;
            case DELIVERIES -> 0x20;
            case TRIM_PREREQUISITES -> 0x10;
            case ALWAYS -> 0;
        };
    }

    private static String describeRefusal(ReserveLevel level, List<Integer> nodeIds) {
        return level.describeShortage() + " on nodes " + nodeIds + "; trim or add space";
    }
}
