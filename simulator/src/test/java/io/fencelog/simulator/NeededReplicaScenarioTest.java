package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.CatchUpMessage;
import io.fencelog.protocol.ChunkRequest;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Setting;
import io.fencelog.protocol.TrafficClass;
import io.fencelog.replica.core.ReplicaMetrics;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Node 5 returns with a short backlog, and nothing commits until it has stored that. */
class NeededReplicaScenarioTest extends Scenario {
    @Test
    void repeatedFetchesOnASlowConnectionSendEachChunkOnce() {
        createBacklog();
        crashNodes(List.of(1, 4));
        network.delayPackets(packet -> packet.message() instanceof RaftMessage.LogChunk ? 350 : 0);
        List<Long> previousIndexes = new ArrayList<>();
        network.observePackets((packet, delivery) -> {
            if (packet.message() instanceof RaftMessage.LogChunk chunk && hasEntries(chunk)) {
                previousIndexes.add(chunk.previousIndex());
            }
        });

        startAndAwaitRecovery();

        assertThat(previousIndexes).hasSizeGreaterThan(1).doesNotHaveDuplicates();
    }

    @Test
    void lostChunkIsFetchedAgainFromTheSameDonor() {
        createBacklog();
        crashNodes(List.of(1, 4));
        List<Integer> donorIds = new ArrayList<>();
        network.dropPackets(packet -> packet.message() instanceof RaftMessage.LogChunk chunk
                && hasEntries(chunk)
                && donorIds.add(packet.senderId())
                && donorIds.size() == 1);

        startAndAwaitRecovery();

        assertThat(donorIds).hasSizeGreaterThan(1).containsOnly(donorIds.get(0));
    }

    @Test
    void recoveryCopiesEvictedEntriesInsteadOfALargerSnapshot() {
        enlargeSnapshot();
        createBacklog();
        restartFromSnapshots(List.of(1, 2, 3, 4));
        crashNodes(List.of(1, 4));

        startAndAwaitRecovery();

        simulation.checkWritesResume();
        assertThat(getCount(ReplicaMetrics.Event.SNAPSHOTS_INSTALLED)).isZero();
    }

    /** The restarted peers hold only the entries after their snapshots in memory. */
    @Test
    void restartedLeaderSendsStoredEntriesInsteadOfALargerSnapshot() {
        enlargeSnapshot();
        createBacklog();
        restartFromSnapshots(List.of(1, 2, 3, 4));

        startAndAwaitRecovery();

        assertThat(getCount(ReplicaMetrics.Event.SNAPSHOTS_INSTALLED)).isZero();
        assertThat(getReplica(5).isHistoryComplete()).isTrue();
    }

    @Test
    void leaderSkipsAStaleTailOfEvictedIndexesInOneProbe() {
        enlargeSnapshot();
        ActiveFault partition = network.partitionNodes(List.of(1));
        long sharedIndex = getLog(1).getLastIndex();
        for (int sequence = 1; sequence <= 8; sequence++) {
            CompletableFuture<Reply> unused = sendAppend(1, sequence);
            events.runFor(10);
        }
        assertThat(getLog(1).getLastIndex()).isGreaterThan(sharedIndex + 2);
        crashNodes(List.of(1));
        partition.heal();
        commitPayments(10);
        restartFromSnapshots(List.of(2, 3, 4, 5));
        Set<Long> rejectedIndexes = new TreeSet<>();
        network.observePackets((packet, delivery) -> {
            if (packet.message() instanceof RaftMessage.AppendReply reply
                    && packet.senderId() == 1
                    && reply.shard() == SHARD
                    && !reply.accepted()) {
                rejectedIndexes.add(reply.index());
            }
        });

        startNodes(List.of(1));
        simulation.waitUntil(
                "node-1-loads", () -> cluster.getNode(1).findReplica(SHARD).isPresent());
        simulation.waitUntil("node-1-recovers", () -> !getReplica(1).isRecovering());

        assertThat(rejectedIndexes).hasSize(1);
        assertThat(getCount(ReplicaMetrics.Event.SNAPSHOTS_INSTALLED)).isZero();
    }

    @Test
    void backlogThatExceedsTheSnapshotIsNotCopied() {
        crashNodes(List.of(5));
        commitPayments(300);
        evictLogs(List.of(1, 2, 3, 4));
        crashNodes(List.of(1, 4));

        startAndAwaitRecovery();

        assertThat(getCount(ReplicaMetrics.Event.SNAPSHOTS_INSTALLED)).isEqualTo(1);
    }

    /** Node 5 can evict only the entries that it has applied. */
    @Test
    void recoveryAppliesTheStoredEntriesOfDonorsWithoutSpaceForASnapshot() {
        simulation.operator.setSetting(Setting.SNAPSHOT_INTERVAL_BYTES, 1 << 30);
        crashNodes(List.of(5));
        commitPayments(300);
        events.runFor(200);
        crashNodes(List.of(1, 4));
        List<ActiveFault> fullDisks = evictLogsWithoutSpace(List.of(2, 3));
        long storedIndex = Math.min(getLog(2).getBaseIndex(), getLog(3).getBaseIndex());

        startAndAwaitRecovery();

        assertThat(getLog(5).getCommitIndex()).isGreaterThanOrEqualTo(storedIndex);
        assertThat(getCount(ReplicaMetrics.Event.SNAPSHOTS_INSTALLED)).isZero();
        fullDisks.forEach(ActiveFault::heal);
    }

