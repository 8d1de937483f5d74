package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.Committed;
import io.fencelog.ledger.Accounts;
import io.fencelog.ledger.CreditMatch;
import io.fencelog.ledger.CreditOrigin;
import io.fencelog.ledger.CreditTotals;
import io.fencelog.ledger.LedgerOperation;
import io.fencelog.ledger.LedgerOperation.Credit;
import io.fencelog.ledger.LedgerQuery;
import io.fencelog.ledger.LedgerStatus;
import io.fencelog.ledger.MissingCredits;
import io.fencelog.node.delivery.DeliveryStatus;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.KeyedBatch;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Pair numbers that the destination has received for something other than the source's transfer. */
class DisplacedCreditScenarioTest extends MessageScenario {
    /** Only a diverged leader posts this amount. */
    private static final long UNFUNDED_AMOUNT = (1L << 40) + 1;

    /** Only a diverged leader refuses this amount. */
    private static final long REFUSED_AMOUNT = 7;

    private WrongResults results;

    @BeforeEach
    void startThreeShards() {
        startFundedCluster(Release.CURRENT);
        results = new WrongResults(simulation, SHARD);
    }

    /** The final checks of a scenario permit no credit without a transfer. */
    @AfterEach
    void replaceCluster() {
        startDefaultCluster();
    }

    @Test
    void acknowledgementOnAnUnusedPairHaltsNoCorrectReplica() {
        commitOnDivergedLeader(UNFUNDED_AMOUNT, UNFUNDED_AMOUNT);
        commitAmounts(20);

        checkPairStopped(1);
        resumeAndPost(1L);
    }

    @Test
    void creditsThatArrivedUnderHigherNumbersAreNotPaidAgain() {
        commitAmounts(2);
        events.runFor(2000);
        commitOnDivergedLeader(UNFUNDED_AMOUNT, 20, 20);
        commitAmounts(20);
        checkPairStopped(4);
        SimulatedCreditCalls calls = new SimulatedCreditCalls(simulation);

        results.resumeMessages();
        events.runFor(1000);

        CreditMatch match =
                calls.awaitResult(calls.matchCredits(List.of(new MissingCredits(SHARD, 1, 2, 4)), SHARD_COUNT));
        assertThat(match.unpaid()).containsExactly(new Credit(SHARD, 4, getAccount(1), 20));
        assertThat(match.findRemainingRanges()).containsExactly(new MissingCredits(SHARD, 1, 4, 4));
        assertThat(calls.awaitResult(calls.postMissingCredit(new Credit(SHARD, 4, getAccount(1), 21), SHARD_COUNT)))
                .isEqualTo(LedgerStatus.MALFORMED);
        resumeAndPost(4L);
    }

    @Test
    void unpaidCreditIsPostedAlthoughEarlierRecordsAreTrimmed() {
        callWithRetries(
                KeyedBatch.createAppend(
                        KeyId.of(Accounts.getKey(getAccount(1)), "earlier"),
                        Accounts.getKey(getAccount(1)),
                        new LedgerOperation.Deposit(getAccount(1), 1).encode(),
                        "earlier"),
                1);
        callWithRetries(new Command.Trim(cluster.getHistory(1).getEndOffset()), 1);
        SimulatedCreditCalls calls = new SimulatedCreditCalls(simulation);
        assertThat(calls.awaitResult(calls.describe(1)).trimOffset()).isPositive();
        commitOnDivergedLeader(REFUSED_AMOUNT, 20);
        checkPairStopped(1);
        results.resumeMessages();

        assertThat(results.postMissingCredits(1)).containsExactly(1L);
    }

