package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.node.generation.GenerationPlanner;
import io.fencelog.protocol.ChunkRequest.FetchKeys;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.EntryCompression;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.RecordVerdict.Status;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Setting;
import io.fencelog.replica.core.ReplicaMetrics;
import io.fencelog.storage.LostHistoryFile;
import io.fencelog.storage.disk.DiskFullException;
import io.fencelog.storage.disk.MemoryDisk;
import io.fencelog.storage.file.StorageOptions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A follower keeps its committed records and keys when a snapshot replaces its log. */
class SnapshotInstallScenarioTest extends KeyScenario {
    /** The entries of this many payments exceed twice the log cache. */
    private static final int OVERFLOW_PAYMENT_COUNT = 300;

    @Test
    void acknowledgedTailSurvivesOneLostDiskAfterItsHoldersRestart() {
        List<KeyedPayment> keyed = leaveAcknowledgedTailOnStoppedFollowers();
        startNodes(List.of(2, 3));
        simulation.waitUntil(
                "followers-in-contact",
                () -> getReplica(2).getLeaderId() == 1 && getReplica(3).getLeaderId() == 1);
        wipeNode(1);

        assertAcknowledgedTailSurvives(keyed);
    }

    @Test
    void acknowledgedTailSurvivesOneLostDiskWhileItsHoldersAreDown() {
        List<KeyedPayment> keyed = leaveAcknowledgedTailOnStoppedFollowers();
        wipeNode(1);
        events.runFor(10_000);
        startNodes(List.of(2, 3));

        assertAcknowledgedTailSurvives(keyed);
    }

    @ParameterizedTest
    @EnumSource
    void deposedLeaderAppliesOnlyTheCommittedPartOfItsTail(Release foundingRelease) {
        startCluster(Profile.createFixed(1), foundingRelease);
        ActiveFault partition = leavePartlyCommittedTailOnNode1();
        new Upgrade(simulation).restartNodes();
        partition.heal();
        awaitInstall(1);

        assertThat(listLostHistoryFiles(1)).isEmpty();
        assertThat(resolveSequences(8))
                .startsWith(Status.DUPLICATE, Status.DUPLICATE, Status.DUPLICATE, Status.NEVER)
                .endsWith(Status.NEVER);
    }

    @ParameterizedTest
    @EnumSource(names = {"FORMAT_2", "CURRENT"})
    void writesResumeThroughAFollowerWithALongTail(Release foundingRelease) {
        startCluster(Profile.createFixed(1), foundingRelease);
        ActiveFault partition = network.partitionNodes(List.of(1));
        for (int sequence = 1; sequence <= 400; sequence++) {
            sendAppend(1, sequence);
            events.runFor(1);
        }
        commitPayments(OVERFLOW_PAYMENT_COUNT);
        assertThat(getLog(1).getLastIndex() - getLog(1).getCommitIndex()).isGreaterThan(300);
        crashNodes(List.of(4, 5));
        new Upgrade(simulation).restartNodes();
        partition.heal();

        simulation.checkWritesResume();
    }

    @Test
    void snapshotFromBeforeTheUpgradeDecidesATailOfItsOwnTerm() {
        startCluster(Profile.createFixed(1), Release.FORMAT_2);
        commitKeys(1, this::createKeyed);
        installOverDeletedTail(2, network.partitionNodes(List.of(2)));

        assertThat(listLostHistoryFiles(2)).isEmpty();
    }

    @Test
    void snapshotDecidesATailThatEveryPeerHasDeleted() {
        installOverDeletedTail(1, leavePartlyCommittedTailOnNode1());

        assertThat(listLostHistoryFiles(1)).isEmpty();
    }

    @Test
    void tailFromBeforeTheUpgradeIsSavedIfEveryPeerHasDeletedIt() throws IOException {
        startCluster(Profile.createFixed(1), Release.FORMAT_2);
        ActiveFault partition = leavePartlyCommittedTailOnNode1();
        List<Long> appendIndexes = LongStream.rangeClosed(
                        getLog(1).getCommitIndex() + 1, getLog(1).getLastIndex())
                .filter(index -> EntryCompression.countRecords(getLog(1).getEntry(index)) > 0)
                .boxed()
                .toList();
        assertThat(appendIndexes).hasSizeGreaterThanOrEqualTo(8);
        installOverDeletedTail(1, partition);

        List<Long> savedIndexes = new ArrayList<>();
        for (LostHistoryFile file : listLostHistoryFiles(1)) {
            file.readEntries(
                    cluster.getNode(1).disk.getFiles(),
                    saved -> savedIndexes.add(saved.entry().index()));
        }
        assertThat(savedIndexes).containsAll(appendIndexes);
    }

    @Test
    void appliedRecordsSurviveAPowerLossAfterTheInstall() {
        startCluster(Profile.createFixed(1).withStorageOptions(StorageOptions.forHeap(0)));
        commitPayments(100);
        events.runFor(300);
        ActiveFault partition = network.partitionNodes(List.of(3));
        commitPayments(400);
        partition.heal();
        awaitInstall(3);
        network.partitionNodes(List.of(3));
        long missingCount = getReplica(3).countMissingRecords();
        events.runFor(1000);
        crashNodes(List.of(3));
        startNodes(List.of(3));

        assertThat(getReplica(3).countMissingRecords()).isLessThanOrEqualTo(missingCount);
    }

