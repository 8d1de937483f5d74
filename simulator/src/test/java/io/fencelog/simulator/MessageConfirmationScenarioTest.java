package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.ledger.LedgerOperation;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.Request;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader delivers only messages that a majority has computed. */
class MessageConfirmationScenarioTest extends MessageScenario {
    @BeforeEach
    void startThreeShards() {
        startFundedCluster(Release.CURRENT);
    }

    /** Only the diverged leader posts the first amount, and only it refuses the second. */
    @ParameterizedTest
    @CsvSource({"1099511627777, 1", "7, 2"})
    void payeeReceivesOnlyTheCreditsOfTheMajority(long oddAmount, int expectedCount) {
        WrongResults results = new WrongResults(simulation, SHARD);
        SimulatedNode leader = results.divergeLeader();
        results.commitPayment(engine, createTransfer(oddAmount));
        results.commitPayment(engine, createTransfer(20));
        events.runFor(30);
        assertThat(countCredits(1)).isZero();

        results.replaceOutvotedNode(leader);

        awaitCredits(1, expectedCount, 2000);
        assertThat(describePair(1, SHARD).receivedHash())
                .isEqualTo(describePair(SHARD, 1).sentHash());
        assertThat(results.postMissingCredits(1)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void creditIsDeliveredAfterItsConfirmationHasExpired(boolean changesLeader) {
        ActiveFault loss = network.dropPackets(packet -> packet.message() instanceof RaftMessage.ResultReport);
        engine.submitPayment(createTransfer(20));
        events.runFor(4000);
        if (changesLeader) {
            callWithRetries(new Request.TransferLeader(3), SHARD);
            events.runFor(500);
        }
        assertThat(countCredits(1)).isZero();

        loss.heal();

        awaitCredits(1, 1, 200);
    }

    private Payment createTransfer(long amount) {
        return Payment.create(
                simulation.context, new LedgerOperation.Transfer(getAccount(SHARD), getAccount(1), amount), 0);
    }
}
