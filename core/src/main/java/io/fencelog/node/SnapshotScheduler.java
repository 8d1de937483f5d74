package io.fencelog.node;

import io.fencelog.protocol.Setting;
import io.fencelog.replica.Replica;
import java.util.Comparator;
import java.util.List;

/** Starts one snapshot at a time, at random intervals, so that neither shards nor nodes write theirs together. */
final class SnapshotScheduler {
    private static final long MAX_SPACING_MILLIS = 600;
    // Snapshots start early while the log that a restart would replay, in all replicas, exceeds both of these limits.
    private static final int MAX_REPLAYED_INTERVALS = 4;
    private static final double MAX_REPLAYED_TO_SNAPSHOT_RATIO = 0.6;

    /** Lengthens the spacing after a large snapshot, so that snapshots take no more of the disk with fewer shards. */
    private static final long MAX_BYTES_PER_MILLI = 16 << 10;

    private final NodeState node;
    private long nextMillis;

    SnapshotScheduler(NodeState node) {
        this.node = node;
    }

    void tick() {
        if (node.getNowMillis() < nextMillis) {
            return;
        }
        nextMillis = node.getNowMillis() + node.environment.random().nextLong(MAX_SPACING_MILLIS);
        List<Replica> replicas = node.replicas.getAll();
        if (replicas.stream().noneMatch(replica -> replica.getSnapshots().isSaving())) {
            long intervalBytes = computeIntervalBytes(replicas);
            replicas.stream()
                    .filter(replica -> isDue(replica, intervalBytes))
                    .max(Comparator.comparingLong(
                            replica -> replica.getSnapshots().getBytesSinceSnapshot()))
                    .ifPresent(this::startSnapshot);
        }
    }

    private void startSnapshot(Replica replica) {
        long fileBytes = replica.getSnapshots().getLatest().fileBytes();
        nextMillis = Math.max(nextMillis, node.getNowMillis() + fileBytes / MAX_BYTES_PER_MILLI);
        replica.saveSnapshot();
    }

    private long computeIntervalBytes(List<Replica> replicas) {
        long intervalBytes = node.getMetadata().getSetting(Setting.SNAPSHOT_INTERVAL_BYTES);
        long replayedBytes = 0;
        long snapshotBytes = 0;
        for (Replica replica : replicas) {
            if (replica.getHaltReason() == null) {
                replayedBytes += replica.getSnapshots().getBytesSinceSnapshot();
                snapshotBytes += replica.getSnapshots().getLatest().fileBytes();
            }
        }
        return replayedBytes > MAX_REPLAYED_INTERVALS * intervalBytes
                        && replayedBytes > MAX_REPLAYED_TO_SNAPSHOT_RATIO * snapshotBytes
                ? 0
                : intervalBytes;
    }

    private static boolean isDue(Replica replica, long intervalBytes) {
        if (replica.getHaltReason() != null) {
            return false;
        }

        return replica.getSnapshots().isDue(intervalBytes);
    }
}
