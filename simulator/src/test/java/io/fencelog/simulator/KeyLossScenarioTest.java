package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.KeyCursor;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.KeyTimes;
import io.fencelog.protocol.RecordVerdict;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.Setting;
import io.fencelog.storage.keys.KeyChunk;
import io.fencelog.storage.keys.KeyTransfer;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a shard answers and reports once its keys are abandoned. */
class KeyLossScenarioTest extends KeyScenario {
    private static final long HOUR_MILLIS = 3_600_000;

    @Test
    void keysThatAnEarlierReleaseAbandonedAreRestoredWithoutACommand() {
        List<KeyedPayment> payments = commitKeys(20, this::createKeyed);
        loseRuns(ALL_NODE_IDS);

        // As release 1e01aa45 did: the leader stores empty runs, and its followers copy them.
        fillLeaderGaps(transfer -> transfer.abandonGaps(payments.size(), isComplete -> {}));
        assertThat(getReplica(1).needsRecordsForKeys()).isTrue();
        assertThat(getReplica(1).getStatus().problem()).contains("restoring abandoned");

        assertDuplicates(payments);
        commitKeys(1, this::createKeyed);
        callWithRetries(new Request.TransferLeader(2), SHARD);
        assertThat(getReplica(2).needsRecordsForKeys()).isFalse();
        callWithRetries(createAbandonment(payments.size()), SHARD);
        commitKeys(1, this::createKeyed);
    }

    @Test
    void keysThatAnEarlierReleaseAbandonedOnlyOnAFollowerAreRestored() {
        List<KeyedPayment> firstPayments = commitKeys(1, this::createKeyed);
        ALL_NODE_IDS.forEach(this::saveSnapshot);
        List<List<String>> firstRuns = ALL_NODE_IDS.stream().map(this::listRuns).toList();
        List<KeyedPayment> secondPayments = commitKeys(1, this::createKeyed);
        KeyedPayment cancelled = createKeyed();
        settle(cancelled.createResolve());
        ALL_NODE_IDS.forEach(this::saveSnapshot);
        crashNodes(ALL_NODE_IDS);

        // Node 5 abandons all keys, and the other nodes only the first.
        deleteFiles(5, listRuns(5));
        startNodes(List.of(5));
        events.runFor(1000);
        fillGaps(cluster.getNode(5), transfer -> transfer.abandonGaps(3, isComplete -> {}));
        crashNodes(List.of(5));
        List<Integer> otherIds = List.of(1, 2, 3, 4);
        otherIds.forEach(nodeId -> deleteFiles(nodeId, firstRuns.get(nodeId - 1)));
        startNodes(otherIds);
        commitPayments(1);
        fillLeaderGaps(transfer -> transfer.abandonGaps(1, isComplete -> {}));
        commitKeys(1, this::createKeyed);
        startNodes(List.of(5));
        events.runFor(3000);

        callWithRetries(new Request.TransferLeader(5), SHARD);

        assertThat(cluster.findLeader(SHARD).orElseThrow().id).isEqualTo(5);
        assertDuplicates(secondPayments);
        assertDuplicates(firstPayments);
        assertThat(settle(cancelled.createAppend())).isEqualTo(RecordVerdict.Status.NEVER);
    }

    @Test
    void commandLogsTheLossOfTrimmedKeysThatAnEarlierReleaseAbandoned() {
        KeyedPayment payment = commitKeys(1, this::createKeyed).get(0);
        loseTrimmedKey(payment);
        fillLeaderGaps(transfer -> transfer.abandonGaps(1, isComplete -> {}));
        commitKeys(1, this::createKeyed);

        callWithRetries(createAbandonment(1), SHARD);

        assertThat(awaitAnswer(sendCall(1, payment.createAppend()))).isEqualTo(ErrorCode.HISTORY_LOST);
        acceptLoss();
        callWithRetries(createAbandonment(1), SHARD);
        commitKeys(1, this::createKeyed);
    }

    @Test
    void commandRestoresAbandonedKeysThatAMergeHasHidden() {
        simulation.operator.setSetting(Setting.KEY_RETENTION_MILLIS, HOUR_MILLIS);
        simulation.pollUntil(
                "keys-expire", () -> getReplica(1).getState().getKeys().getHorizonMillis() > 0);
        List<KeyedPayment> payments = commitKeys(3, this::createKeyed);
        loseRuns(ALL_NODE_IDS);
        // A merge of release 1e01aa45 raises the horizon of the empty run, and sets no flag.
        byte[] chunk =
                new KeyChunk(new KeyCursor(0, payments.size(), KeyId.MIN), KeyId.MIN, true, 1, new byte[0]).encode();
        fillLeaderGaps(transfer -> transfer.importChunk(chunk, isStored -> {}));

        callWithRetries(createAbandonment(payments.size()), SHARD);

        assertDuplicates(payments);
    }

    @Test
    void lookupAndStatusReportTheLossUntilItIsAccepted() {
        KeyedPayment payment = commitKeys(1, this::createKeyed).get(0);
        abandonTrimmedKey(payment);

        assertThat(awaitAnswer(sendCall(1, payment.createLookup()))).isEqualTo(ErrorCode.HISTORY_LOST);
        assertThat(getStatus(1).problems()).anyMatch(problem -> problem.contains("acceptedKeyLossMillis"));

        acceptLoss();
        assertThat(awaitReply(sendCall(1, createKeyed().createLookup()))).isInstanceOf(Reply.Done.class);
        assertThat(getStatus(1).problems()).noneMatch(problem -> problem.contains("acceptedKeyLossMillis"));
    }

