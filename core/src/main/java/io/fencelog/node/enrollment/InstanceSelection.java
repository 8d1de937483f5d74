package io.fencelog.node.enrollment;

import io.fencelog.protocol.ClusterIdentity;
import io.fencelog.protocol.TimeSource;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** Decides which cluster instance a node without metadata joins: the one that most of its configured peers belong to. */
final class InstanceSelection {
    /** After this time from the first answer, the silent peers no longer count against an instance that has a leader. */
    private static final long PEER_TIMEOUT_MILLIS = 1000;

    private final int peerCount;
    private final TimeSource time;
    private final SortedMap<Integer, ClusterIdentity> identitiesByPeer = new TreeMap<>();
    private final Set<Integer> peerIdsWithLeader = new HashSet<>();
    private long deadlineMillis = Long.MAX_VALUE;

    InstanceSelection(int peerCount, TimeSource time) {
        this.peerCount = peerCount;
        this.time = time;
    }

    /** Records the identity with which the configured address of {@code peerId} answered. */
    void recordAnswer(int peerId, ClusterIdentity identity) {
        ClusterIdentity previous = identitiesByPeer.put(peerId, identity);
        if (previous != null && previous.conflictsWith(identity)) {
            peerIdsWithLeader.remove(peerId);
        }
        if (!identity.equals(ClusterIdentity.UNKNOWN)) {
            deadlineMillis = Math.min(deadlineMillis, time.getMonotonicMillis() + PEER_TIMEOUT_MILLIS);
        }
    }

    /** Records that a replica on {@code peerId} has a leader, which a stray directory without its majority cannot have. */
    void recordLeader(int peerId) {
        peerIdsWithLeader.add(peerId);
    }

    boolean isSelected(ClusterIdentity offered) {
        long conflictCount = identitiesByPeer.values().stream()
                .filter(offered::conflictsWith)
                .count();
        List<Integer> matchingIds = identitiesByPeer.entrySet().stream()
                .filter(peer ->
                        !peer.getValue().equals(ClusterIdentity.UNKNOWN) && !offered.conflictsWith(peer.getValue()))
                .map(Map.Entry::getKey)
                .toList();
        int awaitedCount = isPeerTimeoutOver() && matchingIds.stream().anyMatch(peerIdsWithLeader::contains)
                ? 0
                : peerCount - identitiesByPeer.size();
        return conflictCount + awaitedCount == 0 || matchingIds.size() > conflictCount + awaitedCount;
    }

    List<String> findProblems() {
        boolean hasConflict = identitiesByPeer.values().stream()
                .anyMatch(identity -> identitiesByPeer.values().stream().anyMatch(identity::conflictsWith));
        String prefix = "the empty dataDirectory joins no cluster yet, because ";
        if (hasConflict) {
            return List.of(prefix + "its peers belong to different clusters: " + identitiesByPeer);
        }
        return isPeerTimeoutOver() && identitiesByPeer.size() < peerCount && peerIdsWithLeader.isEmpty()
                ? List.of(prefix + "only the nodes " + identitiesByPeer.keySet() + " answer, and they have no leader")
                : List.of();
    }

    private boolean isPeerTimeoutOver() {
        return time.getMonotonicMillis() >= deadlineMillis;
    }
}
