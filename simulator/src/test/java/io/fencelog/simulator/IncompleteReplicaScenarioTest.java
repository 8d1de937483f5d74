package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.node.generation.GenerationPlanner;
import io.fencelog.protocol.ChunkRequest.FetchHistory;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.KeyCursor;
import io.fencelog.replica.Replica;
import io.fencelog.replica.state.SnapshotRequirements;
import io.fencelog.storage.DirectoryInspector;
import io.fencelog.storage.ShardStore;
import io.fencelog.storage.Storage;
import io.fencelog.storage.disk.MemoryDisk;
import io.fencelog.storage.keys.KeyIndex;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Replicas lack files below their snapshots. */
class IncompleteReplicaScenarioTest {
    private static final int SHARD = 0;
    private static final int KEY_COUNT = 200;

    private final Simulation simulation = new Simulation(Profile.createFixed(1), Scenario.createRandom());
    private final SimulatedCluster cluster = simulation.cluster;
    private final EventQueue events = simulation.context.events();
    private final GenerationChecker checker = new GenerationChecker(simulation);
    private final RecoveryOperator operator = new RecoveryOperator(simulation);

    @BeforeEach
    void fillShard() {
        operator.awaitConvergence();
        commitKeysAndSaveSnapshots(KEY_COUNT);
    }

    @ParameterizedTest
    @CsvSource({"keys_0_, has no run", "segment_0_, has no segment"})
    void inspectionFindsMissingFiles(String prefix, String expectedDamage) throws IOException {
        assertThat(inspectNode(1)).isEmpty();
        deleteFiles(1, prefix);
        assertThat(inspectNode(1)).anyMatch(damage -> damage.contains(expectedDamage));
    }

    @Test
    void inspectionAcceptsTrimAfterSnapshot() throws IOException {
        checker.awaitReply(SHARD, new Command.Trim(KEY_COUNT));
        simulation.pollUntil(
                "segments-deleted", () -> listFiles(1, "segment_0_").isEmpty());
        assertThat(inspectNode(1)).isEmpty();
    }

    @Test
    void leaderThatCannotFetchItsRecordsTransfersItsRole() {
        cluster.network.dropPackets(packet -> ChunkMessages.isFetch(packet.message(), FetchHistory.class));
        int leaderId = cluster.findLeader(SHARD).orElseThrow().id;
        deleteFiles(leaderId, listFiles(leaderId, "segment_0_").get(0));
        simulation.pollUntil(
                "leader-changes",
                () -> cluster.findLeader(SHARD)
                        .filter(node -> node.id != leaderId)
                        .isPresent());
    }

    @Test
    void rejectedSurvivorKeepsTheKeysThatItsDonorLacks() {
        stopNodes(2);
        commitKeysAndSaveSnapshots(3 * KEY_COUNT);
        stopNodes(1, 3, 4, 5);
        List.of("keys_0_", "segment_0_").forEach(prefix -> deleteFiles(1, prefix));
        startGeneration(Set.of(3, 4, 5));
        simulation.pollUntil(
                "keys-fetched",
                () -> Stream.of(1, 2).allMatch(nodeId -> {
                    List<KeyCursor> gaps = getStorage(nodeId)
                            .getShards()
                            .get(SHARD)
                            .getKeyIndex()
                            .getGaps();
                    return !gaps.isEmpty() && gaps.get(0).fromOrdinal() == KEY_COUNT;
                }));
    }

    @Test
    void returningNodeRestoresTheRecordsThatItsShardLacks() {
        stopNodes(1);
        commitKeysAndSaveSnapshots(5);
        stopNodes(2, 3, 4, 5);
        deleteFiles(1, listFiles(1, "segment_0_").get(0));

        startGeneration(Set.of(2, 3, 4, 5));
        ShardStore survivor = getStorage(1).getShards().get(SHARD);
        assertThat(survivor.getGaps()).isNotEmpty();
        cluster.getNode(2).start();
        simulation.pollUntil(
                "history-saved", () -> !listFiles(2, "lost-history_0_").isEmpty());
        simulation.pollUntil("records-fetched", () -> survivor.getGaps().isEmpty());
    }

