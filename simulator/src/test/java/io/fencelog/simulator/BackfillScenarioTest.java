package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.Committed;
import io.fencelog.api.Never;
import io.fencelog.ledger.LedgerOperation;
import io.fencelog.protocol.Command;
import io.fencelog.replica.Replica;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Transfers that the previous release left uncredited. */
class BackfillScenarioTest extends MessageScenario {
    @BeforeEach
    void startPreviousRelease() {
        startFundedCluster(Release.PREVIOUS);
    }

    @Test
    void creditsContinueAfterThoseOfTheRelay() {
        commitTransfers(1, 10);
        commitTransfers(2, 3000);
        relayCredits(1, 1, 4);

        new Upgrade(simulation).finishUpgrade();
        relayCredits(1, 5, 10);

        awaitCredits(2, 3000, 5000);
        assertThat(countCredits(1)).isEqualTo(10);
        Committed relayed = (Committed) awaitDelivery(1, 4);
        assertThat(relayed.detailsTrimmed()).isFalse();
        assertThat(LedgerOperation.decode(
                        cluster.getHistory(1).getRecord(relayed.offset()).payload()))
                .isEqualTo(new LedgerOperation.Credit(SHARD, 4, getAccount(1), 10));
        assertThat(((Committed) awaitDelivery(1, 5)).detailsTrimmed()).isFalse();
        callWithRetries(new Command.Trim(relayed.offset()), 1);
        assertThat(((Committed) awaitDelivery(1, 3)).detailsTrimmed()).isTrue();
    }

    @Test
    void trimmedTransfersAreSkippedAndBlockNothing() {
        commitTransfers(1, 5);
        commitTransfers(2, 3);
        trimBefore(getEndOffset());
        commitTransfers(1, 2);

        new Upgrade(simulation).finishUpgrade();
        commitTransfers(1, 1);
        commitTransfers(2, 1);

        awaitCredits(1, 3, 5000);
        awaitCredits(2, 1, 5000);
        assertThat(describePair(1, SHARD).skippedCount()).isEqualTo(5);
        assertThat(describePair(2, SHARD).skippedCount()).isEqualTo(3);
        assertThat(awaitDelivery(1, 5)).isInstanceOf(Never.class);
        assertThat(awaitDelivery(1, 6)).isInstanceOf(Committed.class);
    }

    @Test
    void noTrimDeletesATransferWhoseDestinationIsUnreachable() {
        commitTransfers(1, 5);
        commitTransfers(2, 5);
        ActiveFault outage = stopShard(2);
        new Upgrade(simulation).restartNodes();
        awaitCredits(1, 5, 10_000);

        trimBefore(getEndOffset());
        assertThat(getSourceState().getTrimOffset()).isZero();

        outage.heal();
        awaitCredits(2, 5, 10_000);
    }

    @Test
    void upgradeRemovesOnlyTheCheckpointOfTheRelay() {
        commitTransfers(1, 3);
        callWithRetries(new Command.SetCheckpoint("reports", 2), SHARD);
        ALL_NODE_IDS.forEach(
                nodeId -> cluster.getNode(nodeId).findReplica(SHARD).ifPresent(Replica::saveSnapshot));
        events.runFor(1000);

        new Upgrade(simulation).finishUpgrade();

        assertThat(getSourceState().describe().checkpoints()).isEqualTo(Map.of("reports", 2L));
    }

    private void relayCredits(int destination, int firstNumber, int lastNumber) {
        List<LedgerModel.OwedCredit> owed =
                cluster.getHistory(SHARD).getLedger().getOwedCredits(destination);
        owed.subList(firstNumber - 1, lastNumber).forEach(credit -> commitOperations(1, credit.credit()));
    }
}