    @Test
    void unpaidCreditIsPostedAlthoughAnEarlierMissingRangeIsTrimmed() {
        commitOnDivergedLeader(REFUSED_AMOUNT, 20);
        checkPairStopped(1);
        results.resumeMessages();
        commitAmounts(20);
        events.runFor(3000);
        for (int shard : List.of(SHARD, 1)) {
            callWithRetries(new Command.Trim(cluster.getHistory(shard).getEndOffset()), shard);
        }
        results = new WrongResults(simulation, SHARD);
        commitOnDivergedLeader(REFUSED_AMOUNT, 20);
        checkPairStopped(4);
        results.resumeMessages();

        assertThat(results.postMissingCredits(1)).containsExactly(4L);
    }

    @ParameterizedTest
    @ValueSource(ints = {SHARD, 1})
    void disputedCreditIsNotPaidAgainAfterATrim(int trimmedShard) {
        commitOnDivergedLeader(REFUSED_AMOUNT, 20);
        checkPairStopped(1);
        results.resumeMessages();
        events.runFor(3000);
        SimulatedCreditCalls calls = new SimulatedCreditCalls(simulation);
        long endOffset = cluster.getHistory(trimmedShard).getEndOffset();
        callWithRetries(new Command.Trim(endOffset), trimmedShard);
        assertThat(calls.awaitResult(calls.describe(trimmedShard)).trimOffset()).isEqualTo(endOffset);
        long recordCount = cluster.getHistory(1).getEndOffset();

        assertThat(calls.awaitResult(calls.postMissingCredit(new Credit(SHARD, 2, getAccount(1), 20), SHARD_COUNT)))
                .isEqualTo(LedgerStatus.DISPUTED);
        assertThat(cluster.getHistory(1).getEndOffset()).isEqualTo(recordCount);
    }

    /** The credits of pair numbers 3 and 4 arrive as 2 and 3. The trim keeps them both, or only the last. */
    @ParameterizedTest
    @CsvSource({"2, OK", "1, DISPUTED"})
    void trimOfEarlierCreditsBlocksPaymentOnlyIfOneIsDisputed(int retainedCount, LedgerStatus expectedStatus) {
        commitAmounts(2);
        events.runFor(2000);
        commitOnDivergedLeader(REFUSED_AMOUNT, 20, 20);
        checkPairStopped(2);
        results.resumeMessages();
        events.runFor(3000);
        SimulatedCreditCalls calls = new SimulatedCreditCalls(simulation);
        RecordHistory history = cluster.getHistory(1);
        long[] creditOffsets = LongStream.range(0, history.getEndOffset())
                .filter(offset -> CreditOrigin.of(history.getRecord(offset)).isPresent())
                .toArray();
        long trimOffset = creditOffsets[creditOffsets.length - retainedCount];
        callWithRetries(new Command.Trim(trimOffset), 1);
        assertThat(calls.awaitResult(calls.describe(1)).trimOffset()).isEqualTo(trimOffset);

        assertThat(calls.awaitResult(calls.postMissingCredit(new Credit(SHARD, 3, getAccount(1), 20), SHARD_COUNT)))
                .isNotEqualTo(LedgerStatus.OK);
        assertThat(calls.awaitResult(
                        calls.postMissingCredit(new Credit(SHARD, 2, getAccount(1), REFUSED_AMOUNT), SHARD_COUNT)))
                .isEqualTo(expectedStatus);
    }

    @Test
    void creditThatArrivedUnderALowerNumberIsNotSentAgain() {
        commitOnDivergedLeader(REFUSED_AMOUNT, 20);

        checkPairStopped(1);
        resumeAndPost(1L);
    }

    /** With 300 transfers at a time, the old stream ends inside a spilled chunk. */
    @ParameterizedTest
    @CsvSource({"1, true", "300, true", "1, false", "300, false"})
    void resumeBeforeAnyReceiptDisputesOnlyDifferentMessages(int laterCount, boolean displaced) {
        if (displaced) {
            commitOnDivergedLeader(UNFUNDED_AMOUNT);
        }
        ActiveFault silence = network.dropPackets(packet -> packet.message() instanceof PeerMessage.Receipts);
        commitAmounts(20);
        results.resumeMessages();
        for (int round = 0; round < 2; round++) {
            commitTransfers(1, laterCount);
            events.runFor(2500);
        }

        silence.heal();

        awaitCredits(1, 1 + 2 * laterCount, 5000);
        assertThat(describePair(1, SHARD).skippedCount()).isEqualTo(displaced ? 1 : 0);
        assertThat(results.postMissingCredits(1)).isEqualTo(displaced ? List.of(1L) : List.of());
    }

