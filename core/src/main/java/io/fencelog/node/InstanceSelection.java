package io.fencelog.node;

import io.fencelog.protocol.ClusterIdentity;
import io.fencelog.protocol.TimeSource;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Decides which cluster instance a node without metadata joins: the one that most of its configured peers belong to. */
final class InstanceSelection {
    /** After this time from the first answer, the silent peers no longer count. */
    private static final long PEER_TIMEOUT_MILLIS = 1000;

    private final int peerCount;
    private final TimeSource time;
    private final SortedMap<Integer, ClusterIdentity> identitiesByPeer = new TreeMap<>();
    private long deadlineMillis = Long.MAX_VALUE;

    InstanceSelection(int peerCount, TimeSource time) {
        this.peerCount = peerCount;
        this.time = time;
    }

    /** Records the identity with which the configured address of {@code peerId} answered. */
    void recordAnswer(int peerId, ClusterIdentity identity) {
        identitiesByPeer.put(peerId, identity);
        if (!identity.equals(ClusterIdentity.UNKNOWN)) {
            deadlineMillis = Math.min(deadlineMillis, time.getMonotonicMillis() + PEER_TIMEOUT_MILLIS);
        }
    }

    boolean isSelected(ClusterIdentity offered) {
        long conflictCount = identitiesByPeer.values().stream()
                .filter(offered::conflictsWith)
                .count();
        long matchCount = identitiesByPeer.values().stream()
                .filter(identity -> !identity.equals(ClusterIdentity.UNKNOWN) && !offered.conflictsWith(identity))
                .count();
        int awaitedCount = time.getMonotonicMillis() >= deadlineMillis ? 0 : peerCount - identitiesByPeer.size();
        return conflictCount + awaitedCount == 0 || matchCount > conflictCount + awaitedCount;
    }

    List<String> findProblems() {
        boolean hasConflict = identitiesByPeer.values().stream()
                .anyMatch(identity -> identitiesByPeer.values().stream().anyMatch(identity::conflictsWith));
        return hasConflict
                ? List.of(
                        "the empty dataDirectory joins no cluster yet, because its peers belong to different clusters: "
                                + identitiesByPeer)
                : List.of();
    }
}
