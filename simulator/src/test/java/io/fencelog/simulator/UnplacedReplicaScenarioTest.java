package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.node.generation.GenerationPlanner;
import io.fencelog.protocol.ChunkRequest.FetchHistory;
import io.fencelog.protocol.ChunkRequest.FetchKeys;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.admin.MetadataChange;
import io.fencelog.simulator.RecoveryOperator.Access;
import io.fencelog.storage.Storage;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 4 replaces one of three voters, whose replica then holds the only copy of some records. */
class UnplacedReplicaScenarioTest extends KeyScenario {
    private RecoveryOperator operator;

    @BeforeEach
    void startThreeNodes() {
        startCluster(Profile.createFixed(1).withNodes(3, 3));
        operator = new RecoveryOperator(simulation);
    }

    /** The final checks of {@link Scenario} permit no loss, so they get another cluster. */
    @AfterEach
    void replaceCluster() {
        startDefaultCluster();
    }

    @ParameterizedTest
    @EnumSource(Access.class)
    void recoveryFromAnEmptyReplicaWaitsForTheDrainingVoter(Access access) {
        network.dropPackets(packet -> packet.receiverId() == 4 && packet.message() instanceof RaftMessage);
        simulation.operator.replaceNode(1);
        simulation.pollUntil(
                "replica-created", () -> cluster.getNode(4).findReplica(SHARD).isPresent());
        crashNodes(List.of(1, 2, 3));

        assertThatThrownBy(() -> recoverShards(access, Set.of(2, 3)))
                .hasMessageContaining("nodes [1] may hold a more complete log");
    }

    @ParameterizedTest
    @EnumSource(Access.class)
    void recoveredLeaderFetchesRecordsAndKeysFromTheDrainingNode(Access access) {
        commitKeys(300, this::createKeyed);
        ActiveFault stalledRepair =
                network.dropPackets(packet -> ChunkMessages.isReply(packet.message(), FetchHistory.class)
                        || ChunkMessages.isReply(packet.message(), FetchKeys.class));
        simulation.operator.replaceNode(1);
        events.runFor(3000);
        crashNodes(List.of(1));
        commitPayments(1);
        events.runFor(500);
        assertThat(getReplica(4).countMissingRecords()).isPositive();
        crashNodes(List.of(2, 3));
        startNodes(List.of(1));

        assertThat(recoverShards(access, Set.of(2, 3)).chosen())
                .anyMatch(chosen -> chosen.shard() == SHARD && chosen.nodeId() == 4);
        events.runFor(3000);
        assertThat(getReplica(4).getStatus().lostRecords()).isEmpty();
        stalledRepair.heal();

        awaitDeletion(1);
        assertThat(getReplica(4).isHistoryComplete()).isTrue();
    }

    /** After 100 entries, the base of the old log lies beyond the end of the new one. */
    @ParameterizedTest
    @ValueSource(ints = {3, 100})
    void replacedNodeSavesTheEntriesThatAGenerationLost(int lostCount) {
        crashNodes(List.of(1));
        commitPayments(lostCount);
        events.runFor(500);
        crashNodes(List.of(2, 3));
        startNodes(List.of(1));
        recoverShards(Access.ONLINE, Set.of(2, 3));
        cluster.addNode().start();
        MetadataChange replacement = new MetadataChange.ReplaceNode(
                getStatus(1).metadata().version(), 2, SimulatedCluster.createNodeInfo(4));
        callWithRetries(new Command.Administer(replacement.encode()), ClusterMetadata.METADATA_SHARD);
        simulation.pollUntil(
                "learner-promoted", () -> getReplica(1).getMembership().voters().contains(4));

        startNodes(List.of(2));
        events.runFor(1000);
        awaitDeletion(2);

        assertThat(getStorage(2).getLostHistory().getFiles())
                .anyMatch(file -> file.toIndex() - file.fromIndex() + 1 >= lostCount);
    }

    @Test
    void removedReplicaPreservesRecordsThatWereAbandonedWhileItWasDown() {
        commitPayments(100);
        saveSnapshot(2);
        crashNodes(List.of(2));
        simulation.operator.replaceNode(2);
        simulation.pollUntil(
                "voter-removed", () -> !getReplica(1).getMembership().voters().contains(2));
        List<Integer> voterIds = List.of(1, 3, 4);
        voterIds.forEach(this::saveSnapshot);
        events.runFor(500);
        crashNodes(voterIds);
        cluster.permitHistoryLoss();
        for (int nodeId : voterIds) {
            deleteFiles(
                    nodeId,
                    cluster.getNode(nodeId).disk.getFiles().listFiles().stream()
                            .filter(name -> name.startsWith("segment_0_"))
                            .toList());
        }
        startNodes(voterIds);
        events.runFor(5000);
        assertThat(operator.findOpenLeader(SHARD).orElseThrow().getStatus().lostRecords())
                .isNotEmpty()
                .allSatisfy(gap -> callWithRetries(
                        new Command.AbandonRecords(gap.fromIndex(), gap.toIndex(), gap.fromOffset(), gap.endOffset()),
                        SHARD));

        startNodes(List.of(2));
        events.runFor(1000);
        awaitDeletion(2);

        assertThat(getStorage(2).getPreservedFiles()).anyMatch(name -> name.startsWith("preserved_segment_0_"));
    }

    private GenerationPlanner.Plan recoverShards(Access access, Set<Integer> lostNodeIds) {
        cluster.permitHistoryLoss();
        events.runFor(3000);
        GenerationPlanner.Plan plan =
                operator.startGeneration(access, new GenerationPlanner.Decision(Set.of(), lostNodeIds, false));
        simulation.pollUntil("generation-starts", () -> operator.isPlanComplete(plan));
        return plan;
    }

    private void awaitDeletion(int nodeId) {
        simulation.pollUntil(
                "replica-deleted",
                () -> cluster.getNode(nodeId).findReplica(SHARD).isEmpty());
        events.runFor(3000);
    }

    private Storage getStorage(int nodeId) {
        return cluster.getNode(nodeId).getProcess().getStorage();
    }
}
