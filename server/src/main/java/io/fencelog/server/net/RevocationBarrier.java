package io.fencelog.server.net;

import io.fencelog.protocol.TimeSource;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Keeps a starting node from executing calls until it has the revocations of a majority. It then stays open, so no
 * minority can stop a node that serves. Event loop only.
 */
final class RevocationBarrier {
    /** How long the first call waits for peers that this node can do without. */
    static final int PEER_TIMEOUT_MILLIS = 1000;

    private final TimeSource time;
    private final Set<Integer> completePeerIds = new HashSet<>();
    private final Map<RevocationExchange, Integer> peerIdsByUnfinishedExchange = new HashMap<>();
    private long deadlineMillis = Long.MAX_VALUE;
    private boolean isOpen;

    RevocationBarrier(TimeSource time) {
        this.time = time;
    }

    /** Called when the node starts to accept calls. */
    void startTimeout() {
        deadlineMillis = time.getMonotonicMillis() + PEER_TIMEOUT_MILLIS;
    }

    /** Returns whether the peer became complete. Called after one of its messages, which its newest entries precede. */
    boolean recordExchange(int peerId, RevocationExchange exchange) {
        if (isOpen || completePeerIds.contains(peerId)) {
            return false;
        }
        if (exchange.isComplete()) {
            return completePeerIds.add(peerId);
        }
        peerIdsByUnfinishedExchange.put(exchange, peerId);
        return false;
    }

    boolean isOpen() {
        return isOpen;
    }

    /** Opens the barrier if enough of {@code peerIds}, the other members, are complete. Otherwise returns the rest. */
    List<Integer> findAwaitedPeers(List<Integer> peerIds) {
        List<Integer> awaitedIds =
                peerIds.stream().filter(id -> !completePeerIds.contains(id)).toList();
        int memberCount = peerIds.size() + 1;
        // This node's own set may be wiped or rolled back, so it counts only after the timeout.
        int knownSetCount = peerIds.size() - awaitedIds.size() + (isTimedOut() ? 1 : 0);
        isOpen |= awaitedIds.isEmpty() || knownSetCount > memberCount / 2;
        peerIdsByUnfinishedExchange
                .entrySet()
                .removeIf(entry -> isOpen || !entry.getKey().isConnected() || !awaitedIds.contains(entry.getValue()));
        return isOpen ? List.of() : awaitedIds;
    }

    /** Most members may be down while a shard has its majority, so after the timeout only a connected peer blocks calls. */
    boolean blocksCalls() {
        return !isOpen && (!isTimedOut() || !peerIdsByUnfinishedExchange.isEmpty());
    }

    /**
     * A call that only the timeout admitted must not wait in the buffer of a new connection, because it would leave before
     * the peer's revocations arrive.
     */
    boolean blocksForwarding(int peerId) {
        return !isOpen && isTimedOut() && !completePeerIds.contains(peerId);
    }

    private boolean isTimedOut() {
        return time.getMonotonicMillis() >= deadlineMillis;
    }
}
