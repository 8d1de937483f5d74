package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.Committed;
import io.fencelog.api.ErrorCode;
import io.fencelog.api.MessageStream;
import io.fencelog.api.Never;
import io.fencelog.ledger.LedgerOperation;
import io.fencelog.node.NodeStatus;
import io.fencelog.node.delivery.DeliveryStatus;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.MessageReceipt;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.SessionId;
import io.fencelog.protocol.Setting;
import io.fencelog.replica.core.ReplicaMetrics;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Deliveries between shards under outages, partitions, wrong hashes and limits. */
class DeliveryScenarioTest extends MessageScenario {
    @BeforeEach
    void startThreeShards() {
        startFundedCluster(Release.CURRENT);
    }

    @Test
    void longOutageOfOneDestinationDelaysNoOtherAndTakesLittleHeap() {
        simulation.operator.setSetting(Setting.RETENTION_BYTES, 1);
        ActiveFault outage = stopShard(2);
        // One pair of 40 shards carries 16 transfers per second at 25,000 in all.
        for (int second = 1; second <= 600; second++) {
            commitTransfers(2, 16);
            commitTransfers(1, 1);
            awaitCredits(1, second, 20);
            events.runFor(1000);
            assertThat(getSourceState().getMessages().getOutbox().getBacklogBytes())
                    .isLessThan(32 << 10);
        }
        NodeStatus status = getStatus(getLeaderId(SHARD));
        assertThat(status.messages().undeliveredCount()).isEqualTo(9600);
        assertThat(status.messages().oldestAgeMillis()).isBetween(600_000L, 620_000L);
        assertThat(status.problems()).anyMatch(problem -> problem.contains("message to shard=2"));

        outage.heal();

        awaitCredits(2, 9600, 2000);
        simulation.waitUntil("trims-resume", () -> getSourceState().getTrimOffset() > 9000);
        assertThat(getStatus(getLeaderId(SHARD)).messages()).isEqualTo(DeliveryStatus.IDLE);
    }

    @Test
    void backlogSurvivesATrimAPowerLossAndASnapshotInstallation() {
        stopShard(2);
        crashNodes(List.of(5));
        commitSpilledBacklog();
        trimBefore(getEndOffset());
        startNodes(List.of(5));
        simulation.pollUntil(
                "node-catches-up",
                () -> getReplica(5).getState().getEndOffset() == getEndOffset()
                        && !getReplica(5).getRaft().isRecovering());
        assertThat(getCount(ReplicaMetrics.Event.SNAPSHOTS_INSTALLED)).isPositive();
        events.runFor(100);
        crashNodes(ALL_NODE_IDS);
        restrictCandidates(List.of(5));
        startNodes(ALL_NODE_IDS);
        simulation.waitUntil("node-leads", () -> getReplica(5).isServing());

        network.removeAllRules();

        awaitCredits(2, 3000, 5000);
        assertThat(describePair(2, SHARD).receivedHash())
                .isEqualTo(describePair(SHARD, 2).sentHash());
    }

    @Test
    void operatorCanAbandonASpilledBacklog() {
        ActiveFault outage = stopShard(2);
        commitSpilledBacklog();
        long spilledCount =
                getSourceState().getMessages().getOutbox().getPair(2).getQueue().getFirstNumber() - 1;

        callWithRetries(new Command.ResumeMessages(getEndOffset()), SHARD);
        cluster.getLog(SHARD).excuseTrimmedTransfers();
        outage.heal();
        commitTransfers(2, 1);

        assertThat(awaitDelivery(2, 3001)).isInstanceOf(Committed.class);
        assertThat(awaitDelivery(2, 1)).isInstanceOf(Never.class);
        assertThat(describePair(2, SHARD).skippedCount()).isEqualTo(spilledCount);
    }

    @Test
    void idlePairCostsNoTraffic() {
        List<Packet> packets = new ArrayList<>();
        network.observePackets((packet, delivery) -> {
            if (packet.message() instanceof PeerMessage.Deliveries
                    || packet.message() instanceof PeerMessage.Receipts) {
                packets.add(packet);
            }
        });
        commitTransfers(1, 1);
        events.runFor(3000);
        assertThat(packets).hasSize(2);

        crashNodes(List.of(getLeaderId(SHARD), getLeaderId(1)));
        events.runFor(30_000);

        assertThat(packets).hasSize(2);
    }

