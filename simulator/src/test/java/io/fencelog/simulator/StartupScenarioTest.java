package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.RecordVerdict;
import io.fencelog.protocol.Setting;
import io.fencelog.raft.DiskTrust;
import io.fencelog.storage.disk.MemoryDisk;
import java.util.List;
import org.junit.jupiter.api.Test;

/** How long a node that needs time to load its replicas waits for its peers. Node 3 completes a majority. */
class StartupScenarioTest extends Scenario {
    private static final int LOAD_MILLIS = 3000;

    @Test
    void waitForSilentPeersPassesDuringTheLoad() {
        crashNodes(List.of(1, 2, 3));
        cluster.getNode(3).startWithLoadTime(LOAD_MILLIS);

        assertThat(measureRecoveryMillis()).isBetween(3000L, 3200L);
    }

    @Test
    void foundersWaitForSilentPeersOnceForAllShards() {
        Simulation founding = new Simulation(Profile.createFixed(1), Scenario.createRandom());
        founding.cluster.getNode(5).crash(SimulatedNode.CrashMode.POWER_LOSS);

        founding.checkWritesResume();

        assertThat(founding.getMaxResumeMillis()).isBetween(1000L, 1700L);
    }

    @Test
    void shortLoadDoesNotShortenTheWait() {
        crashNodes(List.of(1, 2, 3));
        cluster.getNode(3).startWithLoadTime(500);

        assertThat(measureRecoveryMillis()).isBetween(1000L, 1200L);
    }

    @Test
    void silenceCountsOnlyOnceAMajorityIsInContact() {
        crashNodes(List.of(1, 2, 3));
        ActiveFault partition = network.partitionNodes(List.of(3));
        cluster.getNode(3).startWithLoadTime(LOAD_MILLIS);
        events.runFor(2 * LOAD_MILLIS);
        partition.heal();

        assertThat(measureRecoveryMillis()).isBetween(1000L, 1200L);
    }

    @Test
    void peerThatReportedItsLogInALaterTermDuringTheLoadIsNotAwaited() {
        crashNodes(List.of(1, 3));
        cluster.getNode(3).startWithLoadTime(LOAD_MILLIS);
        events.runFor(2500);
        crashNodes(List.of(2));

        assertThat(measureRecoveryMillis()).isBetween(500L, 700L);
    }

    @Test
    void peerThatAnsweredOnlyBeforeTheSkippedTermGetsTheWholeWait() {
        restrictCandidates(List.of());
        crashNodes(List.of(1, 3));
        cluster.getNode(3).startWithLoadTime(LOAD_MILLIS);
        events.runFor(2500);
        crashNodes(List.of(2));

        assertThat(measureRecoveryMillis()).isBetween(900L, 1100L);
    }

    @Test
    void rollbackWithoutEvidenceWaitsForTheLogThatAPeerReportedDuringTheLoad() {
        crashAndRollBackNode3WithoutEvidence();
        restrictCandidates(List.of(3));
        network.dropPackets(packet ->
                packet.message() instanceof RaftMessage && packet.senderId() == 2 && packet.receiverId() != 3);
        startNodes(List.of(2, 4, 5));
        cluster.getNode(3).startWithLoadTime(LOAD_MILLIS);
        events.runFor(2500);

        events.scheduleMillis(1700, cluster.getNode(2).getProcess().pause()::heal);

        assertThat(resolveSequences(1)).containsExactly(RecordVerdict.Status.DUPLICATE);
    }

    @Test
    void evidenceOfARollbackCountsAlthoughItsSenderFailsDuringTheLoad() {
        MemoryDisk oldDisk = cluster.getNode(3).disk.getFiles().copy(true);
        commitPayments(1);
        events.runFor(400);
        cluster.getNode(3).replaceDirectory(oldDisk);
        cluster.getNode(3).startWithLoadTime(LOAD_MILLIS);
        events.runFor(2500);

        crashNodes(List.of(1, 2, 4, 5));
        events.runFor(1000);

        assertThat(getReplica(3).getRaft().getDiskTrust()).isEqualTo(DiskTrust.LOST);
    }

    @Test
    void probesOfALoadingPeerDoNotExtendTheWait() {
        crashNodes(List.of(1, 2, 3));
        cluster.getNode(2).startWithLoadTime(2 * LOAD_MILLIS);
        cluster.getNode(3).startWithLoadTime(LOAD_MILLIS);

        assertThat(measureRecoveryMillis()).isBetween(4000L, 4200L);
    }

