package io.fencelog.node;

import io.fencelog.node.core.ReplicaSet;
import io.fencelog.node.peer.PeerTable;
import io.fencelog.replica.Replica;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.agrona.collections.IntHashSet;

/**
 * Selects the replicas that a tick visits: those with a timeout or a transfer in progress, and a few of the {@linkplain
 * Replica#tryEndTickRequest steady} ones in rotation. See journal/idle-shards.md.
 */
final class ReplicaTicker {
    private static final long ROTATION_MILLIS = 100;

    private final ReplicaSet replicas;
    private final PeerTable peers;
    private final Queue<Replica> queue = new ArrayDeque<>();
    private final IntHashSet livePeerIds = new IntHashSet();
    private long previousMillis;
    private int rotation;

    ReplicaTicker(ReplicaSet replicas, PeerTable peers) {
        this.replicas = replicas;
        this.peers = peers;
    }

    void add(Replica replica) {
        queue.add(replica);
    }

    void tick(long nowMillis, Collection<Integer> peerIds, Consumer<Replica> visitor) {
        List<Replica> all = replicas.getAll();
        long dueCount = detectPeerFailure(peerIds)
                ? all.size()
                : nowMillis * all.size() / ROTATION_MILLIS - previousMillis * all.size() / ROTATION_MILLIS;
        previousMillis = nowMillis;
        for (long remaining = Math.min(dueCount, all.size()); remaining > 0; remaining--) {
            rotation = (rotation + 1) % all.size();
            all.get(rotation).requestTick();
        }
        for (int remaining = queue.size(); remaining > 0; remaining--) {
            Replica replica = queue.remove();
            visitor.accept(replica);
            if (!replica.tryEndTickRequest()) {
                queue.add(replica);
            }
        }
    }

    /** The followers of a failed peer must not wait for their turn before they campaign. */
    private boolean detectPeerFailure(Collection<Integer> peerIds) {
        boolean hasFailure = false;
        for (int peerId : peerIds) {
            if (peers.isAlive(peerId)) {
                livePeerIds.add(peerId);
            } else {
                hasFailure |= livePeerIds.remove(peerId);
            }
        }
        return hasFailure;
    }
}
