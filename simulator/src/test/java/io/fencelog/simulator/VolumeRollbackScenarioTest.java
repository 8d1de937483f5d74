package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.ErrorCode;
import io.fencelog.node.generation.GenerationPlanner;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.RecordVerdict;
import io.fencelog.protocol.Reply;
import io.fencelog.raft.DiskTrust;
import io.fencelog.replica.Replica;
import io.fencelog.storage.UnsafeRecovery;
import io.fencelog.storage.disk.MemoryDisk;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores volume snapshots, which keep the inode of the marker file and so leave no local evidence. */
class VolumeRollbackScenarioTest extends Scenario {
    private static final int OTHER_SHARD = 1;

    /** The checks after each test assume one history. */
    @AfterEach
    void replaceCluster() {
        startDefaultCluster();
    }

    @ParameterizedTest
    @EnumSource
    void markedRollbackOfAllVolumesCannotTurnCommittedIntoNever(RecoveryOperator.Access access) throws IOException {
        callWithRetries(createAppend(1), SHARD);
        events.runFor(2000);
        crashNodes(ALL_NODE_IDS);
        List<MemoryDisk> volumeSnapshots = cluster.getNodes().stream()
                .map(node -> node.disk.getFiles().copy(true))
                .toList();
        startNodes(ALL_NODE_IDS);
        callWithRetries(createAppend(2), SHARD);
        assertThat(resolveSequences(2)).containsOnly(RecordVerdict.Status.DUPLICATE);
        cluster.permitHistoryLoss();
        for (SimulatedNode node : cluster.getNodes()) {
            node.replaceDirectory(volumeSnapshots.get(node.id - 1));
            UnsafeRecovery.markAsCopied(node.disk.getFiles());
        }
        startNodes(ALL_NODE_IDS);
        checkServiceRefused(ALL_NODE_IDS);

        RecoveryOperator operator = new RecoveryOperator(simulation);
        operator.startGeneration(access, new GenerationPlanner.Decision(Set.of(), Set.of(), true));
        operator.awaitConvergence();

        assertThat(resolveSequences(1)).containsExactly(RecordVerdict.Status.DUPLICATE);
        assertThat(awaitReply(sendCall(cluster.findLeader(SHARD).orElseThrow().id, createResolve(2, 1))))
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.HISTORY_LOST));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void rollbackIsDetectedOnNodeWhoseOtherReplicaNeverRecovered(boolean isHalted) {
        startTwoShardCluster();
        SimulatedNode node = cluster.getNode(3);
        crashNodes(List.of(3));
        blockRejoins(shard -> shard == OTHER_SHARD);
        node.start();
        if (isHalted) {
            haltOtherReplica();
        }
        events.runFor(2000);
        MemoryDisk volumeSnapshot = node.disk.getFiles().copy(true);
        callWithRetries(createAppend(1), SHARD);
        events.runFor(10_000);
        assertThat(getOtherReplica().getRaft().isRecovering()).isTrue();

        node.replaceDirectory(volumeSnapshot);
        blockRejoins(shard -> true);
        node.start();
        simulation.waitUntil("follower-in-contact", () -> getReplica(3).getLeaderId() > 0);
        events.runFor(500);

        assertThat(getReplica(3).getRaft().getDiskTrust()).isEqualTo(DiskTrust.LOST);
    }

    @Test
    void laterWritesDoNotHideRollbackOfHaltedReplicaFromPeerThatWasDown() {
        startTwoShardCluster();
        SimulatedNode node = cluster.getNode(3);
        MemoryDisk volumeSnapshot = node.disk.getFiles().copy(true);
        ActiveFault droppedHeartbeats = network.dropPackets(packet -> packet.message() instanceof PeerMessage.Heartbeat
                && packet.senderId() == 3
                && packet.receiverId() != 5);
        callWithRetries(createAppend(1), SHARD);
        events.runFor(500);
        crashNodes(List.of(5));
        node.replaceDirectory(volumeSnapshot);
        events.runFor(500);
        droppedHeartbeats.heal();
        for (int sequence = 2; sequence <= 3; sequence++) {
            crashNodes(List.of(3));
            node.start();
            haltOtherReplica();
            callWithRetries(createAppend(sequence), SHARD);
            events.runFor(2000);
        }
        assertThat(getOtherReplica().getRaft().getDiskTrust()).isEqualTo(DiskTrust.INTACT);

        startNodes(List.of(5));
        events.runFor(2000);

        assertThat(getOtherReplica().getRaft().getDiskTrust()).isEqualTo(DiskTrust.LOST);
        crashNodes(List.of(3));
        node.start();
        assertThat(getOtherReplica().getRaft().getDiskTrust()).isEqualTo(DiskTrust.LOST);
    }

    private void startTwoShardCluster() {
        startCluster(Profile.createFixed(2));
        // Otherwise the checker refuses a halt that no divergence caused.
        cluster.permitHistoryLoss();
    }

    private Replica getOtherReplica() {
        return cluster.getNode(3).findReplica(OTHER_SHARD).orElseThrow();
    }

    private void haltOtherReplica() {
        getOtherReplica().halt("halted before its recovery");
    }

    private void blockRejoins(IntPredicate isBlockedShard) {
        network.dropPackets(packet ->
                packet.message() instanceof RaftMessage.RejoinGranted grant && isBlockedShard.test(grant.shard()));
    }
}
