package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.ErrorCode;
import io.fencelog.ledger.LedgerOperation;
import io.fencelog.protocol.CatchUpMessage;
import io.fencelog.protocol.ChunkRequest;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.SessionId;
import io.fencelog.protocol.Setting;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Each level of the disk reserve refuses its commands, and leaves space for the later levels. */
class DiskReserveScenarioTest extends MessageScenario {
    private static final String CAUSE = "free disk space is below";
    private static final int BATCH_SIZE = 20;

    private final List<ActiveFault> diskFaults = new ArrayList<>();

    @AfterEach
    void healDisks() {
        diskFaults.forEach(ActiveFault::heal);
    }

    @Test
    void creditsToAFullNodeWaitUntilATrimFreesSpace() {
        startUnreplicatedCluster();
        commitPayments(600);
        events.runFor(35_000); // The pool deletes its surplus files.
        int nodeId = getLeaderId(1);
        limitFreeSpace(List.of(nodeId), 90);

        int transferCount = commitTransferBatches(SHARD, 1, 400);

        assertThat(getFreeBytes(nodeId)).isGreaterThan(getReserveBytes() / 3);
        assertThat(countCredits(1)).isBetween(1, transferCount - 1);
        assertThat(callLeader(new Request.AwaitDelivery(1, transferCount, 0)).toString())
                .contains(CAUSE);
        crashNodes(List.of(nodeId));
        startNodes(List.of(nodeId));
        simulation.pollUntil("credits-resume", () -> {
            trimShard(1);
            return countCredits(1) == transferCount;
        });
    }

    @Test
    void deliveryThatExceedsItsLevelIsRefused() {
        startUnreplicatedCluster();
        ActiveFault heldDeliveries = network.dropPackets(packet -> packet.message() instanceof PeerMessage.Deliveries);
        limitFreeSpace(List.of(getLeaderId(1)), 60);
        commitTransfers(1, 2000);

        heldDeliveries.heal();
        events.runFor(3000);

        assertThat(getFreeBytes(getLeaderId(1))).isGreaterThan(getReserveBytes() / 3);
        healDisks();
        awaitCredits(1, 2000, 2000);
    }

    @Test
    void fullShardsDeliverTheBacklogsThatBlockEachOthersTrims() {
        startUnreplicatedCluster();
        ActiveFault heldDeliveries = network.dropPackets(packet -> packet.message() instanceof PeerMessage.Deliveries);
        commitTransferBatches(0, 1, 5);
        commitTransferBatches(1, 0, 5);
        events.runFor(3000);
        commitTransferBatches(0, 1, 5);
        commitTransferBatches(1, 0, 5);
        commitPayments(1200);
        events.runFor(35_000);
        limitFreeSpace(List.of(getLeaderId(0), getLeaderId(1)), 45);
        assertThat(List.of(0, 1)).noneMatch(this::trimShard);

        heldDeliveries.heal();

        simulation.pollUntil("trims-complete", () -> trimShard(0) && trimShard(1));
        commitPayments(1);
    }

    @Test
    void commandsStopLevelByLevel() {
        Request saveCheckpoint = new Command.SetCheckpoint("consumer", 0);
        Request open = new Command.Open(new SessionId("reader", 1));

        limitFreeSpace(ALL_NODE_IDS, 40);
        assertRefused(createResolve(1, 1));
        callWithRetries(new Command.GrantEpoch("reader", 0, "nonce"), SHARD);
        callWithRetries(open, SHARD);
        callWithRetries(saveCheckpoint, SHARD);

        limitFreeSpace(ALL_NODE_IDS, 20);
        assertRefused(new Command.GrantEpoch("reader", 1, "other nonce"));
        assertRefused(open);
        assertRefused(saveCheckpoint);
        callWithRetries(new Command.SetCheckpoint("consumer", 1), SHARD);
        callWithRetries(new Command.SetCheckpoint("consumer", Command.SetCheckpoint.DELETE), SHARD);
        assertThat(trimShard(SHARD)).isTrue();
    }

    @Test
    void fullMinorityRecoversAfterEachTrim() {
        limitFreeSpace(List.of(5), 150);
        for (int round = 0; round < 2; round++) {
            fillMinority();
            assertThat(trimShard(SHARD)).isTrue();
            simulation.pollUntil(
                    "node-5-is-healthy",
                    () -> getStatus(5).problems().isEmpty()
                            && getReplica(5).getState().getEndOffset() == getEndOffset());
        }
    }

    @Test
    void followerWithoutSpaceRetriesASnapshotAtGrowingIntervals() {
        limitFreeSpace(List.of(5), 20);
        commitPayments(300);
        limitFreeSpace(List.of(5), 0);
        List<Long> startTimes = new ArrayList<>();
        network.observePackets((packet, delivery) -> {
            if (packet.message() instanceof CatchUpMessage.ChunkReply reply
                    && reply.shard() == SHARD
                    && reply.request() instanceof ChunkRequest.FetchSnapshot fetch
                    && fetch.position() == 0
                    && !reply.chunk().isEmpty()) {
                startTimes.add(events.getNowMillis());
            }
        });

        assertThat(trimShard(SHARD)).isTrue();
        events.runFor(10_000);

        assertThat(startTimes).hasSizeBetween(2, 6);
        healDisks();
        simulation.pollUntil("node-5-catches-up", () -> getReplica(5).getState().getEndOffset() == getEndOffset());
    }