    @Test
    void keyFromAClockThatIsAheadDoesNotCountAsNew() {
        long timeMillis = getWallMillis() + 100_000;
        KeyedPayment payment = commitKeys(1, () -> createKeyedAt(timeMillis)).get(0);
        abandonTrimmedKey(payment);
        assertThat(timeMillis - getWallMillis()).isGreaterThan(60_000);
        events.runFor(timeMillis - getWallMillis());

        assertThat(awaitAnswer(sendCall(1, payment.createAppend()))).isEqualTo(ErrorCode.HISTORY_LOST);

        // A refused key with a later time does not extend the refusals.
        assertThat(awaitAnswer(
                        sendCall(1, createKeyedAt(timeMillis + HOUR_MILLIS).createAppend())))
                .isEqualTo(ErrorCode.HISTORY_LOST);
        events.runFor(61_000);
        commitKeys(1, this::createOrdered);
    }

    @Test
    void createdAtMillisCountsAsTheTimeOfAnAbandonedKey() {
        KeyedPayment unsent = createKeyed().withTime(getWallMillis());
        long timeMillis = getWallMillis() + 100_000;
        KeyedPayment payment =
                commitKeys(1, () -> createKeyed().withTime(timeMillis)).get(0);
        abandonTrimmedKey(payment);
        events.runFor(timeMillis - getWallMillis());

        assertThat(awaitAnswer(sendCall(1, payment.createAppend()))).isEqualTo(ErrorCode.HISTORY_LOST);
        events.runFor(61_000);
        commitKeys(1, () -> createKeyed().withTime(getWallMillis()));
        acceptLoss();
        assertThat(awaitAnswer(sendCall(1, unsent.createAppend()))).isEqualTo(ErrorCode.HISTORY_LOST);
    }

    @Test
    void acceptedLossStillRefusesAKeyFromBeforeTheAbandonment() {
        KeyedPayment unsent = createOrdered();
        KeyedPayment payment = commitKeys(1, this::createOrdered).get(0);
        abandonTrimmedKey(payment);

        acceptLoss();

        assertThat(List.of(payment.createAppend(), payment.createResolve(), payment.createLookup()))
                .allMatch(request -> awaitAnswer(sendCall(1, request)) == ErrorCode.HISTORY_LOST);
        assertThat(settle(new Request.Replay(unsent.createAppend()))).isEqualTo(RecordVerdict.Status.APPLIED);
        commitKeys(1, this::createOrdered);
    }

    @Test
    void expiredCancellationInACompleteLogIsNoLoss() {
        List<KeyedPayment> payments = commitKeys(1, this::createKeyed);
        KeyedPayment cancelled = createKeyedAt(getWallMillis() - 2 * HOUR_MILLIS);
        settle(cancelled.createResolve());
        commitKeys(1, this::createKeyed);
        simulation.operator.setSetting(Setting.KEY_RETENTION_MILLIS, HOUR_MILLIS);
        simulation.pollUntil(
                "key-expired", () -> getReplica(1).getState().getKeys().getHorizonMillis() > 0);
        loseRuns(ALL_NODE_IDS);

        callWithRetries(createAbandonment(3), SHARD);

        assertDuplicates(payments);
        commitKeys(1, this::createKeyed);
    }

    private void fillLeaderGaps(Consumer<KeyTransfer> action) {
        fillGaps(cluster.findLeader(SHARD).orElseThrow(), action);
    }

    private void fillGaps(SimulatedNode node, Consumer<KeyTransfer> action) {
        NodeProcess process = node.getProcess();
        process.submit(unused -> action.accept(
                Objects.requireNonNull(process.getStorage().getShards().get(SHARD))
                        .getKeyIndex()
                        .getTransfer()));
        simulation.waitUntil("gaps-filled", () -> getReplica(node.id).hasAllKeys());
    }

    private void abandonTrimmedKey(KeyedPayment payment) {
        loseTrimmedKey(payment);
        callWithRetries(createAbandonment(1), SHARD);
        events.runFor(1000);
    }

    private void loseTrimmedKey(KeyedPayment payment) {
        simulation.abandonedKeyIds.add(payment.getRequestId());
        ALL_NODE_IDS.forEach(this::saveSnapshot);
        trimBefore(getEndOffset());
        ALL_NODE_IDS.forEach(this::saveSnapshot);
        // The WAL reuses the files that held the record.
        IntStream.range(0, 200).forEach(unused -> commitPayments(1));
        loseRuns(ALL_NODE_IDS);
    }

    private void acceptLoss() {
        simulation.operator.setSetting(Setting.ACCEPTED_KEY_LOSS_MILLIS, getWallMillis());
        events.runFor(1000);
    }

    private KeyedPayment createKeyedAt(long timeMillis) {
        return new KeyedPayment(createPayment(SHARD), KeyTimes.createOrderedKey(timeMillis, new UUID(1, 2)));
    }

    private long getWallMillis() {
        return SimulatedClock.getTrueWallMillis(events);
    }
}
