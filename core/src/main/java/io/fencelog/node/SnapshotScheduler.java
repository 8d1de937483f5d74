package io.fencelog.node;

import io.fencelog.protocol.Setting;
import io.fencelog.replica.Replica;
import java.util.Comparator;
import java.util.List;

/** Starts one snapshot at a time, at random intervals, so that neither shards nor nodes write theirs together. */
final class SnapshotScheduler {
    private static final long MAX_SPACING_MILLIS = 600;
    /** With more replicas the interval shrinks, so the log that a restart replays stays bounded per node. */
    private static final int FULL_INTERVAL_REPLICA_COUNT = 41;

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
            replicas.stream()
                    .filter(this::isDue)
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

    private boolean isDue(Replica replica) {
        if (replica.getHaltReason() != null) {
            return false;
        }
        long intervalBytes = node.getMetadata().getSetting(Setting.SNAPSHOT_INTERVAL_BYTES)
                * FULL_INTERVAL_REPLICA_COUNT
                / Math.max(FULL_INTERVAL_REPLICA_COUNT, node.replicas.getAll().size());
        return replica.getSnapshots().isDue(intervalBytes);
    }
}
