package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.ErrorCode;
import io.fencelog.node.generation.GenerationPlanner;
import io.fencelog.protocol.EntryCompression;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.RecordVerdict;
import io.fencelog.protocol.Reply;
import io.fencelog.simulator.RecoveryOperator.Access;
import io.fencelog.storage.LostHistoryFile;
import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.MemoryDisk;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.agrona.collections.MutableInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The best surviving log ends with an append that its replica does not know to be committed. */
class KeptPrefixScenarioTest extends KeyScenario {
    /** The final checks of {@link Scenario} assume one history, so they get another cluster. */
    @AfterEach
    void checkConvergence() {
        simulation.healAll();
        new RecoveryOperator(simulation).awaitConvergence();
        startDefaultCluster();
    }

    @ParameterizedTest
    @EnumSource
    void tailOfAFollowerReversesNoNeverVerdict(Access access) throws IOException {
        network.partitionNodes(List.of(1, 2));
        sendAppend(1, 1);
        events.runFor(2000);
        assertThat(resolveSequences(1)).containsExactly(RecordVerdict.Status.NEVER);
        cluster.permitHistoryLoss();
        crashNodes(List.of(1, 3, 4, 5));

        assertThat(recoverAndResolve(access, Set.of(1, 3, 4, 5))).isEqualTo(ErrorCode.HISTORY_LOST);
        assertThat(countSavedRecords(2)).isOne();
    }

    @ParameterizedTest
    @EnumSource
    void copyOfACrashedClusterKeepsWhatABareMajorityStores(Access access) {
        commitOnBareMajority();
        crashNodes(ALL_NODE_IDS);
        cluster.permitHistoryLoss();
        cluster.getNodes()
                .forEach(node -> node.replaceDirectory(node.disk.getFiles().copy(false)));
        startNodes(ALL_NODE_IDS);
        assertThat(ALL_NODE_IDS)
                .allMatch(nodeId -> getLog(nodeId).getCommitIndex() < getLog(1).getLastIndex());

        assertThat(recoverAndResolve(access, Set.of())).isEqualTo(RecordVerdict.Status.DUPLICATE);
    }

    @ParameterizedTest
    @EnumSource
    void soleSurvivorKeepsWhatItKnewToBeCommittedBeforeAPowerLoss(Access access) {
        assertThat(awaitReply(sendAppend(1, 1))).isInstanceOf(Reply.Applied.class);
        events.runFor(200);
        crashNodes(ALL_NODE_IDS);
        cluster.permitHistoryLoss();
        startNodes(List.of(2));

        assertThat(recoverAndResolve(access, Set.of(1, 3, 4, 5))).isEqualTo(RecordVerdict.Status.DUPLICATE);
    }

    @ParameterizedTest
    @CsvSource({"ONLINE, false", "OFFLINE, false", "ONLINE, true", "OFFLINE, true"})
    void votersThatLostTheirDisksDoNotCommitTheTailOfAPausedLeader(Access access, boolean restoresCopies) {
        List<SimulatedNode> majority = cluster.getNodes().subList(2, 5);
        List<MemoryDisk> replacements = majority.stream()
                .map(node -> restoresCopies
                        ? node.disk.getFiles().copy(false)
                        : node.disk.getFiles().createEmptyDirectory())
                .toList();
        network.partitionNodes(List.of(1, 2));
        sendAppend(1, 1);
        events.runFor(10);
        List<ActiveFault> pauses = List.of(
                cluster.getNode(1).getProcess().pause(),
                cluster.getNode(2).getProcess().pause());
        assertThat(resolveSequences(1)).containsExactly(RecordVerdict.Status.NEVER);
        cluster.permitHistoryLoss();
        for (SimulatedNode node : majority) {
            node.replaceDirectory(replacements.get(majority.indexOf(node)));
            node.start();
        }
        pauses.forEach(ActiveFault::heal);

        assertThat(recoverAndResolve(access, restoresCopies ? Set.of() : Set.of(3, 4, 5)))
                .isEqualTo(ErrorCode.HISTORY_LOST);
    }

