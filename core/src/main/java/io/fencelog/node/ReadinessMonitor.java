package io.fencelog.node;

import io.fencelog.replica.Replica;
import java.util.Collection;

/** Decides whether clients should send this node calls that another node could take. */
final class ReadinessMonitor {
    private final NodeState node;
    private final LeaderPolicy leaderPolicy;
    private final Interval catchUpCheckInterval = new Interval(100);
    private long majorityMillis;
    private long outageMillis;
    private boolean catchingUp;
    private boolean ready;

    ReadinessMonitor(NodeState node, LeaderPolicy leaderPolicy) {
        this.node = node;
        this.leaderPolicy = leaderPolicy;
    }

    boolean isReady() {
        return ready;
    }

    /** Returns for how long this node and its live peers have been no majority of the nodes that share its shards. */
    long getIsolationMillis() {
        return node.getNowMillis() - majorityMillis;
    }

    /** Returns whether {@link #isReady} has changed. */
    boolean updateReadiness(Collection<Integer> peerIds) {
        long nowMillis = node.getNowMillis();
        int aliveCount = 1;
        for (int peerId : peerIds) {
            aliveCount += node.peers.isAlive(peerId) ? 1 : 0;
        }
        if (2 * aliveCount > peerIds.size() + 1) {
            majorityMillis = nowMillis;
        }
        // After either outage, the node has a backlog of entries to store and apply.
        if (getIsolationMillis() > 0 || node.loop.getLastDelayMicros() > 1000L * node.tuning.quorumTimeoutMillis()) {
            outageMillis = nowMillis;
        }
        if (catchUpCheckInterval.tryRestart(nowMillis)) {
            catchingUp = node.replicas.getAll().stream().anyMatch(ReadinessMonitor::isCatchingUp);
        }
        boolean wasReady = ready;
        ready = !catchingUp && nowMillis - outageMillis > node.tuning.warmUpMillis() && leaderPolicy.canLead();
        return ready != wasReady;
    }

    private static boolean isCatchingUp(Replica replica) {
        return replica.getHaltReason() == null
                && (replica.isLogEmpty() || !replica.isDiskVerified() || !replica.isHistoryComplete());
    }
}
