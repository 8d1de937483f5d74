package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.CatchUpMessage;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.RecordVerdict.Status;
import io.fencelog.raft.DiskTrust;
import io.fencelog.replica.core.ReplicaMetrics;
import io.fencelog.storage.disk.MemoryDisk;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts with intact, old and empty disks: one test for each rule of recovery. */
class RecoveryScenarioTest extends Scenario {
    @ParameterizedTest
    @ValueSource(strings = {"wiped", "copied", "rolled back"})
    void bareMajorityWithALostDiskRefusesServiceUntilAnotherHolderReturns(String loss) {
        MemoryDisk oldDisk = loss.equals("wiped") ? new MemoryDisk() : copyDirectory(3, loss.equals("rolled back"));
        ActiveFault lag = commitOnBareMajority();
        // Gives nodes 4 and 5 time to store the disk position of node 3, the only evidence of a volume rollback.
        events.runFor(400);
        crashNodes(ALL_NODE_IDS);
        lag.heal();
        cluster.getNode(3).replaceDirectory(oldDisk);

        startNodes(List.of(3, 4, 5));
        checkServiceRefused(List.of(3, 4, 5));
        startNodes(List.of(1));

        assertThat(resolveSequences(1)).containsExactly(Status.DUPLICATE);
    }

    @Test
    void replicaThatTheLeaderNeedsForAMajorityRecoversFromPeers() {
        crashNodes(List.of(3, 4, 5));
        startNodes(List.of(3));

        simulation.checkWritesResume();

        assertThat(getCount(ReplicaMetrics.Event.REJOINS)).isZero();
    }