    @Test
    void installWaitsWhileTheKeysCannotBeFlushed() {
        MemoryDisk files = cluster.getNode(3).disk.getFiles();
        files.setHook((operation, name) -> {
            if (operation == MemoryDisk.Operation.WRITE && name.startsWith("keydraft")) {
                throw new DiskFullException(name, null);
            }
        });
        commitKeys(3, this::createKeyed);
        events.runFor(200);
        ActiveFault partition = network.partitionNodes(List.of(3));
        commitPayments(OVERFLOW_PAYMENT_COUNT);
        partition.heal();
        events.runFor(3000);
        assertThat(getCount(ReplicaMetrics.Event.SNAPSHOTS_INSTALLED)).isZero();

        files.setHook((operation, name) -> {});
        awaitInstall(3);
    }

    @Test
    void voterOfANewGenerationKeepsItsKeysAlthoughItMissedTheStartOfThatGeneration() {
        commitKeys(3, this::createKeyed);
        events.runFor(200);
        cluster.permitHistoryLoss();
        crashNodes(ALL_NODE_IDS);
        cluster.getNodes()
                .forEach(node -> node.replaceDirectory(node.disk.getFiles().copy(false)));
        startNodes(ALL_NODE_IDS);
        events.runFor(1000);
        // The leader logs the generation only when the last learner has become a voter.
        ActiveFault delayedRejoin = network.dropPackets(packet -> packet.receiverId() == 5
                && packet.message() instanceof RaftMessage.RejoinGranted grant
                && grant.shard() == SHARD);
        new RecoveryOperator(simulation)
                .startGeneration(
                        RecoveryOperator.Access.ONLINE, new GenerationPlanner.Decision(Set.of(), Set.of(), true));
        // Until then, node 4 may be one of only two voters.
        simulation.waitUntil(
                "four-voters",
                () -> !getReplica(4).getRaft().isRecovering()
                        && cluster.getNode(4).getReplicas().stream()
                                .allMatch(replica ->
                                        replica.getMembership().voters().size() >= 4));
        assertThat(getReplica(4).isAwaitingGeneration()).isTrue();
        ActiveFault partition = network.partitionNodes(List.of(4));
        delayedRejoin.heal();
        long lastIndex = getLog(4).getLastIndex();
        for (int count = 0; getLog(5).getBaseIndex() <= lastIndex + 100; count++) {
            callWithRetries(new Command.SetCheckpoint("consumer", count % 2), SHARD);
        }
        partition.heal();
        simulation.waitUntil("snapshot-installed", () -> getLog(4).getBaseIndex() > lastIndex);

        assertThat(getReplica(4).hasAllKeys()).isTrue();
        // The final checks assume one history.
        startCluster(Profile.createFixed(1));
    }

    /** Nodes 2 and 3 stop with sequence 1 and a key in their WALs, while nodes 4 and 5 still fetch their backlog. */
    private List<KeyedPayment> leaveAcknowledgedTailOnStoppedFollowers() {
        // As in production, node 1 takes a snapshot on request, and sends two log caches per second.
        simulation.operator.setSetting(Setting.SNAPSHOT_INTERVAL_BYTES, 16 << 20);
        events.runFor(200);
        simulation.operator.setSetting(Setting.CATCH_UP_BYTES_PER_SECOND, 64 << 10);
        events.runFor(200);
        crashNodes(List.of(4, 5));
        commitPayments(1500);
        List<KeyedPayment> keyed = commitKeys(1, this::createKeyed);
        assertThat(awaitReply(sendAppend(1, 1))).isInstanceOf(Reply.Applied.class);
        crashNodes(List.of(2, 3));
        // Only nodes 1, 2 and 3 ever hold the key.
        network.dropPackets(
                packet -> packet.receiverId() == 1 && ChunkMessages.isFetch(packet.message(), FetchKeys.class));
        startNodes(List.of(4, 5));
        commitPayments(OVERFLOW_PAYMENT_COUNT);
        return keyed;
    }

    private void assertAcknowledgedTailSurvives(List<KeyedPayment> keyed) {
        simulation.pollUntil("gaps-filled", () -> cluster.getNodes().stream().allMatch(cluster::isCaughtUp));
        assertThat(resolveSequences(1)).containsExactly(Status.DUPLICATE);
        assertDuplicates(keyed);
    }

    /** Isolates node 1 with sequences 1 to 8 after its commit index. The next leader commits the first three. */
    private ActiveFault leavePartlyCommittedTailOnNode1() {
        ActiveFault lostReplies = network.dropPackets(
                packet -> packet.receiverId() == 1 && packet.message() instanceof RaftMessage.AppendReply);
        sendAppends(1, 3);
        ActiveFault partition = network.partitionNodes(List.of(1));
        lostReplies.heal();
        sendAppends(4, 8);
        commitPayments(OVERFLOW_PAYMENT_COUNT);
        return partition;
    }

    private void installOverDeletedTail(int nodeId, ActiveFault partition) {
        commitPayments(OVERFLOW_PAYMENT_COUNT);
        trimBefore(getEndOffset());
        commitPayments(OVERFLOW_PAYMENT_COUNT);
        new Upgrade(simulation).restartNodes();
        partition.heal();
        awaitInstall(nodeId);
    }

    private List<LostHistoryFile> listLostHistoryFiles(int nodeId) {
        return cluster.getNode(nodeId)
                .getProcess()
                .getStorage()
                .getLostHistory()
                .getFiles();
    }

    private void sendAppends(int firstSequence, int lastSequence) {
        for (int sequence = firstSequence; sequence <= lastSequence; sequence++) {
            sendAppend(1, sequence);
            events.runFor(10);
        }
    }

    private void awaitInstall(int nodeId) {
        simulation.waitUntil("snapshot-installed", () -> getReplica(nodeId).countMissingRecords() > 0);
    }

    private void wipeNode(int nodeId) {
        SimulatedNode node = cluster.getNode(nodeId);
        node.replaceDirectory(node.disk.getFiles().createEmptyDirectory());
        node.start();
    }
}