    @Test
    void lastReplicaKeepsItsFilesAfterAReadErrorAtStartUp() {
        trimRecords(KEY_COUNT);
        stopNodes(1);
        wipeNodes(2, 3, 4, 5);
        Runnable readError = getDisk(1).failReads(listFiles(1, "snapshot_0_").get(0), 0, 1, false);
        cluster.getNode(1).start();
        events.runFor(3000);
        stopNodes(1);
        readError.run();

        startGeneration(Set.of(2, 3, 4, 5));

        assertThat(cluster.getNode(1).findReplica(SHARD).orElseThrow().hasAllKeys())
                .isTrue();
        assertThat(operator.findOpenLeader(SHARD).orElseThrow().getState().getEndOffset())
                .isEqualTo(KEY_COUNT + 1);
    }

    @Test
    void rejectedSurvivorKeepsTheOnlyCopyOfKeys() {
        stopNodes(2);
        commitKeysAndSaveSnapshots(3 * KEY_COUNT);
        trimRecords(4 * KEY_COUNT);
        stopNodes(1);
        wipeNodes(3, 4, 5);
        deleteFiles(1, "keys_0_");

        startGeneration(Set.of(3, 4, 5));

        KeyIndex keys = getStorage(1).getShards().get(SHARD).getKeyIndex();
        simulation.pollUntil("keys-fetched", () -> keys.getGaps().get(0).fromOrdinal() == KEY_COUNT);
    }

    @Test
    void returningNodeKeepsTheOnlyCopyOfRecords() {
        stopNodes(1);
        commitKeysAndSaveSnapshots(5);
        stopNodes(2);
        wipeNodes(3, 4, 5);
        deleteFiles(1, listFiles(1, "segment_0_").get(0));
        startGeneration(Set.of(2, 3, 4, 5));
        ShardStore survivor = getStorage(1).getShards().get(SHARD);
        assertThat(survivor.getGaps()).isNotEmpty();

        cluster.getNode(2).start();

        simulation.pollUntil("records-fetched", () -> survivor.getGaps().isEmpty());
    }

    /** Also commits one more record, and saves snapshots. */
    private void trimRecords(long endOffset) {
        String firstSegment = listFiles(1, "segment_0_").get(0);
        checker.awaitReply(SHARD, new Command.Trim(endOffset));
        commitKeysAndSaveSnapshots(1);
        simulation.pollUntil(
                "segments-deleted", () -> listFiles(1, firstSegment).isEmpty());
    }

    private void wipeNodes(int... nodeIds) {
        IntStream.of(nodeIds)
                .forEach(nodeId ->
                        cluster.getNode(nodeId).replaceDirectory(getDisk(nodeId).createEmptyDirectory()));
    }

    private void commitKeysAndSaveSnapshots(int keyCount) {
        for (int index = 0; index < keyCount; index++) {
            KeyedPayment payment = KeyedPayment.createUnordered(
                    simulation.context, Payment.createDeposit(simulation.context, SHARD, 0));
            checker.sendKeyed(payment);
            simulation.waitUntil("payment-commits", () -> checker.isAcknowledged(payment.getRequestId()));
        }
        events.runFor(500);
        cluster.getNodes().forEach(node -> node.getReplicas().forEach(Replica::saveSnapshot));
        events.runFor(500);
    }

    private void startGeneration(Set<Integer> lostIds) {
        cluster.getNodes().stream().filter(node -> !lostIds.contains(node.id)).forEach(SimulatedNode::start);
        operator.startGeneration(
                RecoveryOperator.Access.OFFLINE, new GenerationPlanner.Decision(Set.of(), lostIds, false));
        simulation.waitUntil("generation-starts", operator::areAllShardsOpen);
    }

    private void stopNodes(int... nodeIds) {
        IntStream.of(nodeIds).forEach(nodeId -> cluster.getNode(nodeId).crash(SimulatedNode.CrashMode.KILL));
        events.runFor(3000);
    }

    private void deleteFiles(int nodeId, String prefix) {
        cluster.replicaChecker.allowGaps(nodeId);
        getDisk(nodeId)
                .retainFiles(getDisk(nodeId).listFiles().stream()
                        .filter(name -> !name.startsWith(prefix))
                        .toList());
    }

    private List<String> listFiles(int nodeId, String prefix) {
        return getDisk(nodeId).listFiles().stream()
                .filter(name -> name.startsWith(prefix))
                .toList();
    }

    private List<String> inspectNode(int nodeId) throws IOException {
        return DirectoryInspector.inspectDirectory(getDisk(nodeId).copy(true), SnapshotRequirements::new)
                .damage();
    }

    private MemoryDisk getDisk(int nodeId) {
        return cluster.getNode(nodeId).disk.getFiles();
    }

    private Storage getStorage(int nodeId) {
        return cluster.getNode(nodeId).getProcess().getStorage();
    }
}