    /** Figure 8 of the Raft paper. The leader of the middle term may store its fence only after the copy. */
    @ParameterizedTest
    @CsvSource({"ONLINE, true", "OFFLINE, true", "ONLINE, false", "OFFLINE, false"})
    void copyDoesNotCommitWhatAMajorityStoredOnlyInALaterTerm(Access access, boolean copiesConflictingFence) {
        ActiveFault ownTermEntries =
                network.dropPackets(packet -> packet.message() instanceof RaftMessage.AppendEntries append
                        && append.shard() == SHARD
                        && append.entries().stream().anyMatch(entry -> entry.term() == append.term()));
        long recordIndex = getLog(1).getLastIndex() + 1;
        for (int sequence = 1; sequence <= 20; sequence++) {
            long lastIndex = getLog(1).getLastIndex();
            sendAppend(1, sequence);
            simulation.waitUntil("entry-appended", () -> getLog(1).getLastIndex() > lastIndex);
        }
        events.runFor(50);
        crashNodes(List.of(1));
        MemoryDisk copyWithoutFence = cluster.getNode(5).disk.getFiles().copy(false);
        waitForDurableFence(5);
        crashNodes(List.of(5));
        startNodes(List.of(1));
        waitForDurableFence(1);
        simulation.waitUntil(
                "majority-holds-record",
                () -> Stream.of(2, 3, 4).allMatch(nodeId -> getLog(nodeId).getDurableIndex() >= recordIndex));
        crashNodes(List.of(1));
        List<MemoryDisk> copies = cluster.getNodes().stream()
                .map(node -> node.id == 5 && !copiesConflictingFence
                        ? copyWithoutFence
                        : node.disk.getFiles().copy(false))
                .toList();
        startNodes(List.of(5));
        ownTermEntries.heal();
        waitForDurableFence(5);
        assertThat(resolveSequences(1)).containsExactly(RecordVerdict.Status.NEVER);

        crashNodes(List.of(2, 3, 4, 5));
        cluster.permitHistoryLoss();
        cluster.getNodes().forEach(node -> node.replaceDirectory(copies.get(node.id - 1)));
        startNodes(ALL_NODE_IDS);

        assertThat(recoverAndResolve(access, Set.of())).isEqualTo(ErrorCode.HISTORY_LOST);
    }

    /** The replica cannot tell this leader from a deposed one, whose tail must not reach a majority. */
    @Test
    void untrustedReplicaStoresAnEntryOnlyAfterItCommits() {
        long commitIndex = getLog(1).getCommitIndex();
        SimulatedNode node = cluster.getNode(5);
        node.replaceDirectory(node.disk.getFiles().createEmptyDirectory());
        node.start();
        simulation.waitUntil("replica-created", () -> node.findReplica(SHARD).isPresent());
        ActiveFault packetLoss = network.dropPackets(
                packet -> packet.message() instanceof RaftMessage.AppendEntries && packet.receiverId() != node.id);
        sendAppend(1, 1);
        simulation.waitUntil("prefix-stored", () -> getLog(5).getCommitIndex() >= commitIndex);
        events.runFor(100);

        assertThat(getReplica(5).getRaft().getDiskTrust().isTrusted()).isFalse();
        assertThat(getLog(5).getLastIndex())
                .isEqualTo(getLog(1).getCommitIndex())
                .isLessThan(getLog(1).getLastIndex());

        long lastIndex = getLog(1).getLastIndex();
        packetLoss.heal();
        simulation.waitUntil("tail-stored", () -> getLog(5).getCommitIndex() >= lastIndex);
    }

    @ParameterizedTest
    @EnumSource
    void generationOnALogOfAnEarlierFormatClosesTheShard(Access access) {
        startCluster(Profile.createFixed(1), Release.FORMAT_2);
        crashNodes(ALL_NODE_IDS);
        cluster.permitHistoryLoss();
        cluster.installedRelease = Release.CURRENT;
        startNodes(List.of(2));

        assertThat(recoverAndResolve(access, Set.of(1, 3, 4, 5))).isEqualTo(ErrorCode.HISTORY_LOST);
        assertThat(((Reply.Failure) awaitReply(sendCall(2, createOrdered().createAppend()))).message())
                .contains("keys reconcile");
    }

    private void waitForDurableFence(int leaderId) {
        ActiveFault election = restrictCandidates(List.of(leaderId));
        simulation.waitUntil(
                "fence-durable",
                () -> getReplica(leaderId).isLeading()
                        && getLog(leaderId).getDurableIndex()
                                == getLog(leaderId).getLastIndex());
        election.heal();
    }

    private Object recoverAndResolve(Access access, Set<Integer> lostNodeIds) {
        network.removeAllRules();
        events.runFor(2000);
        RecoveryOperator operator = new RecoveryOperator(simulation);
        operator.startGeneration(access, new GenerationPlanner.Decision(Set.of(), lostNodeIds, lostNodeIds.isEmpty()));
        simulation.pollUntil("generation-starts", operator::areAllShardsOpen);
        return awaitAnswer(sendCall(cluster.findLeader(SHARD).orElseThrow().id, createResolve(1, 1)));
    }

    private int countSavedRecords(int nodeId) throws IOException {
        Disk disk = cluster.getNode(nodeId).disk.getFiles();
        MutableInteger recordCount = new MutableInteger();
        for (LostHistoryFile file : LostHistoryFile.listFiles(disk)) {
            file.readEntries(disk, applied -> recordCount.addAndGet(EntryCompression.countRecords(applied.entry())));
        }
        return recordCount.get();
    }
}