    @Test
    void logIsCopiedDuringTheWaitForSilentPeers() {
        crashNodes(List.of(3));
        commitPayments(5);
        crashNodes(List.of(1, 2));
        cluster.getNode(3).startWithLoadTime(500);

        events.runFor(800);

        assertThat(getLog(3).getLastIndex()).isGreaterThanOrEqualTo(getLog(4).getLastIndex());
        assertThat(getReplica(3).getRaft().isRecovering()).isTrue();
    }

    @Test
    void pauseDuringTheLoadDoesNotCountAsSilence() {
        crashNodes(List.of(1, 2, 3));
        cluster.getNode(3).startWithLoadTime(LOAD_MILLIS);
        ActiveFault pause = cluster.getNode(3).getProcess().pause();
        events.runFor(2900);
        pause.heal();

        assertThat(measureRecoveryMillis()).isBetween(950L, 1200L);
    }

    @Test
    void rollbackWithoutEvidenceWaitsForHoldersThatLoadMoreSlowly() {
        crashAndRollBackNode3WithoutEvidence();
        ALL_NODE_IDS.forEach(nodeId -> cluster.getNode(nodeId).startWithLoadTime(LOAD_MILLIS + (nodeId < 3 ? 800 : 0)));

        assertThat(resolveSequences(1)).containsExactly(RecordVerdict.Status.DUPLICATE);
    }

    @Test
    void logThatARestartReplaysIsBoundedForAllShardsTogether() {
        startCluster(Profile.createFixed(10));
        long intervalBytes = 32 << 10;
        simulation.operator.setSetting(Setting.SNAPSHOT_INTERVAL_BYTES, intervalBytes);
        commitPayments(80);
        events.runFor(5000);

        assertThat(cluster.getNode(1).getReplicas().stream()
                        .mapToLong(replica -> replica.getSnapshots().getBytesSinceSnapshot())
                        .sum())
                .isBetween(3 * intervalBytes, 4 * intervalBytes);
    }

    @Test
    void snapshotsAboveTheReplayLimitAreNotSpaced() {
        startCluster(Profile.createFixed(20));
        simulation.operator.setSetting(Setting.SNAPSHOT_INTERVAL_BYTES, 1 << 30);
        commitPayments(40);
        long intervalBytes = 4 << 10;
        simulation.operator.setSetting(Setting.SNAPSHOT_INTERVAL_BYTES, intervalBytes);
        events.runFor(2000);

        assertThat(cluster.getNode(1).getReplicas().stream()
                        .mapToLong(replica -> replica.getSnapshots().getBytesSinceSnapshot())
                        .sum())
                .isLessThanOrEqualTo(4 * intervalBytes);
    }

    @Test
    void smallSnapshotsAboveTheReplayLimitAreWrittenTogether() {
        startCluster(Profile.createFixed(20));
        simulation.operator.setSetting(Setting.SNAPSHOT_INTERVAL_BYTES, 1 << 30);
        commitPayments(40);
        simulation.operator.setSetting(Setting.SNAPSHOT_INTERVAL_BYTES, 4 << 10);

        simulation.waitUntil("snapshots-started", () -> countSavingReplicas() > 0);

        assertThat(countSavingReplicas()).isGreaterThan(3);
    }

    private long countSavingReplicas() {
        return cluster.getNode(1).getReplicas().stream()
                .filter(replica -> replica.getSnapshots().isSaving())
                .count();
    }

    private void crashAndRollBackNode3WithoutEvidence() {
        network.dropPackets(packet -> packet.message() instanceof PeerMessage.Heartbeat && packet.senderId() == 3);
        MemoryDisk oldDisk = cluster.getNode(3).disk.getFiles().copy(true);
        ActiveFault lag = commitOnBareMajority();
        crashNodes(ALL_NODE_IDS);
        lag.heal();
        cluster.getNode(3).replaceDirectory(oldDisk);
    }

    @Test
    void smallRecordsBringSnapshotsAsSoonAsRecordsOf128Bytes() {
        startCluster(Profile.createFixed(1));
        simulation.operator.setSetting(Setting.SNAPSHOT_INTERVAL_BYTES, 512 * 128);
        for (int index = 0; index < 512; index++) {
            engine.submitPayment(Payment.createDeposit(simulation.context, SHARD, 0));
        }
        simulation.waitUntil("payments-commit", engine::isSettled);
        events.runFor(2000);

        assertThat(getReplica(1).getSnapshots().getLatest().index()).isPositive();
    }

    private long measureRecoveryMillis() {
        long startMillis = events.getNowMillis();
        simulation.waitUntil("node-3-recovers", () -> !getReplica(3).getRaft().isRecovering());
        return events.getNowMillis() - startMillis;
    }
}