    @Test
    void replicaRecoversFromPeersWhileAHungDiskBlocksItsRejoin() {
        crashNodes(List.of(3, 4));
        ActiveFault hang = cluster.getNode(5).getProcess().hangDisk();
        startNodes(List.of(3));

        simulation.checkWritesResume();
        hang.heal();
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 40, 60})
    void firstElectionAfterARecoverySucceedsWithABareMajorityAndSlowLinks(int delayMillis) {
        events.runFor(simulation.context.profile().tuning().warmUpMillis());
        crashNodes(List.of(1, 2, 3));
        network.delayPackets(packet -> delayMillis);
        startNodes(List.of(3));
        simulation.waitUntil("node-3-recovers", () -> !isRecovering(3));
        long skippedTerm = getReplica(3).getTerm();

        simulation.checkWritesResume();
        assertThat(getReplica(3).getTerm()).isEqualTo(skippedTerm + 1);
    }

    @Test
    void copyMovesToAnotherDonorWithTheSameLog() {
        crashNodes(List.of(5));
        commitPayments(1);
        events.runFor(100);
        restrictCandidates(List.of());
        crashNodes(ALL_NODE_IDS);
        CompletableFuture<Integer> donorId = new CompletableFuture<>();
        network.dropPackets(
                packet -> packet.message() instanceof RaftMessage.LogFetch && donorId.complete(packet.receiverId()));
        startNodes(ALL_NODE_IDS);
        simulation.waitUntil("copy-starts", donorId::isDone);
        crashNodes(List.of(donorId.join()));
        events.runFor(600);

        assertThat(getLog(5).getLastIndex()).isEqualTo(cluster.getLog(SHARD).getLastIndex());
        events.runFor(600);
        assertThat(isRecovering(5)).isFalse();
    }

    @Test
    void restoredNodeFindsTheClusterAfterAllItsFormerPeersAreGone() {
        startCluster(Profile.createFixed(1).withNodes(3, 3));
        MemoryDisk oldDisk = copyDirectory(1, false);
        for (int nodeId : List.of(3, 2, 1)) {
            simulation.operator.removeDrainedNode();
            events.runFor(500);
            simulation.operator.replaceNode(nodeId);
            simulation.waitUntil(
                    "node-drained", () -> cluster.getNode(nodeId).getReplicas().isEmpty());
        }
        assertThat(List.of(2, 3)).allMatch(nodeId -> cluster.getNode(nodeId).isDecommissioned());
        cluster.getNode(1).replaceDirectory(oldDisk);
        startNodes(List.of(1));

        simulation.pollUntil(
                "obsolete-replicas-deleted",
                () -> cluster.getNode(1).getReplicas().isEmpty());
    }

    @Test
    void answersOfAMinorityDoNotEndRecovery() {
        crashNodes(ALL_NODE_IDS);
        startNodes(List.of(2, 3));

        checkServiceRefused(List.of(2, 3));

        assertThat(isRecovering(3)).isTrue();
    }

    @Test
    void replicaLearnsFromAnUncommittedTailThatASilentVoterWasRemoved() {
        startCluster(Profile.createFixed(1).withNodes(3, 3));
        crashNodes(List.of(3));
        // Node 4 stores the removal of node 2, but is not told that it committed.
        network.dropPackets(packet -> packet.message() instanceof RaftMessage.AppendEntries append
                && append.shard() == SHARD
                && packet.senderId() == 1
                && !getLog(1).getMembership().voters().contains(2)
                && append.commitIndex() >= getLog(1).getMembershipIndex());
        simulation.operator.replaceNode(2);
        simulation.waitUntil(
                "node-2-deletes-its-replica",
                () -> cluster.getNode(2).findReplica(SHARD).isEmpty());
        assertThat(getLog(4).getCommitIndex()).isLessThan(getLog(4).getMembershipIndex());
        crashNodes(List.of(1));
        startNodes(List.of(3));

        simulation.checkWritesResume();
    }

    @Test
    void recoveredReplicaDoesNotVoteInTheTermAfterTheHighestReportedOne() {
        long reportedTerm = getReplica(1).getRaft().getTerm();
        restrictCandidates(List.of());
        crashNodes(List.of(1, 3));
        startNodes(List.of(3));
        simulation.waitUntil("node-3-recovers", () -> !isRecovering(3));

        assertThat(requestVote(3, reportedTerm + 1, false)).isFalse();
        assertThat(requestVote(3, reportedTerm + 2, false)).isTrue();
    }

    @Test
    void candidateTermIsDurableBeforeAPreVoteIsGranted() {
        long candidateTerm = getReplica(1).getRaft().getTerm() + 5;

        assertThat(requestVote(3, candidateTerm, true)).isTrue();
        crashNodes(List.of(3));
        startNodes(List.of(3));

        assertThat(getReplica(3).getRaft().getTerm()).isEqualTo(candidateTerm);
    }

    @Test
    void rollbackWithoutEvidenceCopiesTheUncommittedTailBeforeVoting() {
        network.dropPackets(packet -> packet.message() instanceof PeerMessage.Heartbeat && packet.senderId() == 3);
        MemoryDisk oldDisk = copyDirectory(3, true);
        ActiveFault lag = commitUnannounced(3);
        long recordIndex = getLog(1).getCommitIndex();
        assertThat(getLog(2).getCommitIndex()).isLessThan(recordIndex);
        crashNodes(List.of(1));
        lag.heal();
        ActiveFault election = restrictCandidates(List.of(4, 5));
        ActiveFault failingDonor = network.dropPackets(packet -> packet.message() instanceof RaftMessage.LogChunk);
        cluster.getNode(3).replaceDirectory(oldDisk);
        startNodes(List.of(3));
        events.runFor(5000);
        assertThat(getReplica(3).getRaft().getDiskTrust()).isEqualTo(DiskTrust.INTACT);
        assertThat(isRecovering(3)).isTrue();

        failingDonor.heal();
        simulation.waitUntil("node-3-recovers", () -> !isRecovering(3));

        assertThat(getLog(3).getLastIndex()).isEqualTo(recordIndex);
        checkServiceRefused(List.of(4, 5));
        election.heal();
        assertThat(resolveSequences(1)).containsExactly(Status.DUPLICATE);
    }

    @Test
    void copiedDirectoryVotesOnlyAfterARejoinAlthoughEveryPeerAnswers() {
        ActiveFault election = restrictCandidates(List.of());
        cluster.getNode(1).replaceDirectory(copyDirectory(1, false));
        startNodes(List.of(1));
        events.runFor(10_000);
        assertThat(isRecovering(1)).isTrue();
        assertThat(getReplica(1).getStatus().problem()).contains("copied or restored", "trusted majority");

        election.heal();
        simulation.waitUntil("node-1-rejoins", () -> !isRecovering(1));

        assertThat(getCount(ReplicaMetrics.Event.REJOINS)).isPositive();
    }

    @Test
    void evidenceOfLossSurvivesARestartAndOnlyARejoinClearsIt() {
        ActiveFault election = restrictCandidates(List.of());
        cluster.getNode(1).replaceDirectory(new MemoryDisk());
        startNodes(List.of(1));
        events.runFor(1000);
        crashNodes(List.of(1));
        startNodes(List.of(1));
        events.runFor(10_000);
        assertThat(isRecovering(1)).isTrue();

        election.heal();
        simulation.waitUntil("node-1-rejoins", () -> !isRecovering(1));

        assertThat(getCount(ReplicaMetrics.Event.REJOINS)).isPositive();
    }

    @Test
    void crashJustAfterARejoinDoesNotReportTheSameLossAgain() {
        MemoryDisk oldDisk = copyDirectory(3, true);
        commitPayments(1);
        events.runFor(400);
        cluster.getNode(3).replaceDirectory(oldDisk);
        // The loss is detected just after the node's first periodic save, so the next one comes after the crash.
        network.stallPackets(packet -> packet.receiverId() == 3, 20);
        // An acknowledgement that follows the commit of the Rejoin is granted at once.
        cluster.getNode(3).disk.addDelay(3);
        startNodes(List.of(3));
        simulation.waitUntil("loss-detected", () -> getReplica(3).getRaft().getDiskTrust() == DiskTrust.LOST);
        simulation.waitUntil(
                "rejoin-durable",
                () -> !isRecovering(3) && cluster.getNode(3).getProcess().isStorageIdle());

        crashNodes(ALL_NODE_IDS);
        startNodes(List.of(3, 4, 5));
        events.runFor(500);

        assertThat(getReplica(3).getRaft().getDiskTrust()).isEqualTo(DiskTrust.INTACT);
        simulation.checkWritesResume();
    }

    @Test
    void verdictsSurviveTrimSnapshotInstallationAndAFullRestart() {
        crashNodes(List.of(5));
        awaitReply(sendAppend(1, 1));
        assertThat(resolveSequences(2)).containsExactly(Status.DUPLICATE, Status.NEVER);
        commitPayments(300);
        trimBefore(getEndOffset());
        events.runFor(2000);
        checkRecovery();
        assertThat(getCount(ReplicaMetrics.Event.SNAPSHOTS_INSTALLED)).isPositive();

        crashNodes(ALL_NODE_IDS);
        restrictCandidates(List.of(5));
        startNodes(ALL_NODE_IDS);

        assertThat(resolveSequences(2)).containsExactly(Status.DETAILS_TRIMMED, Status.NEVER);
        assertThat(getReplica(5).isServing()).isTrue();
    }

    @Test
    void fortyShardsResumeOnAnyThreeNodesAfterEachPowerLoss() {
        startCluster(Profile.createFixed(40));
        Workload workload = new Workload(simulation.context, cluster, true);
        for (List<Integer> majority : List.of(List.of(3, 4, 5), List.of(1, 2, 3), List.of(1, 4, 5), ALL_NODE_IDS)) {
            commitPayments(20);
            crashNodes(ALL_NODE_IDS);
            startNodes(majority);

            simulation.checkWritesResume();
        }
        simulation.checkPaymentsSettle(workload);
    }

    @Test
    void farBehindReplicaCatchesUpWithoutALeaderWhenAMajorityNeedsIt() {
        crashNodes(List.of(5));
        commitPayments(2000);
        crashNodes(ALL_NODE_IDS);
        ActiveFault election = restrictCandidates(List.of());
        startNodes(List.of(3, 4, 5));

        simulation.waitUntil("node-5-recovers", () -> !isRecovering(5));

        assertThat(getCount(ReplicaMetrics.Event.SNAPSHOTS_INSTALLED)).isPositive();
        assertThat(getLog(5).getLastIndex())
                .isGreaterThanOrEqualTo(cluster.getLog(SHARD).getLastIndex());
        election.heal();
        simulation.checkWritesResume();
    }

    @Test
    void farBehindNodeFetchesEachSnapshotOnceAndFromBothDonorsDespiteAShortStall() {
        startCluster(Profile.createFixed(8));
        crashNodes(List.of(5));
        commitPayments(200);
        events.runFor(100);
        crashNodes(List.of(1, 2));
        Set<Integer> donorIds = new TreeSet<>();
        Set<Long> transferNonces = new TreeSet<>();
        network.observePackets((packet, delivery) -> {
            if (packet.message() instanceof CatchUpMessage.ChunkFetch fetch
                    && fetch.shard() >= 0
                    && ChunkMessages.getSnapshotPosition(fetch) == 0) {
                donorIds.add(packet.receiverId());
                transferNonces.add(fetch.nonce());
            }
        });
        startNodes(List.of(5));
        simulation.waitUntil("transfer-starts", () -> !donorIds.isEmpty());
        network.stallPackets(packet -> packet.receiverId() == 5, 350);

        simulation.checkWritesResume();

        assertThat(donorIds).containsExactly(3, 4);
        assertThat(transferNonces).hasSize(8);
    }

    private boolean isRecovering(int nodeId) {
        return getReplica(nodeId).getRaft().isRecovering();
    }

    private MemoryDisk copyDirectory(int nodeId, boolean keepFingerprints) {
        return cluster.getNode(nodeId).disk.getFiles().copy(keepFingerprints);
    }

    /** Asks {@code voterId} to vote for node 2, and returns at the moment when the reply leaves. */
    private boolean requestVote(int voterId, long term, boolean preVote) {
        long nonce = simulation.context.random().nextLong();
        CompletableFuture<Boolean> granted = new CompletableFuture<>();
        network.observePackets((packet, delivery) -> {
            if (packet.message() instanceof RaftMessage.VoteReply reply && reply.nonce() == nonce) {
                granted.complete(reply.granted());
            }
        });
        LogEntry lastEntry = getLog(2).getEntry(getLog(2).getLastIndex());
        RaftMessage request =
                new RaftMessage.VoteRequest(SHARD, term, nonce, preVote, lastEntry.index(), lastEntry.term());
        cluster.getNode(voterId).getProcess().submit(node -> node.onPeerMessage(2, request));
        simulation.waitUntil("vote-answered", granted::isDone);
        return granted.join();
    }
}