    @Test
    void followerRelaysBetweenLeadersThatCannotReachEachOther() {
        int sourceId = getLeaderId(SHARD);
        int destinationId = getLeaderId(1);
        network.dropPackets(packet -> packet.hasEndpoint(sourceId) && packet.hasEndpoint(destinationId));

        for (int count = 1; count <= 30; count++) {
            commitTransfers(1, 1);
            awaitCredits(1, count, 1000);
            events.runFor(400);
        }

        assertThat(List.of(getLeaderId(SHARD), getLeaderId(1))).containsExactly(sourceId, destinationId);
    }

    @Test
    void sourceFollowerRelaysToAShardThatItsLeaderCannotReach() {
        startCluster(Profile.createFixed(2).withNodes(6, 3));
        commitOperations(1, new LedgerOperation.Deposit(getAccount(SHARD), 100));
        int sourceId = getLeaderId(SHARD);
        List<Integer> destinationIds = cluster.getMetadata().getPlacement(1);
        assertThat(cluster.getMetadata().getPlacement(SHARD)).doesNotContainAnyElementsOf(destinationIds);
        network.dropPackets(packet ->
                packet.hasEndpoint(sourceId) && destinationIds.stream().anyMatch(packet::hasEndpoint));
        commitTransfers(1, 1);
        awaitCredits(1, 1, 3000);

        for (int count = 2; count <= 30; count++) {
            commitTransfers(1, 1);
            awaitCredits(1, count, 1000);
            events.runFor(400);
        }
        crashNodes(List.of(getLeaderId(1)));
        commitTransfers(1, 1);

        awaitCredits(1, 31, 5000);
        assertThat(getLeaderId(SHARD)).isEqualTo(sourceId);
    }

    @Test
    void sourceFindsTheNewLeaderOfAShardWithWhichItSharesNoNode() {
        startCluster(Profile.createFixed(2).withNodes(6, 3));
        assertThat(cluster.getMetadata().getPlacement(1)).doesNotContain(getLeaderId(SHARD));
        commitOperations(1, new LedgerOperation.Deposit(getAccount(SHARD), 10));
        commitTransfers(1, 1);
        awaitCredits(1, 1, 20);

        crashNodes(List.of(getLeaderId(1)));
        commitTransfers(1, 1);
        awaitCredits(1, 2, 1000);

        commitTransfers(1, 1);
        awaitCredits(1, 3, 20);
    }

    @Test
    void sourceFollowsASoleReplicaToAnotherNode() {
        startCluster(Profile.createFixed(2).withNodes(3, 1));
        commitOperations(1, new LedgerOperation.Deposit(getAccount(SHARD), 10));
        // A forwarded call makes the source's node remember the destination's leader.
        new SimulatedClientSocket(cluster, network.allocateClientId(), getLeaderId(SHARD), (senderId, message) -> {})
                .sendToNode(new Message.Call(1, 1, new Request.Describe()));
        int formerLeaderId = getLeaderId(1);
        events.runFor(100);
        simulation.operator.replaceNode(formerLeaderId);
        simulation.pollUntil(
                "shard-moves",
                () -> cluster.getNode(formerLeaderId).findReplica(1).isEmpty());

        commitTransfers(1, 1);

        awaitCredits(1, 1, 5000);
    }

    @Test
    void clientCanNeitherDeliverNorFenceAMessage() {
        SessionId stream = SessionId.of(new MessageStream(1, 0));
        Payment credit = Payment.create(simulation.context, new LedgerOperation.Credit(1, 1, getAccount(SHARD), 5), 0);

        assertThat(serveRequest(new Command.Append(RecordBatch.encode(stream, 1, List.of(credit)))))
                .isEqualTo(ErrorCode.INVALID_REQUEST);
        assertThat(serveRequest(new Command.Open(stream))).isEqualTo(ErrorCode.INVALID_REQUEST);
        assertThat(serveRequest(new Command.Close(stream))).isEqualTo(ErrorCode.INVALID_REQUEST);
        assertThat(serveRequest(new Command.Resolve(stream, 1, 1))).isEqualTo(ErrorCode.UNAVAILABLE);

        commitOperations(1, new LedgerOperation.Deposit(getAccount(1), 5));
        commitOperations(1, new LedgerOperation.Transfer(getAccount(1), getAccount(SHARD), 5));
        Reply.Verdicts reply = (Reply.Verdicts) callWithRetries(new Command.Resolve(stream, 1, 1), SHARD);
        assertThat(reply.verdicts().get(0).offset()).isEqualTo(getEndOffset() - 1);
    }

