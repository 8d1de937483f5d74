package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.ChunkRequest.FetchHistory;
import io.fencelog.protocol.ChunkRequest.FetchKeys;
import io.fencelog.protocol.RaftMessage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 4 replaces one of three voters, while too few of the others hold every record and key. */
class RemovalScenarioTest extends KeyScenario {
    @BeforeEach
    void startThreeNodes() {
        startCluster(Profile.createFixed(1).withNodes(3, 3));
    }

    @ParameterizedTest
    @ValueSource(classes = {FetchHistory.class, FetchKeys.class})
    void leaderWithAGapKeepsTheVoterThatCanFillIt(Class<?> requestType) {
        network.dropPackets(packet -> packet.receiverId() == 3 && ChunkMessages.isReply(packet.message(), requestType));
        installSnapshotOnThirdNode();
        network.dropPackets(packet -> packet.message() instanceof RaftMessage.TimeoutNow);
        simulation.operator.replaceNode(1);
        simulation.pollUntil("learner-promoted", () -> getVoters().contains(4));

        crashNodes(List.of(1, 2));
        restrictCandidates(List.of(3));
        startNodes(List.of(1));
        simulation.pollUntil("leader-elected", getReplica(3)::isServing);
        events.runFor(5000);

        assertThat(getReplica(3).isHistoryComplete()).isFalse();
        assertThat(getVoters()).contains(1);
    }

    @Test
    void delayedReplyDoesNotHideAGap() {
        List<Runnable> deliveries = new ArrayList<>();
        ActiveFault recording = network.observePackets((packet, delivery) -> {
            if (packet.senderId() == 3
                    && packet.message() instanceof RaftMessage.AppendReply reply
                    && reply.shard() == SHARD) {
                deliveries.add(delivery);
            }
        });
        commitPayments(2);
        recording.heal();
        RemovalFault.stallRepair(network, List.of(3));
        installSnapshotOnThirdNode();
        // A new voter that has stored its promotion would complete a majority without node 3.
        network.dropPackets(packet -> packet.receiverId() == 4
                && getReplica(1).getMembership().voters().contains(4));
        simulation.operator.replaceNode(2);
        simulation.waitUntil("learner-promoted", () -> getVoters().contains(4));

        cluster.getNode(4).crash(SimulatedNode.CrashMode.KILL);
        for (int elapsedMillis = 0; elapsedMillis < 3000; elapsedMillis++) {
            deliveries.get(0).run();
            events.runFor(1);
        }

        assertThat(getVoters()).contains(2);
    }

    @Test
    void removedReplicaStaysWhileAMajorityHasGaps() {
        commitKeys(5, this::createKeyed);
        ActiveFault unansweredProbes = network.dropPackets(
                packet -> packet.receiverId() == 2 && packet.message() instanceof RaftMessage.ProbeReply);
        simulation.operator.replaceNode(2);
        simulation.pollUntil("voter-removed", () -> !getVoters().contains(2));
        RemovalFault.stallRepair(network, List.of(3, 4));
        for (int nodeId : List.of(3, 4)) {
            saveSnapshot(nodeId);
            crashNodes(List.of(nodeId));
            deleteFiles(nodeId, listRuns(nodeId));
            startNodes(List.of(nodeId));
            simulation.waitUntil(
                    "replica-recovers", () -> !getReplica(nodeId).getRaft().isRecovering());
        }

        unansweredProbes.heal();
        events.runFor(5000);

        assertThat(cluster.getNode(2).findReplica(SHARD)).isPresent();
    }

    private void installSnapshotOnThirdNode() {
        ActiveFault partition = network.partitionNodes(List.of(3));
        commitKeys(300, this::createKeyed);
        events.runFor(4000);
        partition.heal();
        simulation.waitUntil("snapshot-installed", () -> !getReplica(3).isHistoryComplete());
        events.runFor(2000);
    }

    private List<Integer> getVoters() {
        return cluster.getLog(SHARD).getMembership().voters();
    }
}
