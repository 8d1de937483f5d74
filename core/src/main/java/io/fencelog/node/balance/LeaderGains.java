package io.fencelog.node.balance;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;

/**
 * Counts the leaders that each peer has gained so recently that its load report hardly shows them. Its heartbeats list them at once,
 * whichever node has handed them over.
 */
final class LeaderGains {
    /** The leader counts of the latest periods, by peer. The oldest comes first. */
    private final Deque<Map<Integer, Integer>> periods = new ArrayDeque<>();

    void addPeriod(Map<Integer, Integer> leaderCountsByPeer) {
        periods.addLast(leaderCountsByPeer);
        if (periods.size() > LoadMeter.PERIOD_COUNT) {
            periods.removeFirst();
        }
    }

    int countRecentGains(int nodeId) {
        int count = periods.getLast().getOrDefault(nodeId, 0);
        return Math.max(0, count - periods.getFirst().getOrDefault(nodeId, count));
    }
}
