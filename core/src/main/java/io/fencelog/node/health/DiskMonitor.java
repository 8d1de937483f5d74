package io.fencelog.node.health;

import io.fencelog.replica.core.Tuning;
import io.fencelog.storage.Storage;
import org.jspecify.annotations.Nullable;

/** Decides whether this node's disk is too slow for a leader. */
final class DiskMonitor {
    /** A transfer stops its shard for about five round trips, and the return for as long again. A shorter lag costs less. */
    private static final int TOLERATED_ROUND_TRIPS = 10;

    private final Storage storage;
    private final Tuning tuning;
    private long durableWriteId;
    private long progressMillis;
    private long lagStartMillis;
    private long backlogStartMillis;

    DiskMonitor(Storage storage, Tuning tuning) {
        this.storage = storage;
        this.tuning = tuning;
    }

    /** Returns how the disk is slow, or null. Called at each tick, with the loop's clock and the round trip to a majority. */
    @Nullable
    String findProblem(long nowMillis, double roundTripMillis) {
        if (storage.getLagMillis() == 0 || storage.getDurableWriteId() != durableWriteId) {
            durableWriteId = storage.getDurableWriteId();
            progressMillis = nowMillis;
        }
        // The storage's lag includes pauses of this process, which the loop's clock leaves out.
        lagStartMillis = Math.max(lagStartMillis, nowMillis - storage.getLagMillis());
        // A burst causes a brief backlog on every replica, and each transfer restarts the catch-up of lagging ones.
        if (storage.getBacklogBytes() <= tuning.getSlowDiskBacklogBytes()) {
            backlogStartMillis = nowMillis;
        }
        double maxLagMillis = Math.min(
                tuning.quorumTimeoutMillis(), tuning.failureTimeoutMillis() + TOLERATED_ROUND_TRIPS * roundTripMillis);
        // Under overload every replica lags, and a transfer would only interrupt the shard. So progress suffices.
        boolean isStalled = storage.getBacklogBytes() > tuning.getBusyBacklogBytes()
                ? nowMillis - progressMillis > tuning.quorumTimeoutMillis()
                : nowMillis - lagStartMillis > maxLagMillis;
        if (isStalled) {
            return "the disk is stalled or slow";
        }
        // A disk can keep up with the WAL but not with segments. Its leaders move before their appends wait for it.
        return nowMillis - backlogStartMillis > tuning.failureTimeoutMillis()
                ? "the disk is too slow for the write rate"
                : null;
    }
}
