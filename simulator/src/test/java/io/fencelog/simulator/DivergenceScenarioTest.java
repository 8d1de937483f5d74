package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.RecordLink;
import io.fencelog.ledger.LedgerOperation;
import io.fencelog.node.generation.GenerationPlanner;
import io.fencelog.protocol.CatchUpMessage;
import io.fencelog.protocol.Chunk;
import io.fencelog.protocol.ChunkRequest.FetchHistory;
import io.fencelog.protocol.ChunkRequest.FetchSnapshot;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Health;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.StateDigest;
import io.fencelog.replica.core.ReplicaMetrics;
import io.fencelog.storage.disk.MemoryDisk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas whose states differ. */
class DivergenceScenarioTest extends Scenario {
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void onlyTheDivergedReplicaHaltsWhetherItLeadsOrFollows(int nodeId) {
        DivergentMachine.injectError(getReplica(nodeId), 1);
        writeAndCompareHashes();

        assertThat(findHaltedNodeIds()).containsExactly(nodeId);
        assertThat(getReplica(nodeId).getStatus().problem()).contains("differs from the majority's");

        commitPayments(3);
        wipeNodes(List.of(nodeId));
    }

    @Test
    void leaderAndFollowerWithTheSameErrorAreOutvoted() {
        List.of(1, 2).forEach(nodeId -> DivergentMachine.injectError(getReplica(nodeId), 1));
        writeAndCompareHashes();

        assertThat(findHaltedNodeIds()).containsExactly(1, 2);
        commitPayments(1);
        wipeNodes(List.of(1, 2));
    }

    @Test
    void differenceIsReportedUntilAMajorityDecides() {
        ActiveFault partition = network.partitionNodes(List.of(4, 5));
        DivergentMachine.injectError(getReplica(1), 1);
        writeAndCompareHashes();

        assertThat(findHaltedNodeIds()).isEmpty();
        assertThat(getStatus(2).problems()).anyMatch(problem -> problem.contains("have different states"));

        partition.heal();
        events.runFor(3000);
        assertThat(findHaltedNodeIds()).containsExactly(1);
        assertThat(getStatus(2).problems()).isEmpty();
        wipeNodes(List.of(1));
    }

