package io.fencelog.node;

import io.fencelog.replica.Replica;
import io.fencelog.replica.Tuning;
import java.util.Collection;

/** Decides whether clients should send this node calls that another node could take. */
final class ReadinessMonitor {
    private final Tuning tuning;
    private final ReplicaSet replicas;
    private final LoopClock clock;
    private final PeerTable peers;
    private final LoopMeter loop;
    private final LeaderPolicy leaderPolicy;
    private final Interval catchUpCheckInterval = new Interval(100);
    private long majorityMillis;
    private long outageMillis;
    private boolean catchingUp;
    private boolean ready;

    ReadinessMonitor(
            Tuning tuning,
            ReplicaSet replicas,
            LoopClock clock,
            PeerTable peers,
            LoopMeter loop,
            LeaderPolicy leaderPolicy) {
        this.tuning = tuning;
        this.replicas = replicas;
        this.clock = clock;
        this.peers = peers;
        this.loop = loop;
        this.leaderPolicy = leaderPolicy;
    }

    boolean isReady() {
        return ready;
    }

    /** Returns for how long this node and its live peers have been no majority of the nodes that share its shards. */
    long getIsolationMillis() {
        return clock.getNowMillis() - majorityMillis;
    }

    /** Returns whether {@link #isReady} has changed. */
    boolean updateReadiness(Collection<Integer> peerIds) {
        long nowMillis = clock.getNowMillis();
        int aliveCount = 1;
        for (int peerId : peerIds) {
            aliveCount += peers.isAlive(peerId) ? 1 : 0;
        }
        if (2 * aliveCount > peerIds.size() + 1) {
            majorityMillis = nowMillis;
        }
        // After either outage, the node has a backlog of entries to store and apply.
        if (getIsolationMillis() > 0 || loop.getLastDelayMicros() > 1000L * tuning.quorumTimeoutMillis()) {
            outageMillis = nowMillis;
        }
        if (catchUpCheckInterval.tryRestart(nowMillis)) {
            catchingUp = replicas.getAll().stream().anyMatch(ReadinessMonitor::isCatchingUp);
        }
        boolean wasReady = ready;
        ready = !catchingUp && nowMillis - outageMillis > tuning.warmUpMillis() && leaderPolicy.canLead();
        return ready != wasReady;
    }

    private static boolean isCatchingUp(Replica replica) {
        return replica.getHaltReason() == null
                && (replica.isLogEmpty() || !replica.isDiskVerified() || !replica.isHistoryComplete());
    }
}
