package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.Routing;
import io.fencelog.protocol.Setting;
import io.fencelog.replica.Replica;
import io.fencelog.replica.core.SnapshotSaver;
import io.fencelog.storage.DiskStorage;
import io.fencelog.storage.file.DiskMeter;
import io.fencelog.storage.file.StorageOptions;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Three of five nodes carry the national workload at a 32nd of its sizes and rates, and node 1 has a disk of limited bandwidth. The WAL,
 * the segments and the snapshots each need about 900 kB/s.
 */
class DiskBandwidthScenarioTest extends LoadScenario {
    private static final int SHARD_COUNT = 4;
    private static final int SNAPSHOT_BYTES = 1300 << 10;
    private static final StorageOptions FILES =
            new StorageOptions(1 << 20, 4 << 20, 2 << 20, 2 << 10, 8 << 10, 16 << 20, 0, 12 << 20, 1);

    /** Carries the WAL and the segments, but not all snapshots. */
    private static final int LIMITED_BYTES_PER_SECOND = 2_400_000;

    private long initialTransferCount;

    @BeforeEach
    void startLoadOnABareMajority() {
        startCluster(Profile.createForBacklogs(SHARD_COUNT)
                .withMaxUncommittedBytes(8 << 20)
                .withStorageOptions(FILES));
        simulation.operator.setSetting(Setting.SNAPSHOT_INTERVAL_BYTES, 256 << 10);
        simulation.waitUntil("setting-applied", simulation.operator::isIdle);
        simulation.operator.setSetting(Setting.LEADER_BALANCING, 1);
        crashNodes(List.of(4, 5));
        getShards().forEach(shard -> DivergentMachine.padSnapshots(getOwnReplica(shard), SNAPSHOT_BYTES));
        events.runFor(3L * simulation.context.profile().tuning().warmUpMillis());
        load = new OpenLoopLoad(simulation, Routing.LEADER, 4000);
        checker = new BacklogChecker(simulation, load);
        // That checker takes an idle processor for headroom, which the other nodes lack while they wait for node 1.
        checker.stop();
        setAllRates(50);
        events.runFor(3000);
        initialTransferCount = countTransfers();
    }

    @Test
    void snapshotsYieldToCommitsWithoutStarvingAndCatchUpAfterwards() {
        ActiveFault limit = cluster.getNode(1).disk.limitBandwidth(LIMITED_BYTES_PER_SECOND);
        events.runFor(4000);
        long indexSum = sumSnapshotIndexes();
        long snapshotBytes = getWrittenSnapshotBytes();

        assertThat(load.measureP99Millis(9000)).isLessThan(60);
        assertThat(getWrittenSnapshotBytes() - snapshotBytes).isLessThan(5 * SNAPSHOT_BYTES / 2);
        assertThat(sumSnapshotIndexes()).isGreaterThan(indexSum);
        assertThat(sumReplayedBytes()).isGreaterThan(SHARD_COUNT * SNAPSHOT_BYTES);

        limit.heal();
        events.runFor(8000);
        assertThat(sumReplayedBytes()).isLessThan(SHARD_COUNT * SNAPSHOT_BYTES);
        assertThat(countTransfers()).isEqualTo(initialTransferCount);
    }

    @Test
    void snapshotThatAPeerNeedsWaitsForNoPacedOne() {
        ActiveFault limit = cluster.getNode(1).disk.limitBandwidth(LIMITED_BYTES_PER_SECOND);
        events.runFor(4000);
        long indexSum = sumSnapshotIndexes();
        assertThat(events.runUntil(() -> sumSnapshotIndexes() > indexSum, 10_000))
                .isTrue();
        events.runFor(500);
        Replica replica = getShards()
                .mapToObj(this::getOwnReplica)
                .filter(candidate -> !candidate.getSnapshots().isSaving())
                .findFirst()
                .orElseThrow();
        SnapshotSaver snapshots = replica.getSnapshots();
        long index = replica.getAppliedIndex();
        limit.heal();

        assertThat(snapshots.prepareSnapshot(index)).isFalse();
        events.runFor(200);

        assertThat(snapshots.getLatest().index()).isGreaterThanOrEqualTo(index);
    }

    @Test
    void noLeaderMovesWhileTheDiskIsFarTooSlowOrHangsBriefly() {
        ActiveFault limit = cluster.getNode(1).disk.limitBandwidth(300_000);
        events.runFor(4000);
        assertThat(getStatus(1).diskLagMillis()).isGreaterThan(1500);
        limit.heal();
        events.runFor(6000);
        ActiveFault hang = cluster.getNode(1).getProcess().hangDisk();
        events.runFor(2000);
        hang.heal();
        events.runFor(1000);

        assertThat(load.measureP99Millis(1000)).isLessThan(60);
        assertThat(countTransfers()).isEqualTo(initialTransferCount);
    }

    private Replica getOwnReplica(int shard) {
        return cluster.getNode(1).findReplica(shard).orElseThrow();
    }

    private long getWrittenSnapshotBytes() {
        return ((DiskStorage) cluster.getNode(1).getProcess().storage)
                .getMeter()
                .getWrittenBytes(DiskMeter.Target.SNAPSHOTS);
    }

    private long sumSnapshotIndexes() {
        return getShards()
                .mapToLong(
                        shard -> getOwnReplica(shard).getSnapshots().getLatest().index())
                .sum();
    }

    private long sumReplayedBytes() {
        return getShards()
                .mapToLong(shard -> getOwnReplica(shard).getSnapshots().getBytesSinceSnapshot())
                .sum();
    }
}