    @ParameterizedTest
    @ValueSource(ints = {12, 200})
    void hashesThatArriveLateStillOutvoteAReplica(int delaySeconds) {
        network.dropPackets(packet -> {
            boolean delayed = packet.message() instanceof PeerMessage.HashReport
                    && packet.senderId() > 3
                    && packet.receiverId() == 3;
            if (delayed) {
                NodeProcess receiver = cluster.getNode(3).getProcess();
                events.scheduleMillis(
                        delaySeconds * 1000L,
                        () -> receiver.deliverPeerMessage(packet.senderId(), (PeerMessage) packet.message()));
            }
            return delayed;
        });
        DivergentMachine.injectError(getReplica(3), 1);

        for (int second = 0; second < delaySeconds + 3; second++) {
            commitPayments(1);
            events.runFor(1000);
        }

        assertThat(findHaltedNodeIds()).containsExactly(3);
        wipeNodes(List.of(3));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void snapshotOfACorruptTableHaltsItsReplicaAndIsNotStored(boolean forBackup) {
        long snapshotIndex = getReplica(1).getSnapshots().getLatest().index();
        // No payment changes this balance, so no link shows it.
        DivergentMachine.flipBalanceBit(getReplica(1), LedgerModel.findAccounts(SHARD, 1)[1], 40);
        commitPayments(1);

        if (forBackup) {
            assertThat(awaitReply(sendCall(1, new FetchSnapshot(0, getReplica(1).getAppliedIndex(), 0, 0))))
                    .isInstanceOf(Reply.Failure.class);
        } else {
            getReplica(1).saveSnapshot();
        }
        writeAndCompareHashes();

        assertThat(findHaltedNodeIds()).containsExactly(1);
        assertThat(getReplica(1).getHaltReason()).contains("memory is corrupt");
        assertThat(getReplica(1).getSnapshots().getLatest().index()).isEqualTo(snapshotIndex);
        wipeNodes(List.of(1));
    }

    @Test
    void changeOfACorruptBalanceHaltsItsReplicaByItsLink() {
        long snapshotIndex = getReplica(1).getSnapshots().getLatest().index();
        DivergentMachine.flipBalanceBit(getReplica(1), LedgerModel.findAccounts(SHARD, 1)[0], 40);
        writeAndCompareHashes();

        assertThat(findHaltedNodeIds()).containsExactly(1);
        assertThat(getReplica(1).getHaltReason()).contains("differs from the majority's");
        assertThat(getReplica(1).getSnapshots().getLatest().index()).isEqualTo(snapshotIndex);
        wipeNodes(List.of(1));
    }

    @Test
    void shardStopsIfNoTwoReplicasAgree() {
        ALL_NODE_IDS.forEach(nodeId -> DivergentMachine.injectError(getReplica(nodeId), nodeId));
        commitPayments(1);
        events.runFor(2000);

        assertThat(findHaltedNodeIds()).isEqualTo(ALL_NODE_IDS);
        crashNodes(ALL_NODE_IDS);
    }

    @Test
    void wrongHashInTheLogHaltsNoReplicaAlsoOnReplay() {
        writeAndCompareHashes();
        StateDigest digest = getReplica(1).getState().getHashCheck().findDigest();
        Command wrongCheck = new Command.CheckHash(digest.index(), digest.stateHash() + 1);
        cluster.getNode(1).getProcess().submit(node -> getReplica(1).propose(wrongCheck));
        events.runFor(2000);
        crashNodes(ALL_NODE_IDS);
        startNodes(ALL_NODE_IDS);
        writeAndCompareHashes();

        assertThat(findHaltedNodeIds()).isEmpty();
        ALL_NODE_IDS.forEach(nodeId -> assertThat(getStatus(nodeId).problems()).isEmpty());
    }

    @Test
    void restoredReplicaIsJudgedByItsStateAndNotByTheHashInItsSnapshot() {
        ActiveFault silence = network.dropPackets(packet -> packet.message() instanceof PeerMessage.HashReport);
        DivergentMachine.injectError(getReplica(3), 1);
        writeAndCompareHashes();
        getReplica(3).saveSnapshot();
        events.runFor(3000);
        crashNodes(List.of(3));
        silence.heal();
        startNodes(List.of(3));
        events.runFor(7000);
        assertThat(findHaltedNodeIds()).isEmpty();

        getReplica(3).saveSnapshot();
        events.runFor(3000);
        crashNodes(List.of(3));
        startNodes(List.of(3));
        DivergentMachine.injectError(getReplica(3), 1);
        events.runFor(7000);
        assertThat(findHaltedNodeIds()).containsExactly(3);
        wipeNodes(List.of(3));
    }

    @Test
    void outvotedReplicaStaysHaltedAfterARestart() {
        DivergentMachine.injectError(getReplica(1), 1);
        writeAndCompareHashes();

        crashNodes(ALL_NODE_IDS);
        startNodes(ALL_NODE_IDS);
        commitPayments(1);

        assertThat(findHaltedNodeIds()).containsExactly(1);
        assertThat(getReplica(1).getStatus().problem()).contains("differs from the majority's", "empty directory");
        wipeNodes(List.of(1));
    }

    @Test
    void outvotedReplicaGivesItsResultsToNoPeer() {
        DivergentMachine.injectError(getReplica(3), 1);
        writeAndCompareHashes();
        List<Chunk> chunks = new ArrayList<>();
        network.observePackets((packet, delivery) -> {
            if (packet.message() instanceof CatchUpMessage.ChunkReply reply) {
                chunks.add(reply.chunk());
            }
        });

        getReplica(3)
                .onMessage(
                        5,
                        new CatchUpMessage.ChunkFetch(
                                SHARD,
                                1,
                                1,
                                new FetchHistory(0, 1, getReplica(3).getAppliedIndex(), 0)));
        simulation.waitUntil("fetch-answered", () -> !chunks.isEmpty());

        assertThat(chunks).allMatch(chunk -> chunk.bytes().length == 0);
        wipeNodes(List.of(3));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void copiesOfAWrongStateOutvoteNoCorrectReplica(boolean restartsRecipients) {
        List<Integer> recipientIds = List.of(4, 5);
        ActiveFault silence = copyWrongStateOfLeader(recipientIds);
        if (restartsRecipients) {
            crashNodes(recipientIds);
            startNodes(recipientIds);
            recipientIds.forEach(nodeId -> DivergentMachine.injectError(getReplica(nodeId), 1));
            writeAndCompareHashes();
        }

        silence.heal();
        events.runFor(3000);

        assertThat(findHaltedNodeIds()).containsExactly(1, 4, 5);
        recoverFromCorrectReplicas(List.of(1, 4, 5));
    }

    @ParameterizedTest
    @CsvSource({"3, 1", "5, 1", "5, 2"})
    void laggingFollowersInstallNoSnapshotOfADivergedLeader(int nodeCount, int laggingCount) {
        startCluster(Profile.createFixed(1).withNodes(nodeCount, nodeCount));
        List<Integer> followerIds = ALL_NODE_IDS.subList(1, nodeCount);
        ActiveFault partition = network.partitionNodes(ALL_NODE_IDS.subList(nodeCount - laggingCount, nodeCount));
        ActiveFault silence = network.dropPackets(packet -> packet.message() instanceof PeerMessage.HashReport);
        commitWrongResult();
        for (int sequence = 1; sequence <= 300; sequence++) {
            long endOffset = getEndOffset();
            CompletableFuture<Reply> reply = sendAppend(1, sequence);
            simulation.waitUntil("payment-commits", () -> getEndOffset() > endOffset);
            assertThat(reply).isNotDone();
        }
        partition.heal();
        events.runFor(1500);

        silence.heal();
        events.runFor(5000);

        assertThat(getReplica(1).getHaltReason()).contains("differs from the majority's", "empty directory");
        followerIds.forEach(
                nodeId -> assertThat(getReplica(nodeId).getHaltReason()).isNull());
        wipeNodes(List.of(1));
    }

    /** After a trim, only the snapshot's table of terms shows the wrong results. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void formerLeaderWithWrongResultsHaltsInsteadOfInstallingASnapshot(boolean isTrimmed) {
        ActiveFault silence = network.dropPackets(packet -> packet.message() instanceof PeerMessage.HashReport);
        commitWrongResult();
        ActiveFault partition = network.partitionNodes(List.of(1));
        commitPayments(300);
        if (isTrimmed) {
            trimBefore(getEndOffset());
            commitPayments(100);
        }
        events.runFor(2000);

        silence.heal();
        partition.heal();
        events.runFor(5000);

        assertThat(findHaltedNodeIds()).containsExactly(1);
        assertThat(getReplica(1).getHaltReason()).contains("stored results");
        wipeNodes(List.of(1));
    }

    /** The votes are the same whether the donor and its copy are wrong, or the third replica is. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void tieHaltsNoReplicaAndRefusesService(boolean isDonorWrong) {
        startCluster(Profile.createFixed(1).withNodes(3, 3));
        List<Integer> nodeIds = List.of(1, 2, 3);
        List<Integer> wrongIds = isDonorWrong ? List.of(1, 3) : List.of(2);
        ActiveFault silence = installUnconfirmedSnapshots(List.of(3), List.of(2));
        wrongIds.forEach(nodeId -> DivergentMachine.injectError(getReplica(nodeId), 1));
        writeAndCompareHashes();
        silence.heal();
        events.runFor(4000);

        for (int nodeId : nodeIds) {
            assertThat(awaitReply(sendCall(nodeId, createResolve(1, 1))))
                    .isInstanceOfSatisfying(
                            Reply.Failure.class,
                            failure -> assertThat(failure.message()).contains("no majority decides"));
        }
        assertThat(findHaltedNodeIds()).isEmpty();
        assertThat(nodeIds)
                .filteredOn(nodeId -> getStatus(nodeId).health() == Health.DEGRADED)
                .containsExactly(2);
        assertThat(nodeIds)
                .allMatch(nodeId -> getStatus(nodeId).problems().toString().contains("have different states"))
                .filteredOn(nodeId -> getStatus(nodeId).problems().toString().contains("copied"))
                .containsExactly(3);
        crashNodes(wrongIds);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void followerBehindTheLogCacheDecidesBetweenTwoStates(int wrongNodeId) {
        startCluster(Profile.createFixed(1).withNodes(3, 3));
        ActiveFault silence = network.dropPackets(packet -> packet.message() instanceof PeerMessage.HashReport);
        DivergentMachine.injectError(getReplica(wrongNodeId), 1);
        ActiveFault partition = network.partitionNodes(List.of(3));
        commitPayments(300);
        partition.heal();
        events.runFor(2000);

        silence.heal();
        writeAndCompareHashes();
        writeAndCompareHashes();

        assertThat(findHaltedNodeIds()).containsExactly(wrongNodeId);
        wipeNodes(List.of(wrongNodeId));
    }

    @Test
    void copyWithAThirdHashOutvotesNoCorrectReplica() {
        startCluster(Profile.createFixed(1).withNodes(3, 3));
        ActiveFault silence = installUnconfirmedSnapshots(List.of(3), List.of(2));
        List.of(1, 3).forEach(nodeId -> DivergentMachine.injectError(getReplica(nodeId), nodeId));
        writeAndCompareHashes();
        silence.heal();
        events.runFor(3000);

        assertThat(findHaltedNodeIds()).containsExactly(3);
        crashNodes(List.of(1, 3));
    }

    @ParameterizedTest
    @CsvSource({"true, false", "false, true", "true, true"})
    void followerWithUncheckedWrongResultsHalts(boolean restarts, boolean needsSnapshot) {
        writeAndCompareHashes();
        ActiveFault silence = network.dropPackets(packet -> packet.message() instanceof PeerMessage.HashReport);
        cluster.getHistory(SHARD).setResultsChecked(false);
        DivergentMachine.invertOddTransfers(getReplica(3));
        cluster.replicaChecker.recordDivergence(3, SHARD);
        commitOddTransfer();
        events.runFor(3000);
        ActiveFault partition = network.partitionNodes(List.of(3));
        if (restarts) {
            crashNodes(List.of(3));
            startNodes(List.of(3));
        }
        commitPayments(needsSnapshot ? 300 : 1);
        partition.heal();
        silence.heal();
        events.runFor(10_000);

        assertThat(findHaltedNodeIds()).containsExactly(3);
        assertThat(getReplica(3).getHaltReason()).contains("stored results");
        wipeNodes(List.of(3));
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void replayMismatchOfAMajorityHaltsNoReplicaDuringARollingRestart(int mismatchCount) {
        List<Integer> mismatchIds = ALL_NODE_IDS.subList(1, 1 + mismatchCount);
        writeAndCompareHashes();
        ActiveFault silence = network.dropPackets(packet -> packet.message() instanceof PeerMessage.HashReport);
        cluster.getHistory(SHARD).setResultsChecked(false);
        for (int nodeId : mismatchIds) {
            DivergentMachine.invertOddTransfers(getReplica(nodeId));
            cluster.replicaChecker.recordDivergence(nodeId, SHARD);
        }
        CompletableFuture<Reply> reply =
                sendCall(1, new Command.Append(RecordBatch.encode(SESSION, 1, List.of(createOddTransfer()))));
        events.runFor(3000);
        assertThat(awaitReply(reply)).isInstanceOf(Reply.Failure.class);
        crashNodes(ALL_NODE_IDS);
        silence.heal();
        startNodes(ALL_NODE_IDS);
        writeAndCompareHashes();
        assertThat(mismatchIds).allMatch(nodeId -> getReplica(nodeId).hasReplayMismatch());
        assertThat(findHaltedNodeIds()).isEmpty();

        for (int nodeId : mismatchIds) {
            getReplica(nodeId).saveSnapshot();
            events.runFor(3000);
            crashNodes(List.of(nodeId));
            startNodes(List.of(nodeId));
            writeAndCompareHashes();

            assertThat(getReplica(nodeId).hasReplayMismatch()).isFalse();
            assertThat(findHaltedNodeIds()).isEmpty();
        }
        // The final checks permit no wrong stored results.
        startDefaultCluster();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void followerHaltsOnlyIfTheKeyOfATrimmedRecordHasAWrongResult(boolean isWrong) {
        writeAndCompareHashes();
        ActiveFault silence = network.dropPackets(packet -> packet.message() instanceof PeerMessage.HashReport);
        if (isWrong) {
            divergeFollower(3);
        }
        callWithRetries(
                KeyedPayment.createUnordered(simulation.context, createOddTransfer())
                        .createAppend(),
                SHARD);
        events.runFor(200);
        ActiveFault partition = network.partitionNodes(List.of(3));
        commitPayments(300);
        trimBefore(getEndOffset());
        commitPayments(100);
        silence.heal();
        partition.heal();
        events.runFor(10_000);

        assertThat(findHaltedNodeIds()).isEqualTo(isWrong ? List.of(3) : List.of());
        wipeNodes(findHaltedNodeIds());
    }

    @Test
    void replayWithTheCorrectMachineClearsTheMismatchOfAWrongOne() {
        commitOddTransfer();
        events.runFor(3000);
        crashNodes(ALL_NODE_IDS);
        cluster.getNode(3).invertsTransfers = true;
        cluster.getNode(3).start();
        events.runFor(1000);
        assertThat(getReplica(3).hasReplayMismatch()).isTrue();
        crashNodes(List.of(3));
        cluster.getNode(3).invertsTransfers = false;
        startNodes(ALL_NODE_IDS);
        writeAndCompareHashes();

        assertThat(findHaltedNodeIds()).isEmpty();
        assertThat(getReplica(3).hasDisputedResults()).isFalse();
    }

    @Test
    void leaderWithAReplayMismatchServesNoStatement() {
        storeWrongResultAndStartBareMajority();
        ActiveFault restriction = restrictCandidates(List.of(3));
        crashNodes(List.of(1, 2));
        startNodes(List.of(1, 2));
        simulation.waitUntil("node-3-serves", () -> getReplica(3).isServing());

        assertThat(awaitReply(sendCall(3, createRecordRead(getEndOffset() - 3))))
                .isInstanceOf(Reply.Failure.class);
        restriction.heal();
        startDefaultCluster();
    }

    @Test
    void statementWaitsForAMajoritysResultsOfItsOwnRecordsOnly() {
        commitPayments(2);
        events.runFor(1000);
        long newOffset = getEndOffset();
        ActiveFault loss = network.dropPackets(packet -> packet.message() instanceof RaftMessage.ResultReport);
        CompletableFuture<Reply> append = sendAppend(1, 1);
        simulation.waitUntil("append-applied", () -> getReplica(1).getState().getEndOffset() > newOffset);

        CompletableFuture<Reply> oldRecord = sendCall(1, createRecordRead(newOffset - 1));
        CompletableFuture<Reply> newRecord = sendCall(1, createRecordRead(newOffset));
        events.runFor(500);

        assertThat(oldRecord.getNow(null)).isInstanceOf(Reply.Value.class);
        assertThat(List.of(append, newRecord)).noneMatch(CompletableFuture::isDone);
        loss.heal();
        assertThat(awaitReply(newRecord)).isInstanceOf(Reply.Value.class);
    }

    @Test
    void undecidedReplayMismatchOutlivesASnapshotAndARestart() {
        storeWrongResultAndStartBareMajority();
        getReplica(3).saveSnapshot();
        events.runFor(3000);
        crashNodes(List.of(3));
        startNodes(List.of(3, 4, 5));
        writeAndCompareHashes();

        assertThat(getReplica(3).hasReplayMismatch()).isFalse();
        assertThat(findHaltedNodeIds()).containsExactly(3);
        wipeNodes(List.of(3));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void tieOutlivesTheLossOfAVoterUntilOneSideIsWiped(boolean restartsOthers) {
        startCluster(Profile.createFixed(1).withNodes(3, 3));
        ActiveFault silence = installUnconfirmedSnapshots(List.of(3), List.of(2));
        DivergentMachine.injectError(getReplica(2), 1);
        writeAndCompareHashes();
        silence.heal();
        events.runFor(4000);
        cluster.getNode(2).crash(SimulatedNode.CrashMode.KILL);
        if (restartsOthers) {
            crashNodes(List.of(1, 3));
            startNodes(List.of(1, 3));
        }
        events.runFor(8000);

        assertThat(awaitReply(sendCall(1, createResolve(1, 1))))
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.message()).contains("no majority decides"));
        assertThat(getStatus(1).problems()).anyMatch(problem -> problem.contains("have different states"));
        wipeNodes(List.of(2));
    }

    @Test
    void outvotedReplicaMakesNoTieWithADonorAndItsCopy() {
        startCluster(Profile.createFixed(1).withNodes(3, 3));
        Map<Integer, PeerMessage.HashReport> reportsBySender = new TreeMap<>();
        ActiveFault silence = network.dropPackets(packet -> {
            if (packet.message() instanceof PeerMessage.HashReport report && packet.receiverId() == 2) {
                reportsBySender.put(packet.senderId(), report);
                return true;
            }
            return false;
        });
        DivergentMachine.injectError(getReplica(2), 1);
        writeAndCompareHashes();
        Map<Integer, PeerMessage.HashReport> lateReports = new TreeMap<>(reportsBySender);
        ActiveFault partition = network.partitionNodes(List.of(3));
        commitPayments(300);
        trimBefore(getEndOffset());
        commitPayments(100);
        events.runFor(2000);
        // Node 2 halts only now, so it also votes on the check that node 3 applies after the snapshot.
        lateReports.forEach(cluster.getNode(2).getProcess().getNode()::onPeerMessage);
        events.runFor(500);
        silence.heal();
        partition.heal();
        events.runFor(5000);

        assertThat(findHaltedNodeIds()).containsExactly(2);
        assertThat(List.of(1, 3)).noneMatch(nodeId -> getReplica(nodeId).isTied());
        commitPayments(1);
        wipeNodes(List.of(2));
    }

    @Test
    void hashesFromBeforeAMembershipChangeDecideTheirCheck() {
        startCluster(Profile.createFixed(1).withNodes(3, 3));
        Map<Integer, PeerMessage.HashReport> reportsBySender = new HashMap<>();
        network.dropPackets(packet -> {
            if (packet.message() instanceof PeerMessage.HashReport report && packet.receiverId() == 2) {
                reportsBySender.put(packet.senderId(), report);
                return true;
            }
            return false;
        });
        DivergentMachine.injectError(getReplica(2), 1);
        writeAndCompareHashes();
        Map<Integer, PeerMessage.HashReport> delayedReports = new TreeMap<>(reportsBySender);
        simulation.operator.replaceNode(3);
        simulation.waitUntil(
                "voter-replaced", () -> !getReplica(2).getMembership().voters().contains(3));
        assertThat(getReplica(2).getHaltReason()).isNull();

        delayedReports.forEach(cluster.getNode(2).getProcess().getNode()::onPeerMessage);
        events.runFor(500);

        assertThat(getReplica(2).getHaltReason()).contains("differs from the majority's");
        assertThat(List.of(1, 4)).noneMatch(nodeId -> getReplica(nodeId).isTied());
        wipeNodes(List.of(2));
    }

    @Test
    void copyOfTheLeaderConfirmsNoResultWhileAnotherVoterIsCaughtUp() {
        startCluster(Profile.createFixed(1).withNodes(3, 3));
        ActiveFault silence = installUnconfirmedSnapshots(List.of(3), List.of(2));
        commitPayments(1);
        events.runFor(1000);
        divergeFollower(1);
        divergeFollower(3);

        CompletableFuture<Reply> reply =
                sendCall(1, new Command.Append(RecordBatch.encode(SESSION, 1, List.of(createOddTransfer()))));

        assertThat(awaitReply(reply)).isInstanceOf(Reply.Failure.class);
        silence.heal();
        startDefaultCluster();
    }

    @Test
    void copyOfTheLeaderConfirmsResultsOnceNoOtherVoterRuns() {
        startCluster(Profile.createFixed(1).withNodes(3, 3));
        installUnconfirmedSnapshots(List.of(3), List.of(2));
        commitPayments(1);
        events.runFor(1000);

        cluster.getNode(2).getProcess().pause();
        CompletableFuture<Reply> reply = sendAppend(1, 1);
        events.runFor(1000);

        assertThat(reply).isCompletedWithValueMatching(Reply.Applied.class::isInstance);
        startDefaultCluster();
    }

    @Test
    void confirmedCopiesOutvoteTheirDonor() {
        startCluster(Profile.createFixed(1).withNodes(3, 3));
        for (int nodeId : List.of(2, 3)) {
            installSnapshots(List.of(nodeId));
            writeAndCompareHashes();
        }

        DivergentMachine.injectError(getReplica(1), 1);
        writeAndCompareHashes();

        assertThat(getReplica(1).getHaltReason()).contains("differs from the majority's");
        wipeNodes(List.of(1));
    }

    /** No hashes are compared until the result is healed. The error is injected again because no snapshot holds it. */
    private ActiveFault copyWrongStateOfLeader(List<Integer> recipientIds) {
        DivergentMachine.injectError(getReplica(1), 1);
        ActiveFault silence = installUnconfirmedSnapshots(recipientIds, List.of(2, 3));
        recipientIds.forEach(nodeId -> DivergentMachine.injectError(getReplica(nodeId), 1));
        writeAndCompareHashes();
        return silence;
    }

    private static Request createRecordRead(long offset) {
        return Request.ReadRecords.of(List.of(offset), RecordLink.PRIMARY, 1, 0);
    }

    private void commitWrongResult() {
        WrongResults results = new WrongResults(simulation, SHARD);
        results.divergeLeader();
        results.commitPayment(engine, createOddTransfer());
    }

    private void commitOddTransfer() {
        engine.submitPayment(createOddTransfer());
        simulation.waitUntil("payment-commits", engine::isSettled);
    }

    private Payment createOddTransfer() {
        long[] accounts = LedgerModel.findAccounts(SHARD, 1);
        return Payment.create(
                simulation.context, new LedgerOperation.Transfer(accounts[0], accounts[1], (1L << 40) + 1), 0);
    }

    private void divergeFollower(int nodeId) {
        cluster.getHistory(SHARD).setResultsChecked(false);
        DivergentMachine.invertOddTransfers(getReplica(nodeId));
        cluster.replicaChecker.recordDivergence(nodeId, SHARD);
    }

    /** Leaves nodes 1, 2 and 3 running, of which node 3 has a replay mismatch. */
    private void storeWrongResultAndStartBareMajority() {
        writeAndCompareHashes();
        ActiveFault silence = network.dropPackets(packet -> packet.message() instanceof PeerMessage.HashReport);
        divergeFollower(3);
        commitOddTransfer();
        events.runFor(3000);
        crashNodes(ALL_NODE_IDS);
        silence.heal();
        startNodes(List.of(1, 2, 3));
        writeAndCompareHashes();
        assertThat(getReplica(3).hasReplayMismatch()).isTrue();
        assertThat(getReplica(3).getHaltReason()).isNull();
    }

    /** Makes the majority depend on {@code recipientIds}. No hashes are compared until the result is healed. */
    private ActiveFault installUnconfirmedSnapshots(List<Integer> recipientIds, List<Integer> otherFollowerIds) {
        ActiveFault silence = network.dropPackets(packet -> packet.message() instanceof PeerMessage.HashReport);
        long expectedCount = getCount(ReplicaMetrics.Event.SNAPSHOTS_INSTALLED) + recipientIds.size();
        ActiveFault partition = network.partitionNodes(recipientIds);
        commitPayments(300);
        partition.heal();
        partition = network.partitionNodes(otherFollowerIds);
        simulation.waitUntil(
                "snapshots-installed", () -> getCount(ReplicaMetrics.Event.SNAPSHOTS_INSTALLED) == expectedCount);
        partition.heal();
        return silence;
    }

    private void installSnapshots(List<Integer> recipientIds) {
        long expectedCount = getCount(ReplicaMetrics.Event.SNAPSHOTS_INSTALLED) + recipientIds.size();
        ActiveFault partition = network.partitionNodes(recipientIds);
        commitPayments(300);
        partition.heal();
        simulation.waitUntil(
                "snapshots-installed", () -> getCount(ReplicaMetrics.Event.SNAPSHOTS_INSTALLED) == expectedCount);
    }

    /** Runs {@code unsafe-recover}, and then replaces the cluster, because the final checks permit no new generation. */
    private void recoverFromCorrectReplicas(List<Integer> haltedIds) {
        long endOffset = getEndOffset();
        cluster.permitHistoryLoss();
        wipeNodes(haltedIds);
        startNodes(haltedIds);
        events.runFor(3000);
        RecoveryOperator operator = new RecoveryOperator(simulation);
        operator.startGeneration(
                RecoveryOperator.Access.ONLINE, new GenerationPlanner.Decision(Set.of(), Set.of(), false));
        operator.awaitConvergence();
        assertThat(getReplica(1).getState().getEndOffset()).isEqualTo(endOffset);
        startDefaultCluster();
    }

    private void wipeNodes(List<Integer> nodeIds) {
        nodeIds.forEach(nodeId -> cluster.getNode(nodeId).replaceDirectory(new MemoryDisk()));
    }

    private void writeAndCompareHashes() {
        for (int round = 0; round < 2; round++) {
            commitPayments(1);
            events.runFor(2000);
        }
    }

    private List<Integer> findHaltedNodeIds() {
        return cluster.getNodes().stream()
                .map(node -> node.id)
                .filter(nodeId -> getReplica(nodeId).getHaltReason() != null)
                .toList();
    }
}
