package io.fencelog.node.balance;

import io.fencelog.protocol.LoadReport;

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

    static AppendDelay of(LoadReport report) {
        return new AppendDelay(
                report.queueWaitMicros() / 1e3, report.serviceDelayMicros() / 1e3, report.loopDelayMicros() / 1e3);
    }

    /** Returns whether the delay is long enough to look for a faster leader. */
    boolean isNoticeable() {
        return isBacklogged() || queueMillis + serviceMillis >= NOTICEABLE_MILLIS;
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
        double maxServiceMillis = isContinuing ? 1.5 * other.serviceMillis + 5 : 2 * other.serviceMillis + 10;
        return other.hasShortQueue() && serviceMillis > maxServiceMillis;
    }

    /** As {@link #isMuchSlowerThan}, for a node whose appends this one delays too, because its majority needs it. */
    boolean hasMuchSlowerLoopThan(AppendDelay other, boolean isContinuing) {
        return loopMillis > (isContinuing ? 1.5 * other.loopMillis + 1 : 2 * other.loopMillis + 2);
    }

    /** The gap to {@link #isMuchSlowerThan} keeps a shard from moving back and forth. */
    boolean keepsUpWith(AppendDelay other) {
        return hasShortQueue()
                && serviceMillis <= 1.1 * other.serviceMillis + 1
                && loopMillis <= 1.1 * other.loopMillis + 0.25;
    }

    private boolean hasShortQueue() {
        return queueMillis < BACKLOG_QUEUE_MILLIS / 2;
    }
}