    @Test
    void alteredDeliveryIsNotAppliedAndStopsItsPair() {
        ActiveFault corruption = network.dropPackets(packet -> {
            if (packet.message() instanceof PeerMessage.Deliveries sent
                    && sent.shard() == 1
                    && sent.commands().length > 0) {
                sent.commands()[sent.commands().length - Long.BYTES - 1]++;
                cluster.getNode(packet.receiverId()).getProcess().deliverPeerMessage(packet.senderId(), sent);
                return true;
            }
            return false;
        });
        commitTransfers(1, 1);
        commitTransfers(2, 1);
        events.runFor(3000);

        assertThat(List.of(countCredits(1), countCredits(2))).containsExactly(0, 1);
        assertThat(getStatus(1).messages().stoppedPairs()).containsExactly(new DeliveryStatus.StoppedPair(SHARD, 1));

        corruption.heal();
        awaitCredits(1, 1, 1000);
        simulation.waitUntil("problem-ends", () -> getStatus(1).problems().isEmpty());
    }

    @Test
    void receiptWithAnotherHashDropsNothing() {
        network.dropPackets(packet -> packet.message() instanceof PeerMessage.Receipts);
        commitTransfers(1, 1);
        MessageReceipt receipt = new MessageReceipt(SHARD, 1, 0, 0, 1, 4711, MessageReceipt.Kind.PROGRESS, false, 0);

        cluster.getNode(1).getProcess().deliverPeerMessage(2, new PeerMessage.Receipts(1, false, List.of(receipt)));
        events.runFor(3000);

        assertThat(getSourceState().getMessages().getOutbox().getPair(1).getDroppedCount())
                .isZero();
        assertThat(getStatus(1).problems())
                .anyMatch(problem -> problem.contains("from shard=0 to shard=1 are stopped"));
    }

    @Test
    void transferToANewAccountOfAFullShardIsRefusedBeforeTheDebit() {
        commitTransfers(1, 1);
        awaitCredits(1, 1, 100);
        callWithRetries(new Request.TransferLeader(1), 1);
        reportFullState();
        Payment toExisting = createTransfer(getAccount(1));
        Payment toNew = createTransfer(cluster.getHistory(1).getLedger().getAccount(1));
        SessionId session = new SessionId("scenario", 1);

        Reply reply =
                awaitReply(sendCall(1, new Command.Append(RecordBatch.encode(session, 1, List.of(toExisting, toNew)))));

        assertThat(reply).isInstanceOfSatisfying(Reply.Failure.class, failure -> {
            assertThat(failure).isEqualTo(Reply.Failure.ofStateFull(failure.message(), 1, 0));
            assertThat(failure.message()).contains("shard=1, which is at its state limit");
        });
        commitTransfers(1, 1);
        awaitCredits(1, 2, 100);
    }

    private void commitSpilledBacklog() {
        for (int second = 0; second < 10; second++) {
            commitTransfers(2, 300);
            events.runFor(1000);
        }
        assertThat(getSourceState().getMessages().getOutbox().getPair(2).findChunk(1))
                .isNotNull();
    }

    private Payment createTransfer(long creditAccount) {
        return Payment.create(simulation.context, new LedgerOperation.Transfer(getAccount(SHARD), creditAccount, 1), 0);
    }

    /** Bypasses {@link ReplyChecker}, which expects valid requests. */
    private ErrorCode serveRequest(Request request) {
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        cluster.getNode(1).getProcess().submit(node -> getReplica(1).serve(request, reply::complete));
        return ((Reply.Failure) awaitReply(reply)).code();
    }
}
