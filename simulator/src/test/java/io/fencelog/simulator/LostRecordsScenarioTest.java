package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.ErrorCode;
import io.fencelog.backup.Backup;
import io.fencelog.backup.BackupOptions;
import io.fencelog.ledger.CreditTotals;
import io.fencelog.ledger.LedgerOperation.Credit;
import io.fencelog.ledger.LedgerQuery;
import io.fencelog.ledger.LedgerStatus;
import io.fencelog.ledger.MissingCredits;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.RecordVerdict;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.storage.disk.MemoryDisk;
import io.fencelog.storage.file.FileName;
import io.fencelog.storage.segment.Extent;
import io.fencelog.storage.segment.HistoryGap;
import java.io.IOException;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Every replica loses the segments with some retained records. */
class LostRecordsScenarioTest extends MessageScenario {
    @BeforeEach
    void fundPayer() {
        startFundedCluster(Release.CURRENT);
    }

    /** The final checks of {@link Scenario} read every record, so they get another cluster. */
    @AfterEach
    void checkConvergence() {
        simulation.healAll();
        new RecoveryOperator(simulation).awaitConvergence();
        startDefaultCluster();
    }

    @Test
    void abandonsOnlyTheLostRangesWhichThenCountAsComplete() throws IOException {
        commitPayments(100);
        long lostOffset = ((Reply.Applied) callWithRetries(createAppend(1), SHARD)).firstOffset();
        commitPayments(300);
        deleteSegments(ALL_NODE_IDS, lostOffset, 300);
        List<HistoryGap> gaps = awaitLostRecords(2);
        assertThat(getReplica(getLeaderId(SHARD)).getStatus().problem()).contains("lost records", "--abandon-gaps");
        simulation.operator.replaceNode(5);
        events.runFor(3000);
        assertThat(cluster.getLog(SHARD).getMembership().learners()).containsExactly(6);

        gaps.forEach(gap -> callWithRetries(createCommand(gap), SHARD));
        crashNodes(ALL_NODE_IDS);
        startNodes(ALL_NODE_IDS);

        simulation.pollUntil(
                "replica-deleted", () -> cluster.getNode(5).getReplicas().isEmpty());
        for (HistoryGap gap : gaps) {
            assertThat(readRecord(gap.fromOffset() - 1)).isInstanceOf(Reply.Entries.class);
            assertFailure(readRecord(gap.fromOffset()), ErrorCode.HISTORY_LOST);
            assertFailure(readRecord(gap.endOffset() - 1), ErrorCode.HISTORY_LOST);
            assertThat(readRecord(gap.endOffset())).isInstanceOf(Reply.Entries.class);
        }
        // The checks of replies require the details of every retained record.
        cluster.permitHistoryLoss();
        assertThat(resolveSequences(1)).containsExactly(RecordVerdict.Status.DETAILS_TRIMMED);
    }

    @Test
    void refusesToAbandonWhatAStoppedVoterMayHave() throws IOException {
        commitPayments(200);
        crashNodes(List.of(5));
        deleteSegments(List.of(1, 2, 3, 4), 100);
        events.runFor(5000);

        assertThat(getReplica(getLeaderId(SHARD)).getStatus().problem()).contains("start nodes [5]");
        HistoryGap gap = cluster.getNode(getLeaderId(SHARD))
                .getProcess()
                .getStorage()
                .getShards()
                .get(SHARD)
                .getGaps()
                .get(0);
        // The checks of replies would count this refusal as a violation.
        cluster.permitHistoryLoss();
        assertFailure(awaitReply(sendCall(getLeaderId(SHARD), createCommand(gap))), ErrorCode.INVALID_REQUEST);
    }

