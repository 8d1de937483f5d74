package io.fencelog.node.delivery;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * Makes a node's busy routes send together, about once per commit latency. Each socket is then written once for many messages, and
 * a pair's messages share one command on every replica of its destination. See journal/credit-path.md.
 */
final class RoutePacer {
    /** Commits this fast are not paced, and slower ones by their excess. */
    private static final long MIN_COMMIT_LATENCY_NANOS = 1_000_000;

    private static final long MAX_INTERVAL_NANOS = 20_000_000;
    private static final int SMOOTHING_DIVISOR = 8;

    private final List<Route> heldRoutes = new ArrayList<>();
    private long intervalNanos;
    private long releaseNanos;

    /** Takes the latency of a commit that has sent messages. */
    void recordCommitLatency(long latencyNanos) {
        long sampleNanos = Math.max(0, Math.min(MAX_INTERVAL_NANOS, latencyNanos - MIN_COMMIT_LATENCY_NANOS));
        intervalNanos += (sampleNanos - intervalNanos) / SMOOTHING_DIVISOR;
    }

    /** Returns false for a route that has been silent for {@code silenceNanos}, if that exceeds two intervals. */
    boolean tryHoldRoute(Route route, long silenceNanos) {
        return silenceNanos < 2 * intervalNanos && heldRoutes.add(route);
    }

    boolean hasHeldRoutes() {
        return !heldRoutes.isEmpty();
    }

    /** Moves the held routes to {@code output} if the interval has ended, or is shorter than the {@code retryNanos} until the next call. */
    void releaseRoutes(long nowNanos, long retryNanos, Queue<Route> output) {
        if (hasHeldRoutes() && (nowNanos - releaseNanos >= intervalNanos || intervalNanos < retryNanos)) {
            releaseNanos = nowNanos;
            output.addAll(heldRoutes);
            heldRoutes.clear();
        }
    }
}
