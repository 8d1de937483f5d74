package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.RequestId;
import io.fencelog.ledger.LedgerOperation;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.SessionId;
import io.fencelog.replica.Replica;
import io.fencelog.simulator.ForkedHistory.Outage;
import io.fencelog.simulator.ForkedHistory.Plan;
import io.fencelog.storage.NodeValue;
import io.fencelog.storage.Storage;
import io.fencelog.storage.file.StorageOptions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Two histories use one term. The holders of the first return with acknowledged records after their commit index, which
 * the second history replaces.
 */
class ForkedTailScenarioTest {
    private static final List<Integer> HOLDER_IDS = List.of(1, 2);

    private Simulation simulation;
    private SimulatedCluster cluster;
    private EventQueue events;
    private ForkedHistory fork;
    private SimulatedNode holder;

    /** Where the returning holder gets the second history. */
    enum Source {
        LEADER_MEMORY(true, false, false),
        DONOR_MEMORY(false, false, false),
        LEADER_AFTER_EVICTION(true, true, false),
        DONOR_AFTER_EVICTION(false, true, false),
        /** The peers have loaded their snapshots, which lack the checksum of the last entry. */
        LEADER_AFTER_RESTART(true, true, true),
        DONOR_AFTER_RESTART(false, true, true);

        final boolean hasLeader;
        final boolean isEvicted;
        final boolean isRestarted;

        Source(boolean hasLeader, boolean isEvicted, boolean isRestarted) {
            this.hasLeader = hasLeader;
            this.isEvicted = isEvicted;
            this.isRestarted = isRestarted;
        }
    }

    @BeforeEach
    void startDefaultCluster() {
        startCluster(Release.CURRENT);
    }

    private void startCluster(Release release) {
        simulation = new Simulation(
                Profile.createFixed(1).withStorageOptions(StorageOptions.forHeap(0)), new SplittableRandom(1), release);
        cluster = simulation.cluster;
        events = simulation.context.events();
        fork = new ForkedHistory(simulation);
        holder = cluster.getNode(1);
    }

    /** A snapshot of format 3 names no leaders, so only a digest shows the fork. */
    @Test
    void tailOfTheReusedTermIsComparedByDigestInFormat3() {
        startCluster(Release.FORMAT_3);
        tailThatBeginsWithTheReusedTermIsSaved(Source.LEADER_AFTER_RESTART, 9, 300);
    }

    @ParameterizedTest
    @MethodSource("listSourcesAndRecordCounts")
    void tailThatBeginsWithTheReusedTermIsSaved(Source source, int firstCount, int secondCount) {
        List<RequestId> lostIds = forkWithoutCommitMarks(secondCount, () -> {
            fork.restartNodes(List.of(1, 2, 3), 1);
            return fork.commitRecords("first", firstCount);
        });

        restartHolders(source);

        checkSavedExactly(lostIds);
    }

    /** Peers that have evicted 2 records send them from storage, and send a snapshot in place of 300. */
    static Stream<Arguments> listSourcesAndRecordCounts() {
        return Arrays.stream(Source.values())
                .flatMap(source -> Stream.of(
                        Arguments.of(source, 1, 2),
                        Arguments.of(source, 9, 2),
                        Arguments.of(source, 9, source.isEvicted ? 300 : 20)));
    }