    @Test
    void creditsContinueAfterTheirSpilledMessagesAreAbandoned() throws IOException {
        ActiveFault outage = network.dropPackets(packet -> packet.message() instanceof PeerMessage.Deliveries);
        for (int burst = 0; burst < 30; burst++) {
            commitTransfers(1, 30);
            events.runFor(500);
        }
        deleteSegments(
                ALL_NODE_IDS,
                getSourceState()
                        .getMessages()
                        .getOutbox()
                        .getPair(1)
                        .findChunk(400)
                        .offset());
        HistoryGap gap = awaitLostRecords(1).get(0);

        callWithRetries(createCommand(gap), SHARD);
        outage.heal();

        awaitCredits(1, (int) (900 - (gap.endOffset() - gap.fromOffset())), 10_000);
        assertThat(describePair(1, SHARD).skippedCount()).isEqualTo(gap.endOffset() - gap.fromOffset());

        // The checks of replies require every retained record.
        cluster.permitHistoryLoss();
        SimulatedCreditCalls calls = new SimulatedCreditCalls(simulation);
        MissingCredits missing = CreditTotals.decode(
                        calls.query(1, LedgerQuery.encodeCreditTotals()).join())
                .missingRanges()
                .get(0);
        Credit credit = new Credit(SHARD, missing.firstPairNumber(), getAccount(1), 30);
        assertThat(calls.awaitResult(
                        calls.postMissingCredit(credit, cluster.getMetadata().shardCount())))
                .isEqualTo(LedgerStatus.OK);
    }

    @Test
    void backupWithAbandonedRecordsRestores() throws IOException {
        commitPayments(200);
        deleteSegments(ALL_NODE_IDS, 100);
        HistoryGap gap = awaitLostRecords(1).get(0);
        callWithRetries(createCommand(gap), SHARD);

        Backup backup = new BackupProcess(
                        simulation, new MemoryDisk(), new BackupOptions(false, Generation.UNSPECIFIED, 4096))
                .awaitBackup();
        RestoredCluster restored = new RestoredCluster(simulation, backup, 3, 3);

        restored.checkRestore();
        assertThat(restored.getState(SHARD).getAbandonedRecords().gaps()).containsExactly(gap);
    }

    private void deleteSegments(List<Integer> nodeIds, long... offsets) throws IOException {
        events.runFor(500);
        nodeIds.forEach(nodeId -> getReplica(nodeId).saveSnapshot());
        events.runFor(500);
        crashNodes(nodeIds);
        for (int nodeId : nodeIds) {
            cluster.replicaChecker.allowGaps(nodeId);
            MemoryDisk files = cluster.getNode(nodeId).disk.getFiles();
            List<String> lostNames = FileName.listFiles(files).stream()
                    .filter(name -> name.toString().startsWith("segment_" + SHARD + "_")
                            && LongStream.of(offsets)
                                    .anyMatch(offset -> Extent.ofSegment(name).firstOffset() <= offset
                                            && offset < Extent.ofSegment(name).endOffset()))
                    .map(FileName::toString)
                    .toList();
            files.retainFiles(files.listFiles().stream()
                    .filter(name -> !lostNames.contains(name))
                    .toList());
        }
        startNodes(nodeIds);
    }

    private List<HistoryGap> awaitLostRecords(int gapCount) {
        simulation.pollUntil(
                "loss-reported",
                () -> cluster.findLeader(SHARD).isPresent()
                        && ALL_NODE_IDS.stream()
                                .allMatch(nodeId -> getReplica(nodeId)
                                                .getStatus()
                                                .lostRecords()
                                                .size()
                                        == gapCount));
        return getReplica(getLeaderId(SHARD)).getStatus().lostRecords();
    }

    private static Command createCommand(HistoryGap gap) {
        return new Command.AbandonRecords(gap.fromIndex(), gap.toIndex(), gap.fromOffset(), gap.endOffset());
    }

    private Reply readRecord(long offset) {
        return awaitReply(sendCall(1, new Request.Read(offset, 1, 1, 0, 0)));
    }

    private static void assertFailure(Reply reply, ErrorCode expectedCode) {
        assertThat(reply)
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(expectedCode));
    }
}