    @Test
    void fullMinorityGetsNoBacklogWhileItHasLittleSpace() {
        limitFreeSpace(List.of(5), 20);
        long lastIndex = getLog(5).getLastIndex();
        commitPayments(5);

        limitFreeSpace(List.of(5), 60);
        assertThat(getLog(5).getLastIndex()).isEqualTo(lastIndex);

        limitFreeSpace(List.of(5), 90);
        assertThat(getLog(5).getLastIndex()).isGreaterThan(lastIndex);
    }

    @Test
    void fullMinorityCommitsATrimOnceAMajorityNeedsIt() {
        limitFreeSpace(List.of(5), 150);
        fillMinority();

        crashNodes(List.of(1, 4));

        assertThat(trimShard(SHARD)).isTrue();
        simulation.pollUntil("node-5-has-space", () -> getFreeBytes(5) > getReserveBytes());
    }

    @Test
    void retentionThatACheckpointBlocksLogsNothing() {
        callWithRetries(new Command.SetCheckpoint("consumer", 0), SHARD);
        commitPayments(300);
        simulation.operator.setSetting(Setting.RETENTION_BYTES, 1);
        events.runFor(3000);
        long lastIndex = getLog(1).getLastIndex();

        events.runFor(10_000);

        assertThat(getLog(1).getLastIndex()).isEqualTo(lastIndex);
        callWithRetries(new Command.SetCheckpoint("consumer", 10), SHARD);
        simulation.pollUntil("retention-trims", () -> getSourceState().getTrimOffset() == 10);
    }

    @Test
    void fullDiskIsNamedBeforeAStallAndALostMajority() {
        limitFreeSpace(ALL_NODE_IDS, 0);
        cluster.getNodes().forEach(node -> diskFaults.add(node.getProcess().hangDisk()));
        sendCall(1, new Command.Trim(1));
        events.runFor(6000);

        assertThat(getStatus(1).diskLagMillis()).isGreaterThan(5000);
        assertThat(getStatus(1).problems().get(0)).startsWith(CAUSE);
        assertThat(((Reply.Failure) awaitReply(sendAppend(1, 1))).message()).startsWith(CAUSE);
    }

    /** The pauses scale the rate to the small reserve. */
    private void fillMinority() {
        for (int batch = 0; batch < 150; batch++) {
            for (int index = 0; index < BATCH_SIZE; index++) {
                engine.submitPayment(createPayment(SHARD));
            }
            events.runFor(100);
        }
        simulation.waitUntil("payments-commit", engine::isSettled);
        assertThat(getStatus(5).problems().get(0)).startsWith(CAUSE);
    }

    private void startUnreplicatedCluster() {
        startCluster(Profile.createFixed(2).withNodes(2, 1));
        assertThat(getLeaderId(0)).isNotEqualTo(getLeaderId(1));
        for (int shard : List.of(0, 1)) {
            commitOperations(1, new LedgerOperation.Deposit(getAccount(shard), 1_000_000_000));
        }
    }

    /** Returns the number of transfers. The pause scales their rate to the small reserve. */
    private int commitTransferBatches(int source, int destination, int batchCount) {
        for (int batch = 0; batch < batchCount; batch++) {
            commitOperations(BATCH_SIZE, new LedgerOperation.Transfer(getAccount(source), getAccount(destination), 1));
            events.runFor(20);
        }
        return batchCount * BATCH_SIZE;
    }

    /** Returns whether the trim reached the end of {@code shard}. */
    private boolean trimShard(int shard) {
        long endOffset = cluster.getHistory(shard).getEndOffset();
        return ((Reply.ShardInfo) callWithRetries(new Command.Trim(endOffset), shard)).trimOffset() == endOffset;
    }

    private Reply callLeader(Request request) {
        return awaitReply(sendCall(getLeaderId(SHARD), request));
    }

    private void assertRefused(Request request) {
        assertThat(callLeader(request))
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.DISK_FULL));
    }

    private void limitFreeSpace(List<Integer> nodeIds, int reservePercent) {
        for (int nodeId : nodeIds) {
            diskFaults.add(cluster.getNode(nodeId).disk.limitFreeBytes(getReserveBytes() * reservePercent / 100));
        }
        events.runFor(500);
    }

    private long getFreeBytes(int nodeId) {
        return cluster.getNode(nodeId).disk.getFiles().getFreeBytes();
    }

    private long getReserveBytes() {
        return simulation.context.profile().storageOptions().reserveBytes();
    }
}
