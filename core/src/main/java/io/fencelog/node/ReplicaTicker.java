package io.fencelog.node;

import io.fencelog.node.core.LoopClock;
import io.fencelog.node.core.ReplicaSet;
import io.fencelog.node.peer.PeerTable;
import io.fencelog.replica.Replica;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.agrona.collections.IntHashSet;
import org.agrona.collections.Long2LongHashMap;

/**
 * Selects the replicas that a tick visits: those with a timeout or a transfer in progress, and a few of the {@linkplain
 * Replica#tryEndTickRequest steady} ones in rotation. A node with many leaders counts the idle ones as steady.
 * With many replicas, a follower skips some rounds. See journal/idle-shards.md.
 */
final class ReplicaTicker {
    private static final long ROTATION_MILLIS = 100;

    /** Up to this many replicas cost too little to delay the timeouts of an idle leader by a rotation. */
    private static final int CHEAP_VISIT_COUNT = 64;

    /** A leader without input for this long has only timeouts that are no shorter than a rotation. */
    private static final long IDLE_MILLIS = ROTATION_MILLIS;

    /** The same for a leader that has answered every request. It first tells its followers of the last commit, after 20 ms. */
    private static final long ANSWERED_IDLE_MILLIS = 30;

    private final ReplicaSet replicas;
    private final PeerTable peers;
    private final Queue<Replica> queue = new ArrayDeque<>();
    private final IntHashSet livePeerIds = new IntHashSet();
    private final Long2LongHashMap inputMillisByShard = new Long2LongHashMap(-IDLE_MILLIS);
    private boolean isVisiting;
    private long previousMillis;
    private int rotation;
    private long roundCount;

    ReplicaTicker(ReplicaSet replicas, PeerTable peers) {
        this.replicas = replicas;
        this.peers = peers;
    }

    void add(Replica replica) {
        queue.add(replica);
    }

    /** Every input of a replica requests a flush. So does its own tick, which is no input. */
    void onFlushRequested(Replica replica) {
        if (!isVisiting && replica.isLeading()) {
            inputMillisByShard.put(replica.getShard(), previousMillis);
            replica.requestTick();
        }
    }

    void tick(long nowMillis, Collection<Integer> peerIds, Consumer<Replica> visitor) {
        List<Replica> all = replicas.getAll();
        boolean hasPeerFailed = detectPeerFailure(peerIds);
        long dueCount = hasPeerFailed
                ? all.size()
                : nowMillis * all.size() / ROTATION_MILLIS - previousMillis * all.size() / ROTATION_MILLIS;
        long elapsedMillis = nowMillis - previousMillis;
        previousMillis = nowMillis;
        for (long remaining = Math.min(dueCount, all.size()); remaining > 0; remaining--) {
            rotation = (rotation + 1) % all.size();
            roundCount += rotation == 0 ? 1 : 0;
            Replica replica = all.get(rotation);
            if (hasPeerFailed || replica.isLeading() || (roundCount + rotation) % replicas.getSweepFactor() == 0) {
                replica.requestTick();
            }
        }
        isVisiting = true;
        for (long remaining = hasPeerFailed ? queue.size() : countDueVisits(elapsedMillis);
                remaining > 0;
                remaining--) {
            Replica replica = queue.remove();
            visitor.accept(replica);
            long idleMillis = nowMillis - inputMillisByShard.get(replica.getShard());
            boolean isIdle = idleMillis >= (replica.countWaitingRequests() == 0 ? ANSWERED_IDLE_MILLIS : IDLE_MILLIS);
            if (!replica.tryEndTickRequest(isIdle && queue.size() >= CHEAP_VISIT_COUNT)) {
                queue.add(replica);
            }
        }
        isVisiting = false;
    }

    /** With many replicas, the queued ones take turns, so that each gets a visit within a number of ticks that is the sweep factor. */
    private long countDueVisits(long elapsedMillis) {
        long cycleMillis = (long) replicas.getSweepFactor() * LoopClock.TICK_MILLIS;
        long dueCount = queue.size() * Math.max(elapsedMillis, LoopClock.TICK_MILLIS) / cycleMillis;
        return Math.min(queue.size(), Math.max(CHEAP_VISIT_COUNT, dueCount));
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
