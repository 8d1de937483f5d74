package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.ChunkRequest.FetchHistory;
import io.fencelog.protocol.ChunkRequest.FetchSnapshot;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.Setting;
import io.fencelog.replica.core.ReplicaMetrics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Node 5 returns behind the leader's log cache, while writes continue. */
class CatchUpScenarioTest extends Scenario {
    /** The entries of this many payments exceed twice the log cache, which is the most that a pin keeps. */
    private static final int OVERFLOW_PAYMENT_COUNT = 300;

    /** These exceed the log cache, but not what a pin keeps. */
    private static final int PINNED_PAYMENT_COUNT = 80;

    @Test
    void completedHistorySurvivesAPowerLossIfTheGapEndsWithEntriesWithoutRecords() {
        crashNodes(List.of(5));
        commitPayments(5);
        for (int epoch = 0; epoch < 1000; epoch++) {
            callWithRetries(new Command.GrantEpoch("client", epoch, "nonce-" + epoch), SHARD);
        }
        startNodes(List.of(5));
        simulation.waitUntil(
                "history-complete",
                () -> getCount(ReplicaMetrics.Event.SNAPSHOTS_INSTALLED) > 0
                        && getReplica(5).isHistoryComplete());
        events.runFor(50);
        crashNodes(List.of(5));
        startNodes(List.of(5));

        assertThat(getReplica(5).isHistoryComplete()).isTrue();
    }

    @Test
    void leaderWithAHungDiskStepsDownIfItsMajorityNeedsEvictedEntries() {
        startCluster(Profile.createFixed(1).withNodes(3, 3));
        ActiveFault partition = network.partitionNodes(List.of(3));
        commitPayments(OVERFLOW_PAYMENT_COUNT);
        ActiveFault heldSnapshot =
                network.dropPackets(packet -> ChunkMessages.isReply(packet.message(), FetchSnapshot.class)
                        && ChunkMessages.getSnapshotPosition(packet.message()) > 0);
        partition.heal();
        commitPayments(OVERFLOW_PAYMENT_COUNT);

        heldSnapshot.heal();
        simulation.waitUntil("snapshot-installed", () -> getCount(ReplicaMetrics.Event.SNAPSHOTS_INSTALLED) > 0);
        simulation.waitUntil(
                "evicted-entries-arrive",
                () -> getLog(3).getLastIndex() > getLog(3).getBaseIndex());
        assertThat(getLog(3).getLastIndex()).isLessThan(getLog(1).getBaseIndex());
        ActiveFault hang = cluster.getNode(1).getProcess().hangDisk();

        simulation.checkWritesResume();
        assertThat(getReplica(1).isLeading()).isFalse();
        hang.heal();
    }

    @Test
    void leaderWithAHungDiskStepsDownIfItsMajorityNeedsASnapshot() {
        ActiveFault partition = network.partitionNodes(List.of(5));
        commitPayments(300);
        crashNodes(List.of(4));
        ActiveFault hang = cluster.getNode(1).getProcess().hangDisk();
        sendAppend(1, 1);
        partition.heal();

        simulation.checkWritesResume();
        assertThat(getReplica(1).isLeading()).isFalse();
        hang.heal();
    }

    @Test
    void oneSnapshotSufficesAlthoughTheLogCacheOverflowsDuringItsTransfer() {
        overflowCacheDuringTransfer().heal();

        awaitCatchUp();

        assertThat(getCount(ReplicaMetrics.Event.SNAPSHOTS_INSTALLED)).isOne();
        assertThat(getCount(ReplicaMetrics.Event.EXPIRED_PINS)).isZero();
    }

    @Test
    void evictedEntriesAreSentAgainWhenTheirFirstMessageIsLost() {
        ActiveFault heldSnapshot = overflowCacheDuringTransfer();
        long baseIndex = getLog(1).getBaseIndex();
        Map<Long, Integer> sendCountsByIndex =
                new HashMap<>(Map.of(baseIndex - 150, 0, baseIndex - 80, 0, baseIndex, 0));
        network.dropPackets(packet -> packet.receiverId() == 5
                && packet.message() instanceof RaftMessage.AppendEntries append
                && append.shard() == SHARD
                && append.entries().stream()
                        .filter(entry -> sendCountsByIndex.containsKey(entry.index()))
                        .map(entry -> sendCountsByIndex.merge(entry.index(), 1, Integer::sum))
                        .toList()
                        .contains(1));
        heldSnapshot.heal();

        simulation.waitUntil("evicted-entries-arrive", () -> getLog(5).getLastIndex() >= baseIndex);

        assertThat(sendCountsByIndex.values()).allMatch(sendCount -> sendCount >= 2);
        awaitCatchUp();
        assertThat(getCount(ReplicaMetrics.Event.SNAPSHOTS_INSTALLED)).isOne();
    }

