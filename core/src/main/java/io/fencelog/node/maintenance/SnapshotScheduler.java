package io.fencelog.node.maintenance;

import io.fencelog.node.core.LoopClock;
import io.fencelog.node.core.MetadataStore;
import io.fencelog.node.core.NodeContext;
import io.fencelog.node.core.ReplicaSet;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.Setting;
import io.fencelog.replica.Replica;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Starts one snapshot at a time, at random intervals, so that neither shards nor nodes write theirs together. */
public final class SnapshotScheduler {
    private static final long MAX_SPACING_MILLIS = 600;
    // Snapshots start early while the log that a restart would replay, in all replicas, exceeds both of these limits.
    private static final int MAX_REPLAYED_INTERVALS = 4;
    private static final double MAX_REPLAYED_TO_SNAPSHOT_RATIO = 0.6;

    /** A node with fewer loader threads replays more slowly, so these limits and the spacing shrink in proportion. */
    private static final int FULL_LIMIT_THREAD_COUNT = 6;

    /** The limits grow back between this size of a node's snapshots and twice as much, where writing them costs most. */
    private static final double LARGE_SNAPSHOT_BYTES = 128 << 20;

    /** Lengthens the spacing after a large snapshot, so that snapshots take no more of the disk with fewer shards. */
    private static final long MAX_BYTES_PER_MILLI = 16 << 10;

    private final MetadataStore metadataStore;
    private final ReplicaSet replicas;
    private final LoopClock clock;
    private final RandomGenerator random;
    private final int loaderThreadCount;
    private double limitShare;
    private long nextMillis;

    /** The latest attempt, if it began above the replay limit. Once it has succeeded, the next one needs no spacing. */
    private @Nullable Attempt overdueAttempt;

    /** With many replicas, one search selects several for the overdue attempts that follow. */
    private final Queue<Replica> nextReplicas = new ArrayDeque<>();

    private record Attempt(Replica replica, long previousIndex) {
        boolean hasSucceeded() {
            return replica.getSnapshots().getLatest().index() > previousIndex;
        }
    }

    public SnapshotScheduler(NodeContext context, int loaderThreadCount) {
        metadataStore = context.metadataStore();
        replicas = context.replicas();
        clock = context.clock();
        random = context.random();
        this.loaderThreadCount = loaderThreadCount;
    }

    public void tick() {
        boolean hasOverdueSuccess = overdueAttempt != null && overdueAttempt.hasSucceeded();
        if (hasOverdueSuccess && !nextReplicas.isEmpty()) {
            Replica replica = nextReplicas.remove();
            if (replicas.find(replica.getShard()) == replica
                    && isDue(replica, 0)
                    && !replica.getSnapshots().isSaving()) {
                startSnapshot(replica, true);
            }
            return;
        }
        if (clock.getNowMillis() < nextMillis && !hasOverdueSuccess) {
            return;
        }
        List<Replica> allReplicas = replicas.getAll();
        if (allReplicas.stream().noneMatch(replica -> replica.getSnapshots().isSaving())) {
            limitShare = computeLimitShare(
                    loaderThreadCount,
                    allReplicas.stream()
                            .mapToLong(replica ->
                                    replica.getSnapshots().getLatest().fileBytes())
                            .sum());
            nextMillis = clock.getNowMillis() + random.nextLong((long) (limitShare * MAX_SPACING_MILLIS));
            overdueAttempt = null;
            long intervalBytes = computeIntervalBytes(allReplicas);
            nextReplicas.clear();
            allReplicas.stream()
                    .filter(replica -> isDue(replica, intervalBytes))
                    .sorted(Comparator.comparingLong(
                            replica -> -replica.getSnapshots().getBytesSinceSnapshot()))
                    .limit((long) replicas.getSweepFactor() * replicas.getSweepFactor())
                    .forEach(nextReplicas::add);
            if (!nextReplicas.isEmpty()) {
                startSnapshot(nextReplicas.remove(), intervalBytes == 0);
            }
        }
    }

    private void startSnapshot(Replica replica, boolean isOverdue) {
        if (isOverdue) {
            overdueAttempt =
                    new Attempt(replica, replica.getSnapshots().getLatest().index());
        }
        long fileBytes = replica.getSnapshots().getLatest().fileBytes();
        nextMillis = Math.max(nextMillis, clock.getNowMillis() + fileBytes / MAX_BYTES_PER_MILLI);
        replica.saveSnapshot(/* isUrgent= */ false);
    }

    private long computeIntervalBytes(List<Replica> allReplicas) {
        long intervalBytes = metadataStore.getMetadata().getSetting(Setting.SNAPSHOT_INTERVAL_BYTES);
        long replayedBytes = 0;
        long snapshotBytes = 0;
        for (Replica replica : allReplicas) {
            // A log without a leader does not grow, and an early snapshot would delay its election.
            if (replica.getHaltReason() == null && replica.getLeaderId() != NodeInfo.NO_NODE) {
                replayedBytes += replica.getSnapshots().getBytesSinceSnapshot();
                snapshotBytes += replica.getSnapshots().getLatest().fileBytes();
            }
        }
        return replayedBytes > computeMaxReplayedBytes(intervalBytes, snapshotBytes, limitShare) ? 0 : intervalBytes;
    }

    static double computeLimitShare(int loaderThreadCount, long snapshotBytes) {
        return Math.min(
                1,
                Math.max(
                        (double) loaderThreadCount / FULL_LIMIT_THREAD_COUNT,
                        snapshotBytes / LARGE_SNAPSHOT_BYTES - 1));
    }

    static long computeMaxReplayedBytes(long intervalBytes, long snapshotBytes, double limitShare) {
        double fullLimitBytes = Math.max(
                (double) MAX_REPLAYED_INTERVALS * intervalBytes, MAX_REPLAYED_TO_SNAPSHOT_RATIO * snapshotBytes);
        return (long) (fullLimitBytes * limitShare);
    }

    private boolean isDue(Replica replica, long intervalBytes) {
        if (replica.getHaltReason() != null) {
            return false;
        }

        return replica.getSnapshots().isDue(intervalBytes, limitShare);
    }
}
