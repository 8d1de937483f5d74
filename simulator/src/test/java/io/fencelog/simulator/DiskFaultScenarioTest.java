package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.RecordVerdict.Status;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.storage.disk.MemoryDisk;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Corrupt, full, failing and hung disks. */
class DiskFaultScenarioTest extends Scenario {
    @ParameterizedTest
    @ValueSource(strings = {"wal", "seg", "snap"})
    void bitFlipsOnTwoNodesLoseNoRecordAndAreRepaired(String fileKind) {
        commitPayments(400);
        long endOffset = getEndOffset();
        events.runFor(1000);
        crashNodes(ALL_NODE_IDS);
        for (int nodeId : List.of(4, 5)) {
            MemoryDisk files = cluster.getNode(nodeId).disk.getFiles();
            List<String> names = files.listFiles().stream()
                    .filter(name -> name.contains(fileKind))
                    .toList();
            assertThat(names).isNotEmpty();
            names.forEach(name -> files.flipBit(name, files.getFileBytes(name) * (long) Byte.SIZE / 2));
            cluster.getNode(nodeId).replaceDirectory(files);
            cluster.replicaChecker.allowGaps(nodeId);
        }
        ActiveFault election = restrictCandidates(List.of(4, 5));
        startNodes(ALL_NODE_IDS);
        events.runFor(4000);
        election.heal();

        simulation.checkConvergence();

        assertThat(getReplica(4).getState().getEndOffset()).isEqualTo(endOffset);
        assertThat(getReplica(5).getState().getEndOffset()).isEqualTo(endOffset);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 5, 8, 13, 21, 34})
    void nodeThatCrashedOnAFullDiskReportsItAndRejoinsOnceSpaceIsFree(int operationsBeforeCrash) {
        SimulatedNode node = cluster.getNode(3);
        ActiveFault fullDisk = node.disk.limitFreeBytes(0);
        node.disk.armCrash(operationsBeforeCrash, name -> true);
        commitPayments(100);
        assertThat(node.isRunning()).isFalse();

        node.start();
        commitPayments(100);
        assertThat(getStatus(3).problems()).anyMatch(problem -> problem.contains("disk"));
        fullDisk.heal();

        simulation.pollUntil(
                "node-3-rejoins",
                () -> cluster.isCaughtUp(node) && getStatus(3).problems().isEmpty());
    }

    @Test
    void fullDisksRefuseAppendsButStillResolveReadAndTrim() {
        List<ActiveFault> fullDisks = cluster.getNodes().stream()
                .map(node -> node.disk.limitFreeBytes(230 << 10))
                .toList();
        events.runFor(500);

        assertThat(((Reply.Failure) awaitReply(sendAppend(1, 1))).code()).isEqualTo(ErrorCode.DISK_FULL);
        assertThat(resolveSequences(1)).containsExactly(Status.NEVER);
        trimBefore(1);
        assertThat(((Reply.ShardInfo) awaitReply(sendCall(1, new Request.Describe()))).trimOffset())
                .isEqualTo(1);
        fullDisks.forEach(ActiveFault::heal);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void failedFsyncStopsTheNodeAndCountsTowardNoCommit(int nodeId) {
        long endOffset = getEndOffset();
        ActiveFault partition = network.partitionNodes(List.of(4, 5));
        cluster.getNode(nodeId).disk.armSyncFailure();

        sendAppend(1, 1);
        events.runFor(1000);

        assertThat(getCount(RareState.FAILED_FSYNC)).isEqualTo(1);
        assertThat(cluster.getNode(nodeId).isRunning()).isFalse();
        assertThat(getEndOffset()).isEqualTo(endOffset);
        partition.heal();
        simulation.checkWritesResume();
    }

    /** Nodes 3 to 5 are a healthy majority, but node 3 follows node 1 for as long as node 2 answers it. */
    @Test
    void hungReplicaThatSeesNoOtherMajorityStillFallsSilent() {
        ActiveFault partition = network.dropPackets(packet -> packet.isBetweenNodes()
                && ((packet.hasEndpoint(2) && !packet.hasEndpoint(1))
                        || (packet.hasEndpoint(1) && (packet.hasEndpoint(4) || packet.hasEndpoint(5)))));
        ActiveFault hungDisk = cluster.getNode(2).getProcess().hangDisk();

        simulation.checkWritesResume();

        assertThat(getReplica(1).isLeading()).isFalse();
        hungDisk.heal();
        partition.heal();
    }

    @Test
    void leaderWithAHungDiskIsReplacedAndReportsTheStall() {
        ActiveFault hungDisk = cluster.getNode(1).getProcess().hangDisk();

        simulation.checkWritesResume();
        events.runFor(6000);

        assertThat(getReplica(1).isLeading()).isFalse();
        assertThat(getStatus(1).diskLagMillis()).isGreaterThan(5000);
        assertThat(getStatus(1).problems()).anyMatch(problem -> problem.contains("stalled"));
        simulation.checkWritesResume();
        hungDisk.heal();
    }
}