    @Test
    void pinKeepsEntriesInMemoryThatAreCompactedDuringTheTransfer() {
        ActiveFault heldSnapshot = holdSnapshotTransfer();
        commitPayments(PINNED_PAYMENT_COUNT);
        compactLeaderLog();
        heldSnapshot.heal();

        awaitCatchUp();

        assertThat(getCount(ReplicaMetrics.Event.SNAPSHOTS_INSTALLED)).isOne();
    }

    @Test
    void secondSnapshotReplacesEntriesThatWereEvictedAndCompacted() {
        ActiveFault heldSnapshot = overflowCacheDuringTransfer();
        compactLeaderLog();
        heldSnapshot.heal();

        awaitCatchUp();

        assertThat(getCount(ReplicaMetrics.Event.SNAPSHOTS_INSTALLED)).isEqualTo(2);
    }

    @Test
    void historyArrivesInSeveralChunksPerRoundTripAndSurvivesTheLossOfOne() {
        crashNodes(List.of(5));
        commitPayments(OVERFLOW_PAYMENT_COUNT);
        AtomicInteger fetchCount = new AtomicInteger();
        AtomicInteger chunkCount = new AtomicInteger();
        network.dropPackets(packet -> {
            if (ChunkMessages.isFetch(packet.message(), FetchHistory.class)) {
                fetchCount.incrementAndGet();
            }
            return ChunkMessages.isReply(packet.message(), FetchHistory.class) && chunkCount.incrementAndGet() == 12;
        });
        startNodes(List.of(5));

        awaitCatchUp();

        assertThat(chunkCount).hasValueGreaterThan(4 * fetchCount.get());
    }

    @Test
    void snapshotArrivesInSeveralChunksPerFetch() {
        ActiveFault partition = network.partitionNodes(List.of(5));
        for (int client = 0; client < OVERFLOW_PAYMENT_COUNT; client++) {
            callWithRetries(new Command.GrantEpoch("c".repeat(50) + client, 0, "nonce"), SHARD);
        }
        AtomicInteger fetchCount = new AtomicInteger();
        AtomicInteger chunkCount = new AtomicInteger();
        network.observePackets((packet, delivery) -> {
            fetchCount.addAndGet(ChunkMessages.isFetch(packet.message(), FetchSnapshot.class) ? 1 : 0);
            chunkCount.addAndGet(ChunkMessages.isReply(packet.message(), FetchSnapshot.class) ? 1 : 0);
        });
        partition.heal();

        simulation.waitUntil("snapshot-installed", () -> getCount(ReplicaMetrics.Event.SNAPSHOTS_INSTALLED) > 0);

        assertThat(chunkCount).hasValueGreaterThan(4 * fetchCount.get());
    }

    @Test
    void snapshotOfAFollowerThatAMajorityNeedsIsNotPaced() {
        simulation.operator.setSetting(Setting.CATCH_UP_BYTES_PER_SECOND, 1024);
        ActiveFault partition = network.partitionNodes(List.of(5));
        for (int client = 0; client < OVERFLOW_PAYMENT_COUNT; client++) {
            callWithRetries(new Command.GrantEpoch("c".repeat(50) + client, 0, "nonce"), SHARD);
        }
        partition.heal();
        events.runFor(500);
        assertThat(getCount(ReplicaMetrics.Event.SNAPSHOTS_INSTALLED)).isZero();

        crashNodes(List.of(3, 4));

        simulation.checkWritesResume();
        simulation.operator.setSetting(Setting.CATCH_UP_BYTES_PER_SECOND, 1 << 20);
    }

    /** Restarts node 5 behind the log cache, and holds back its snapshot after the first chunk. */
    private ActiveFault holdSnapshotTransfer() {
        crashNodes(List.of(5));
        commitPayments(OVERFLOW_PAYMENT_COUNT);
        // The entries after an older snapshot would use up a part of what its pin keeps.
        getReplica(1).saveSnapshot();
        events.runFor(100);
        AtomicInteger droppedCount = new AtomicInteger();
        ActiveFault heldSnapshot = network.dropPackets(packet ->
                ChunkMessages.getSnapshotPosition(packet.message()) > 0 && droppedCount.incrementAndGet() > 0);
        startNodes(List.of(5));
        simulation.waitUntil("transfer-started", () -> droppedCount.get() > 0);
        return heldSnapshot;
    }

    private ActiveFault overflowCacheDuringTransfer() {
        ActiveFault heldSnapshot = holdSnapshotTransfer();
        long startIndex = getLog(1).getLastIndex();
        commitPayments(OVERFLOW_PAYMENT_COUNT);
        assertThat(getLog(1).getBaseIndex()).isGreaterThan(startIndex);
        return heldSnapshot;
    }

    private void compactLeaderLog() {
        getReplica(1).saveSnapshot();
        trimBefore(getEndOffset());
        events.runFor(100);
    }

    private void awaitCatchUp() {
        simulation.pollUntil("node-5-caught-up", () -> {
            commitPayments(1);
            return cluster.isCaughtUp(cluster.getNode(5));
        });
    }
}