    /** The first conflict is between different terms, and the two runs of the reused term share no index. */
    @ParameterizedTest
    @CsvSource({
        "LEADER_MEMORY,         0",
        "DONOR_MEMORY,          0",
        "LEADER_AFTER_EVICTION, 0",
        "DONOR_AFTER_EVICTION,  0",
        "LEADER_AFTER_RESTART,  0",
        "DONOR_AFTER_RESTART,   0",
        "LEADER_AFTER_RESTART,  300",
        "DONOR_AFTER_RESTART,   300"
    })
    void tailThatEndsWithTheReusedTermIsSaved(Source source, int laterCount) {
        List<RequestId> lostIds = forkWithoutCommitMarks(2, () -> {
            List<RequestId> ids = new ArrayList<>(fork.commitRecords("earlier-term", 9));
            fork.restartNodes(List.of(1, 2, 3), 1);
            ids.addAll(fork.commitRecords("reused-term", 1));
            return ids;
        });
        // A later term puts the second history ahead of the longer first one.
        fork.restartNodes(List.of(3, 4, 5), 1);
        // Peers send a snapshot in place of 300 evicted records.
        fork.commitRecords("later-term", laterCount);

        restartHolders(source);

        checkSavedExactly(lostIds);
    }

    /** Only the snapshot's table of terms can show the fork. */
    @ParameterizedTest
    @CsvSource({"true, false", "false, true"})
    void reusedTermIsDetectedWithoutDigests(boolean isTrimmed, boolean isHolderUntrusted) {
        List<RequestId> lostIds = forkWithoutCommitMarks(300, () -> {
            fork.restartNodes(List.of(1, 2, 3), 1);
            return fork.commitRecords("first", 9);
        });
        if (isHolderUntrusted) {
            holder.replaceDirectory(holder.disk.getFiles().copy(false));
        }
        if (isTrimmed) {
            fork.restartNodes(List.of(3, 4, 5), 1);
            fork.sendCall(
                    new Command.SetCheckpoint(LedgerOperation.Credit.RELAY_CONSUMER, Command.SetCheckpoint.DELETE));
            fork.sendCall(new Command.Trim(303));
            cluster.getNodes().subList(2, 5).forEach(peer -> getReplica(peer).saveSnapshot());
            events.runFor(10_000);
        }

        restartHolders(Source.LEADER_AFTER_RESTART);

        assertThat(ForkedHistory.reportsLoss(holder)).isTrue();
        assertThat(ForkedHistory.readLostIds(holder)).containsAll(lostIds);
    }

    /** No holder crashes. The leader is the node that is rolled back, and its last commit notice is lost. */
    @Test
    void tailAfterACommittedConflictIsSaved() {
        List<ActiveFault> partitions = new ArrayList<>();
        List<RequestId> lostIds = fork.injectFaults(
                new Plan(List.of(2, 3, 1, 4, 5), Outage.PARTITION, List.of(0, 0), List.of(0, 2), false, false), () -> {
                    assertThat(cluster.findLeader(0)).contains(cluster.getNode(1));
                    List<RequestId> ids = new ArrayList<>(fork.commitRecords("first", 2));
                    // Node 2 must not learn that the last record has committed.
                    partitions.add(cluster.network.dropPackets(
                            packet -> packet.message() instanceof RaftMessage.ResultQuery && packet.receiverId() == 2));
                    Replica leader = getReplica(cluster.getNode(1));
                    long endOffset = leader.getState().getEndOffset();
                    byte[] batch = RecordBatch.encode(
                            new SessionId("first", 1), 3, List.of(Payment.createDeposit(simulation.context, 0, 200)));
                    cluster.getNode(1)
                            .getProcess()
                            .submit(node -> leader.serve(new Command.Append(batch), reply -> {}));
                    simulation.waitUntil(
                            "record-commits", () -> leader.getState().getEndOffset() > endOffset);
                    ids.add(new RequestId("first", 0, 1, 3));
                    partitions.add(
                            cluster.network.dropPackets(packet -> packet.hasEndpoint(2) || packet.hasEndpoint(3)));
                    return ids;
                });
        Replica replica = getReplica(cluster.getNode(2));
        assertThat(replica.getCommittedPrefix().index())
                .isLessThan(replica.getLogStatus().lastIndex());

        partitions.forEach(ActiveFault::heal);

        fork.checkLossReported();
        assertThat(ForkedHistory.readLostIds(cluster.getNode(2))).containsExactlyInAnyOrderElementsOf(lostIds);
    }