    @Test
    void leaderWithoutSpaceForASnapshotSendsItsStoredEntries() {
        simulation.operator.setSetting(Setting.SNAPSHOT_INTERVAL_BYTES, 1 << 30);
        ActiveFault partition = network.partitionNodes(List.of(5));
        commitPayments(300);
        events.runFor(200);
        List<ActiveFault> fullDisks = evictLogsWithoutSpace(List.of(1, 2, 3, 4));
        long storedIndex = getLog(1).getBaseIndex();

        partition.heal();

        simulation.waitUntil("node-5-catches-up", () -> getReplica(5).getAppliedIndex() >= storedIndex);
        assertThat(getCount(ReplicaMetrics.Event.SNAPSHOTS_INSTALLED)).isZero();
        fullDisks.forEach(ActiveFault::heal);
    }

    @Test
    void recoveryLeavesADonorThatSendsNoSnapshot() {
        createBacklogBeyondSnapshot();
        List<Integer> donorIds = new ArrayList<>();
        network.dropPackets(packet -> packet.message() instanceof CatchUpMessage.ChunkReply reply
                && reply.shard() == SHARD
                && donorIds.add(packet.senderId())
                && packet.senderId() == donorIds.get(0));

        startNodes(List.of(5));
        events.runFor(8000);

        assertThat(getReplica(5).isRecovering()).isFalse();
    }

    @Test
    void recoveryFetchesASnapshotWithoutTheBulkConnection() {
        createBacklogBeyondSnapshot();
        network.dropPackets(packet -> packet.trafficClass() == TrafficClass.BULK);

        startAndAwaitRecovery();
    }

    @Test
    void neededFollowerFetchesASnapshotWithoutTheBulkConnection() {
        ActiveFault partition = network.partitionNodes(List.of(5));
        commitPayments(300);
        evictLogs(List.of(1, 2, 3, 4));
        crashNodes(List.of(3, 4));
        network.dropPackets(packet -> packet.trafficClass() == TrafficClass.BULK);

        partition.heal();

        commitPayments(1);
    }

    @Test
    void followerLeavesADonorThatFailsDuringTheComparisonOfResults() {
        commitPayments(5);
        ActiveFault partition = network.partitionNodes(List.of(5));
        commitPayments(300);
        evictLogs(List.of(1, 2, 3, 4));
        List<Packet> fetches = new ArrayList<>();
        network.dropPackets(packet -> packet.receiverId() == 1
                && ChunkMessages.isFetch(packet.message(), ChunkRequest.FetchResults.class)
                && fetches.add(packet));
        partition.heal();
        simulation.waitUntil("comparison-starts", () -> !fetches.isEmpty());

        crashNodes(List.of(1, 4));
        long crashMillis = events.getNowMillis();
        commitPayments(1);

        assertThat(events.getNowMillis() - crashMillis).isLessThan(1500);
    }

    private void createBacklogBeyondSnapshot() {
        crashNodes(List.of(5));
        commitPayments(300);
        evictLogs(List.of(1, 2, 3, 4));
        crashNodes(List.of(1, 4));
    }

    private static boolean hasEntries(RaftMessage.LogChunk chunk) {
        return chunk.shard() == SHARD && !chunk.entries().isEmpty();
    }

    private void createBacklog() {
        commitPayments(300);
        events.runFor(200);
        crashNodes(List.of(5));
        commitPayments(10);
        events.runFor(200);
    }

    private void enlargeSnapshot() {
        for (int index = 0; index < 200; index++) {
            callWithRetries(new Command.GrantEpoch("client-" + index, 0, "nonce"), SHARD);
        }
    }

    private void restartFromSnapshots(List<Integer> nodeIds) {
        evictLogs(nodeIds);
        crashNodes(nodeIds);
        startNodes(nodeIds);
        events.runFor(3000);
        assertThat(cluster.findLeader(SHARD)).isPresent();
    }

    private void evictLogs(List<Integer> nodeIds) {
        events.runFor(200);
        long appliedIndex = getReplica(2).getAppliedIndex();
        for (int nodeId : nodeIds) {
            cluster.getNode(nodeId).getProcess().submit(node -> {
                getReplica(nodeId).saveSnapshot();
                getReplica(nodeId).evictLog(getReplica(nodeId).getCachedBytes(), true);
            });
        }
        events.runFor(200);
        assertThat(getLog(2).getBaseIndex()).isGreaterThanOrEqualTo(appliedIndex);
    }

    private List<ActiveFault> evictLogsWithoutSpace(List<Integer> nodeIds) {
        List<ActiveFault> fullDisks = new ArrayList<>();
        for (int nodeId : nodeIds) {
            fullDisks.add(cluster.getNode(nodeId).disk.limitFreeBytes(0));
            cluster.getNode(nodeId)
                    .getProcess()
                    .submit(node ->
                            getReplica(nodeId).evictLog(getReplica(nodeId).getCachedBytes(), true));
        }
        events.runFor(200);
        assertThat(nodeIds)
                .allMatch(
                        nodeId -> getReplica(nodeId).getSnapshots().getLatest().index()
                                < getLog(nodeId).getBaseIndex());
        return fullDisks;
    }

    private void startAndAwaitRecovery() {
        startNodes(List.of(5));
        simulation.waitUntil("node-5-recovers", () -> !getReplica(5).isRecovering());
    }
}
