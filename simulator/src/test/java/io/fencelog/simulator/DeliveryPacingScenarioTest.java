package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.ledger.LedgerOperation;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.raft.RaftLog;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** When credits leave their source, how many are in flight, and when they enter the destination's log. */
class DeliveryPacingScenarioTest extends MessageScenario {
    private final List<PeerMessage.Deliveries> deliveries = new ArrayList<>();

    @Test
    void confirmationReleasesOnlyTheCreditsThatPrecededItsRequest() {
        startUsedPair(Profile.createFixed(SHARD_COUNT));
        long firstIndex = getLog(1).getLastIndex() + 1;
        ActiveFault silence = dropReportsFrom(firstIndex + 1);
        ActiveFault delay =
                network.delayPackets(packet -> packet.message() instanceof RaftMessage.ResultReport ? 30 : 0);
        submitTransfer();
        events.runFor(10);
        delay.heal();
        submitTransfer();
        events.runFor(400);

        assertThat(getSourceState().getMessages().getOutbox().getPair(1).getSentCount())
                .isEqualTo(3);
        assertThat(countCredits(1)).isEqualTo(2);

        silence.heal();
        awaitCredits(1, 3, 1000);
    }

    @Test
    void creditFollowsAConfirmationThatTimedOut() {
        startUsedPair(Profile.createFixed(SHARD_COUNT));
        ActiveFault silence = dropReportsFrom(0);
        submitTransfer();
        events.runFor(4000);
        assertThat(countCredits(1)).isOne();

        silence.heal();

        awaitCredits(1, 2, 200);
    }

    @Test
    void destinationThatCommitsSlowlyIsNeitherProbedNorSentACreditTwice() {
        startUsedPair(Profile.createForBacklogs(SHARD_COUNT));
        cluster.getNodes().forEach(node -> node.disk.addDelay(400));

        submitTransfer();
        awaitCredits(1, 2, 3000);
        events.runFor(1000);

        assertThat(deliveries)
                .singleElement()
                .matches(delivery -> delivery.probedShards().isEmpty());
    }

    @Test
    void lostDeliveryIsRepeatedAlthoughAnEarlierOneWasPending() {
        startUsedPair(Profile.createForBacklogs(SHARD_COUNT));
        cluster.getNodes().forEach(node -> node.disk.addDelay(200));
        submitTransfer();
        simulation.waitUntil("first-is-sent", () -> deliveries.size() == 1);
        submitTransfer();
        ActiveFault loss = network.dropPackets(packet -> packet.message() instanceof PeerMessage.Deliveries);
        simulation.waitUntil("payments-commit", engine::isSettled);
        events.runFor(20);
        loss.heal();

        awaitCredits(1, 3, 1500);

        assertThat(deliveries).anyMatch(delivery -> !delivery.probedShards().isEmpty());
    }

    /** An equal share of 32 shards is 128 KiB, or about 1,200 credits. */
    @Test
    void onlyBusyPairOfADestinationGetsMoreThanAnEqualShareOfItsWindow() {
        startUsedPair(Profile.createForBacklogs(32));
        network.delayPackets(packet -> packet.message() instanceof PeerMessage.Receipts ? 50 : 0);
        ActiveFault outage = network.dropPackets(packet -> packet.message() instanceof PeerMessage.Deliveries);
        commitTransfers(1, 8000);

        outage.heal();
        simulation.waitUntil("first-window-arrives", () -> countCredits(1) > 1);
        events.runFor(40);
        assertThat(countCredits(1)).isBetween(1000, 3000);

        awaitCredits(1, 8001, 80);
    }

    @Test
    void busyRouteSendsOncePerCommitLatencyAndASilentOneAtOnce() {
        startUsedPair(Profile.createForBacklogs(SHARD_COUNT));
        network.raiseDelayGradually(Packet::isBetweenNodes, 10, 200);
        events.runFor(3000);
        for (int round = 0; round < 500; round++) {
            submitTransfer();
            events.runFor(2);
        }
        awaitCredits(1, 501, 150);
        assertThat(deliveries).hasSizeBetween(40, 80);

        // The node's last release precedes this credit's confirmation by a few milliseconds.
        submitTransfer();
        events.runFor(3);
        submitTransfer();
        events.runFor(3);
        commitTransfers(2, 1);
        events.runFor(2);
        assertThat(deliveries).anyMatch(delivery -> delivery.shard() == 2);
    }

    @Test
    void creditsShareTheEntriesOfABusyShard() {
        startUsedPair(Profile.createForBacklogs(SHARD_COUNT));
        cluster.getNodes().forEach(node -> node.disk.addDelay(4));
        RaftLog log = cluster.getNode(2).findReplica(1).orElseThrow().getRaft().getLog();
        long firstIndex = log.getLastIndex();

        for (int round = 0; round < 100; round++) {
            submitDeposit(1);
            submitTransfer();
            events.runFor(7);
        }

        awaitCredits(1, 101, 50);
        assertThat(log.getLastIndex() - firstIndex).isLessThan(130);
    }

    /** The node of shard 1 keeps writing for shard 2. The last command of shard 1 precedes the credit by 3 ms. */
    @Test
    void creditWaitsForAnEntryOnlyInProportionToACommit() {
        startUsedPair(Profile.createForBacklogs(SHARD_COUNT));
        int totalMillis = 0;
        for (int round = 0; round < 20; round++) {
            submitDeposit(1);
            events.runFor(3);
            submitTransfer();
            for (; countCredits(1) < 2 + round; totalMillis++) {
                submitDeposit(2);
                events.runFor(1);
            }
            events.runFor(20);
        }

        assertThat(totalMillis / 20.0).isLessThan(7);
    }

    /** Delivers the first credit to shard 1, which needs a receipt of its own, and then records the deliveries. */
    private void startUsedPair(Profile profile) {
        startFundedCluster(profile, Release.CURRENT);
        commitTransfers(1, 1);
        commitOperations(1, new LedgerOperation.Deposit(getAccount(1), 1));
        commitOperations(1, new LedgerOperation.Deposit(getAccount(2), 1));
        events.runFor(2500);
        network.observePackets((packet, delivery) -> {
            if (packet.message() instanceof PeerMessage.Deliveries sent) {
                deliveries.add(sent);
            }
        });
    }

    private ActiveFault dropReportsFrom(long index) {
        return network.dropPackets(packet -> packet.message() instanceof RaftMessage.ResultReport report
                && report.shard() == SHARD
                && report.index() >= index);
    }

    private void submitTransfer() {
        LedgerOperation transfer = new LedgerOperation.Transfer(getAccount(SHARD), getAccount(1), 1);
        engine.submitPayment(Payment.create(simulation.context, transfer, 0));
    }

    private void submitDeposit(int shard) {
        engine.submitPayment(Payment.create(simulation.context, new LedgerOperation.Deposit(getAccount(shard), 1), 0));
    }
}