    @ParameterizedTest
    @CsvSource({"0, 1, 1", "0, 3, 1", "0, 1, 3", "1, 1, 1", "1, 3, 1"})
    void creditOfRelease030WithoutATransferHidesNoLaterTransfer(int relayedCount, int batchSize, int batchCount) {
        startFundedCluster(Release.PREVIOUS);
        if (relayedCount > 0) {
            commitAmounts(5);
            commitOperations(1, new Credit(SHARD, 1, getAccount(1), 5));
        }
        commitOperations(
                1,
                new Credit(
                        SHARD,
                        relayedCount + 1,
                        cluster.getHistory(1).getLedger().getAccount(1),
                        batchSize));
        new Upgrade(simulation).finishUpgrade();
        results = new WrongResults(simulation, SHARD);
        commitPayments(1);

        for (int batch = 0; batch < batchCount; batch++) {
            commitTransfers(1, batchSize);
        }

        checkPairStopped(relayedCount + 1);
        assertThat(findStoppedPairs()).singleElement().asString().contains("messages resume --shard 0");
        results.resumeMessages();
        assertThat(results.postMissingCredits(1)).hasSize(batchSize * batchCount);
        assertThat(findStoppedPairs()).isEmpty();
    }

    private List<String> findStoppedPairs() {
        SimulatedCreditCalls calls = new SimulatedCreditCalls(simulation);
        return calls.awaitResult(calls.findStoppedPairs(IntStream.range(0, SHARD_COUNT)
                .mapToObj(shard -> CreditTotals.decode(
                        calls.query(shard, LedgerQuery.encodeCreditTotals()).join()))
                .toList()));
    }

    /** The leader logs its acknowledgements before it is outvoted. Node 3 then leads, so that receipts cross the network. */
    private void commitOnDivergedLeader(long... amounts) {
        ActiveFault silence = network.dropPackets(packet -> packet.message() instanceof PeerMessage.HashReport);
        SimulatedNode leader = results.divergeLeader();
        for (long amount : amounts) {
            results.commitPayment(
                    engine,
                    Payment.create(
                            simulation.context,
                            new LedgerOperation.Transfer(getAccount(SHARD), getAccount(1), amount),
                            0));
            results.releaseUnconfirmedMessages(leader);
        }
        events.runFor(2500);
        silence.heal();
        results.replaceOutvotedNode(leader);
        callWithRetries(new Request.TransferLeader(3), SHARD);
    }

    private void commitAmounts(long... amounts) {
        for (long amount : amounts) {
            commitOperations(1, new LedgerOperation.Transfer(getAccount(SHARD), getAccount(1), amount));
        }
    }

    private void checkPairStopped(long pairNumber) {
        events.runFor(3000);
        assertThat(getStatus(getLeaderId(SHARD)).messages().stoppedPairs())
                .containsExactly(new DeliveryStatus.StoppedPair(SHARD, 1));
        assertThat(awaitReply(sendCall(getLeaderId(SHARD), new Request.AwaitDelivery(1, pairNumber, 0))))
                .isInstanceOf(Reply.Failure.class);
    }

    /** Also requires that the pair delivers again. */
    private void resumeAndPost(Long... expectedNumbers) {
        results.resumeMessages();
        assertThat(results.postMissingCredits(1)).containsExactly(expectedNumbers);
        commitAmounts(100);
        assertThat(awaitDelivery(1, describePair(SHARD, 1).sentCount())).isInstanceOf(Committed.class);
        assertThat(results.postMissingCredits(1)).isEmpty();
    }
}
