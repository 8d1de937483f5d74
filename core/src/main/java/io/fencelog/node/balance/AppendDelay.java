package io.fencelog.node.balance;

import io.fencelog.protocol.LoadReport;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * How long the appends to the shards of one leader take. See journal/leaders-follow-backlog.md for the thresholds.
 *
 * @param queueMillis the mean wait for the budget
 * @param serviceMillis the mean time from then to the reply, less what the distance to the followers explains
 * @param loopMillis the mean delay of the leader's ticks, which no other node can cause
 */
record AppendDelay(double queueMillis, double serviceMillis, double loopMillis) {
    /** Two ticks. A call may wait for the next iteration without any backlog. */
    private static final double BACKLOG_QUEUE_MILLIS = 10;

    /** Forwarded calls pass no budget on the leader, so their backlog shows only in the service time. */
    private static final double BACKLOG_SERVICE_MILLIS = 50;

    /** Much of a backlog waits in the sockets and the clients, where the node cannot measure it. */
    private static final double NOTICEABLE_MILLIS = 15;

    /** One tick. */
    private static final double SATURATED_LOOP_MILLIS = 5;

    /** The timer alone can make a tick this late. */
    private static final double IDLE_LOOP_MILLIS = 0.5;

    /** With a saturated leader, an append takes about 8 times the delay of its ticks. */
    private static final int MAX_LOOP_DELAYS_PER_APPEND = 12;

    static AppendDelay of(LoadReport report) {
        return new AppendDelay(
                report.queueWaitMicros() / 1e3, report.serviceDelayMicros() / 1e3, report.loopDelayMicros() / 1e3);
    }

    static AppendDelay computeMean(List<AppendDelay> delays) {
        return new AppendDelay(
                delays.stream().collect(Collectors.averagingDouble(AppendDelay::queueMillis)),
                delays.stream().collect(Collectors.averagingDouble(AppendDelay::serviceMillis)),
                delays.stream().collect(Collectors.averagingDouble(AppendDelay::loopMillis)));
    }

    /** Returns the median delay of the nodes that lead more than {@code minRate}, if there is one. */
    static Optional<AppendDelay> findMedian(Collection<LoadReport> reports, double minRate) {
        List<AppendDelay> delays = reports.stream()
                .filter(report -> report.getTotalRate() > minRate)
                .map(AppendDelay::of)
                .sorted(Comparator.comparingDouble(AppendDelay::serviceMillis))
                .toList();
        return delays.stream().skip(delays.size() / 2).findFirst();
    }

    double getTotalMillis() {
        return queueMillis + serviceMillis;
    }

    /** Returns whether the delay is long enough to look for a faster leader. */
    boolean isNoticeable() {
        return isBacklogged() || getTotalMillis() >= NOTICEABLE_MILLIS;
    }

    boolean isNoticeablyLongerThan(AppendDelay other) {
        return isNoticeable() && getTotalMillis() > other.getTotalMillis();
    }

    /** Returns whether the leader's own loop explains a backlog. Waiting for a follower that catches up does not. */
    boolean isSaturated() {
        return isBacklogged() && loopMillis >= SATURATED_LOOP_MILLIS;
    }

    boolean isBacklogged() {
        return queueMillis >= BACKLOG_QUEUE_MILLIS || serviceMillis >= BACKLOG_SERVICE_MILLIS;
    }

    /**
     * Returns whether the node with {@code other} would serve a shard of this one much faster.
     *
     * @param isContinuing whether this node has just handed a shard over, which lowers the margin
     */
    boolean isMuchSlowerThan(AppendDelay other, boolean isContinuing) {
        // A node that has answered no append reports no service time, however late its loop is.
        double otherMillis = Math.max(other.serviceMillis, other.loopMillis);
        double maxServiceMillis = isContinuing ? 1.5 * otherMillis + 5 : 2 * otherMillis + 10;
        return other.hasShortQueue() && serviceMillis > maxServiceMillis;
    }

    /**
     * As {@link #isMuchSlowerThan}, for a node whose appends this one delays too, because its majority needs it.
     * The loops must explain the delay: a handover does not shorten the wait for a disk or for another node.
     */
    boolean hasMuchSlowerLoopThan(AppendDelay other, boolean isContinuing) {
        return loopMillis > (isContinuing ? 1.5 * other.loopMillis + 1 : 2 * other.loopMillis + 2)
                && (isContinuing ? 2 : 1) * MAX_LOOP_DELAYS_PER_APPEND * loopMillis > serviceMillis;
    }

    /**
     * Returns whether this node would be as fast as {@code other} with {@code growthFactor} times its load. The gap to
     * {@link #isMuchSlowerThan} keeps a shard from moving back and forth.
     */
    boolean keepsUpWith(AppendDelay other, double growthFactor) {
        double nextLoopMillis = loopMillis + (growthFactor - 1) * Math.max(0, loopMillis - IDLE_LOOP_MILLIS);
        return hasShortQueue()
                && serviceMillis <= 1.1 * other.serviceMillis + 1
                && nextLoopMillis <= 1.05 * other.loopMillis + 0.2;
    }

    /** Returns whether the delay is far from {@linkplain #isNoticeable noticeable}. */
    boolean isNegligible() {
        return 3 * getTotalMillis() < NOTICEABLE_MILLIS;
    }

    private boolean hasShortQueue() {
        return queueMillis < BACKLOG_QUEUE_MILLIS / 2;
    }
}
