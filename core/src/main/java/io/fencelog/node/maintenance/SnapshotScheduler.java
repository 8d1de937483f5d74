package io.fencelog.node.maintenance;

import io.fencelog.node.core.LoopClock;
import io.fencelog.node.core.MetadataStore;
import io.fencelog.node.core.NodeContext;
import io.fencelog.node.core.ReplicaSet;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.Setting;
import io.fencelog.replica.Replica;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;

/** Starts snapshots at random intervals, so that neither shards nor nodes write theirs together. */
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

    // A small snapshot takes as long as its fsyncs and their loop iterations. Above the replay limit, a group shares
    // those.
    private static final int MAX_GROUP_SIZE = 32;
    private static final long MAX_GROUP_BYTES = 6 << 20;

    /** The first commits after a start need the processors more. The node's clock runs slow while they are scarce. */
    private static final long INITIAL_DELAY_MILLIS = 1000;

    private final MetadataStore metadataStore;
    private final ReplicaSet replicas;
    private final LoopClock clock;
    private final RandomGenerator random;
    private final int loaderThreadCount;
    private double limitShare;
    private long nextMillis = INITIAL_DELAY_MILLIS;

    /** The latest attempts, if they began above the replay limit. Once they have succeeded, the next ones need no spacing. */
    private final List<Attempt> overdueAttempts = new ArrayList<>();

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
        boolean hasOverdueSuccess =
                !overdueAttempts.isEmpty() && overdueAttempts.stream().allMatch(Attempt::hasSucceeded);
        List<Replica> allReplicas = replicas.getAll();
        if ((clock.getNowMillis() < nextMillis && !hasOverdueSuccess)
                || allReplicas.stream()
                        .anyMatch(replica -> replica.getSnapshots().isSaving())) {
            return;
        }
        limitShare = computeLimitShare(
                loaderThreadCount,
                allReplicas.stream().mapToLong(SnapshotScheduler::getFileBytes).sum());
        nextMillis = clock.getNowMillis() + random.nextLong((long) (limitShare * MAX_SPACING_MILLIS));
        overdueAttempts.clear();
        long intervalBytes = metadataStore.getMetadata().getSetting(Setting.SNAPSHOT_INTERVAL_BYTES);
        long excessBytes = computeExcessBytes(allReplicas, intervalBytes);
        List<Replica> dueReplicas = allReplicas.stream()
                .filter(replica -> isDue(replica, excessBytes > 0 ? 0 : intervalBytes))
                .sorted(Comparator.comparingLong(
                        replica -> -replica.getSnapshots().getBytesSinceSnapshot()))
                .limit(MAX_GROUP_SIZE)
                .toList();
        startGroup(dueReplicas, excessBytes);
    }

    /** Starts the first snapshot, and further small ones until they cover {@code excessBytes} of log. */
    private void startGroup(List<Replica> dueReplicas, long excessBytes) {
        long coveredBytes = 0;
        long groupBytes = 0;
        for (int index = 0; index < dueReplicas.size(); index++) {
            Replica replica = dueReplicas.get(index);
            if (index > 0 && (coveredBytes >= excessBytes || groupBytes + getFileBytes(replica) > MAX_GROUP_BYTES)) {
                break;
            }
            coveredBytes += replica.getSnapshots().getBytesSinceSnapshot();
            // Until a replica has a snapshot, only its log indicates the size.
            groupBytes += replica.getSnapshots().getLatest().index() == 0
                    ? replica.getSnapshots().getBytesSinceSnapshot()
                    : getFileBytes(replica);
            if (excessBytes > 0) {
                overdueAttempts.add(
                        new Attempt(replica, replica.getSnapshots().getLatest().index()));
            }
            replica.saveSnapshot(/* isUrgent= */ false);
        }
        nextMillis = Math.max(nextMillis, clock.getNowMillis() + groupBytes / MAX_BYTES_PER_MILLI);
    }

    /** Returns by how much the log that a restart would replay exceeds its limit. */
    private long computeExcessBytes(List<Replica> allReplicas, long intervalBytes) {
        long replayedBytes = 0;
        long snapshotBytes = 0;
        for (Replica replica : allReplicas) {
            // A log without a leader does not grow, and an early snapshot would delay its election.
            if (replica.getHaltReason() == null && replica.getLeaderId() != NodeInfo.NO_NODE) {
                replayedBytes += replica.getSnapshots().getBytesSinceSnapshot();
                snapshotBytes += getFileBytes(replica);
            }
        }
        return replayedBytes - computeMaxReplayedBytes(intervalBytes, snapshotBytes, limitShare);
    }

    private static long getFileBytes(Replica replica) {
        return replica.getSnapshots().getLatest().fileBytes();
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