    @Test
    void tailStaysInTheLogUntilTheDiskHasSpaceForIt() {
        List<RequestId> lostIds = forkWithoutCommitMarks(2, () -> {
            fork.restartNodes(List.of(1, 2, 3), 1);
            return fork.commitRecords("first", 9);
        });
        ActiveFault fullDisk = holder.disk.limitFreeBytes(
                simulation.context.profile().storageOptions().reserveBytes());

        restartHolders(Source.LEADER_MEMORY);

        assertThat(ForkedHistory.readLostIds(holder)).isEmpty();
        assertThat(getReplica(holder).getLogStatus().lastIndex())
                .isGreaterThan(getReplica(holder).getCommittedPrefix().index() + lostIds.size());
        fullDisk.heal();
        checkSavedExactly(lostIds);
    }

    /** Leaves the holders stopped, as after a power loss that preceded their first commit mark of {@code firstHistory}. */
    private List<RequestId> forkWithoutCommitMarks(int secondCount, Supplier<List<RequestId>> firstHistory) {
        List<RequestId> lostIds = fork.injectFaults(
                new Plan(
                        Scenario.ALL_NODE_IDS, Outage.POWER_LOSS, List.of(0, 0), List.of(0, secondCount), false, false),
                () -> {
                    byte[] earlierMarks = holder.getProcess().getStorage().getNodeValue(NodeValue.COMMIT_MARKS);
                    List<RequestId> ids = firstHistory.get();
                    HOLDER_IDS.forEach(nodeId -> crashWithMarks(cluster.getNode(nodeId), earlierMarks));
                    return ids;
                });
        HOLDER_IDS.forEach(nodeId -> cluster.getNode(nodeId).crash(SimulatedNode.CrashMode.POWER_LOSS));
        return lostIds;
    }

    /** Writing {@code marks} back makes the result independent of the phase of the node's periodic save. */
    private void crashWithMarks(SimulatedNode node, byte[] marks) {
        Storage storage = node.getProcess().getStorage();
        do {
            node.getProcess().submit(unused -> storage.putNodeValue(NodeValue.COMMIT_MARKS, marks));
            events.runFor(1);
            simulation.waitUntil("marks-durable", () -> node.getProcess().isStorageIdle());
        } while (!Arrays.equals(marks, storage.getNodeValue(NodeValue.COMMIT_MARKS)));
        node.crash(SimulatedNode.CrashMode.POWER_LOSS);
    }

    private void restartHolders(Source source) {
        events.runFor(300);
        if (source.isEvicted) {
            for (SimulatedNode peer : cluster.getNodes().subList(2, 5)) {
                peer.getProcess().submit(node -> {
                    getReplica(peer).saveSnapshot();
                    getReplica(peer).evictLog(Long.MAX_VALUE, true);
                });
            }
            events.runFor(300);
        }
        fork.restartNodes(List.of(3, 4, 5), source.isRestarted ? 1 : 0);
        SimulatedNode leader = cluster.findLeader(0).orElseThrow();
        if (!source.hasLeader) {
            leader.crash(SimulatedNode.CrashMode.POWER_LOSS);
            events.runFor(2000);
        }
        holder.start();
        simulation.waitUntil("holder-loaded", () -> holder.findReplica(0).isPresent());
        assertThat(getReplica(holder).getLogStatus().lastTerm())
                .isGreaterThan(getReplica(holder).getCommittedPrefix().term());
        events.runFor(3000);
        if (!source.hasLeader) {
            leader.start();
            events.runFor(3000);
        }
        cluster.getNode(2).start();
    }

    private void checkSavedExactly(List<RequestId> lostIds) {
        fork.checkLossReported();
        assertThat(ForkedHistory.readLostIds(holder)).containsExactlyInAnyOrderElementsOf(lostIds);
    }

    private static Replica getReplica(SimulatedNode node) {
        return node.findReplica(0).orElseThrow();
    }
}
