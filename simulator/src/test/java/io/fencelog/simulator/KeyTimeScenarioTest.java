package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.ErrorCode;
import io.fencelog.backup.Backup;
import io.fencelog.backup.BackupOptions;
import io.fencelog.ledger.LedgerOperation;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.KeyTimes;
import io.fencelog.protocol.KeyedBatch;
import io.fencelog.protocol.RecordVerdict.Status;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.Setting;
import io.fencelog.storage.disk.MemoryDisk;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Keys that expire by {@code createdAtMillis}. Each test starts with {@code requireKeyTime}, and without a retention. */
class KeyTimeScenarioTest extends KeyScenario {
    private static final long ACCOUNT = LedgerModel.findAccounts(SHARD, 1)[0];

    @BeforeEach
    void requireTimes() {
        changeSetting(Setting.REQUIRE_KEY_TIME, 1);
    }

    @Test
    void expiredKeysLeaveTheDiskAndNoLeaderPaysThemAgain() {
        KeyedPayment paid = commitKeys(100, this::createTimed).get(0);
        KeyedPayment cancelled = createTimed();
        assertThat(settle(cancelled.createResolve())).isEqualTo(Status.NEVER);
        ALL_NODE_IDS.forEach(this::saveSnapshot);
        long storedBytes = getReplica(1).getKeyIndex().getUsage().diskBytes();
        expireKeysSoFar();
        assertThat(getReplica(1).getKeyIndex().getUsage().diskBytes()).isLessThan(storedBytes / 2);

        setRetention(0);
        changeSetting(Setting.REQUIRE_KEY_TIME, 0);
        ALL_NODE_IDS.forEach(this::saveSnapshot);
        crashNodes(ALL_NODE_IDS);
        startNodes(ALL_NODE_IDS);
        for (int leaderId : List.of(2, 3)) {
            callWithRetries(new Request.TransferLeader(leaderId), SHARD);
            for (KeyedPayment payment : List.of(paid, cancelled)) {
                assertAnswers(payment, ErrorCode.KEY_EXPIRED);
                assertAnswers(payment.withTime(KeyTimes.NO_TIME), ErrorCode.INVALID_REQUEST);
            }
        }
        assertDuplicates(commitKeys(1, this::createTimed));
    }

    @Test
    void restoredClusterPaysNeitherAnExpiredNorARetainedKeyAgain() throws IOException {
        KeyedPayment expired = commitKeys(100, this::createTimed).get(0);
        ALL_NODE_IDS.forEach(this::saveSnapshot);
        expireKeysSoFar();
        setRetention(3_600_000);
        KeyedPayment retained = commitKeys(1, this::createTimed).get(0);
        Backup backup = new BackupProcess(
                        simulation, new MemoryDisk(), new BackupOptions(false, Generation.UNSPECIFIED, 1 << 20))
                .awaitBackup();

        RestoredCluster restored = new RestoredCluster(simulation, backup, 3, 3);
        restored.checkRestore();

        long endOffset = restored.getState(SHARD).getEndOffset();
        assertThat(List.of(
                        expired.createAppend(),
                        expired.createResolve(),
                        expired.withTime(KeyTimes.NO_TIME).createAppend(),
                        retained.createAppend()))
                .map(request -> awaitAnswer(CompletableFuture.completedFuture(restored.callShard(SHARD, request))))
                .containsExactly(
                        ErrorCode.KEY_EXPIRED, ErrorCode.KEY_EXPIRED, ErrorCode.INVALID_REQUEST, Status.DUPLICATE);
        assertThat(restored.getState(SHARD).getEndOffset()).isEqualTo(endOffset);
    }

    @Test
    void endedSenderOfAnExpiredKeyIsNotToldThatItWasFenced() {
        KeyedPayment paid = commitKeys(1, this::createTimed).get(0);
        callWithRetries(new Command.Close(SESSION), SHARD);
        expireKeysSoFar();

        assertThat(callOnce(KeyedBatch.addSender(paid.createAppend(), SESSION))).isEqualTo(ErrorCode.KEY_EXPIRED);
    }

    @Test
    void onlyKeysThatWereStoredUnderTheSettingExpire() {
        assertAnswers(createKeyed(), ErrorCode.INVALID_REQUEST);
        commitKeys(1, this::createOrdered);
        changeSetting(Setting.REQUIRE_KEY_TIME, 0);
        KeyedPayment timed = commitKeys(1, this::createTimed).get(0);
        KeyedPayment cancelled = createTimed();
        settle(cancelled.createResolve());
        KeyedPayment unsent = createTimed();
        expireKeysSoFar();

        assertAnswers(timed, Status.DUPLICATE);
        assertAnswers(cancelled, Status.NEVER);
        assertAnswers(unsent, ErrorCode.KEY_EXPIRED);
        KeyedPayment untimed = commitKeys(1, this::createKeyed).get(0);
        changeSetting(Setting.REQUIRE_KEY_TIME, 1);
        assertAnswers(untimed, Status.DUPLICATE);
        assertAnswers(untimed.withTime(timed.createdAtMillis()), Status.DUPLICATE);
    }

    @Test
    void onlyAnAppendComparesTimesAndNoTimeNarrowsALookup() {
        setRetention(3_600_000);
        KeyedPayment paid = commitKeys(1, this::createTimed).get(0);
        KeyedPayment ancient = paid.withTime(paid.createdAtMillis() - SimulatedClock.YEAR_MILLIS);

        assertThat(callOnce(ancient.createAppend())).isEqualTo(Status.PAYLOAD_MISMATCH);
        assertThat(List.of(ancient.createResolve(), ancient.createLookup()))
                .map(this::callOnce)
                .containsOnly(Status.DUPLICATE);
        assertAnswers(paid.withTime(KeyTimes.NO_TIME), Status.DUPLICATE);
    }

    @Test
    void keyOutlastsBothItsOwnTimeAndItsLoggedTime() {
        KeyedPayment late = createTimed();
        KeyedPayment early = createTimed().withTime(late.createdAtMillis() + 3_600_000);
        settle(early.createAppend());
        setRetention(30_000);
        events.runFor(20_000);
        assertThat(settle(late.createAppend())).isEqualTo(Status.APPLIED);

        simulation.pollUntil("time-expires", () -> getHorizonMillis() > late.createdAtMillis() + 5000);

        assertDuplicates(List.of(late, early));
    }

    @Test
    void applyRefusesWhatExpiredAfterItsLookup() {
        KeyedPayment payment = createTimed();
        CompletableFuture<Reply> append = new CompletableFuture<>();
        cluster.getNode(1).getProcess().submit(node -> {
            getReplica(1).propose(new Command.ExpireKeys(payment.createdAtMillis() + 2, 1));
            getReplica(1).serve(payment.createAppend(), append::complete);
        });

        assertThat(awaitAnswer(append)).isEqualTo(ErrorCode.KEY_EXPIRED);
    }

    @Test
    void jumpOfEveryClockExpiresNoKey() {
        setRetention(60_000);
        KeyedPayment payment = commitKeys(1, this::createTimed).get(0);
        cluster.getNodes().forEach(node -> node.clock.shiftWallClock(SimulatedClock.YEAR_MILLIS));
        events.runFor(10_000);

        assertAnswers(payment, Status.DUPLICATE);
    }

    @Test
    void reusedKeyKeepsItsLaterVerdictAlsoAfterARestoration() {
        // With these limits, the whole log is one chunk.
        startCluster(Profile.createForBacklogs(1));
        requireTimes();
        KeyedPayment first = commitKeys(1, this::createTimed).get(0);
        KeyedPayment second = reuseKey(first);
        assertThat(settle(second.createAppend())).isEqualTo(Status.APPLIED);
        saveSnapshot(1);
        assertThat(getReplica(1).getKeyIndex().hasAbandonedKeys()).isFalse();
        assertDuplicates(List.of(second));

        loseRuns(ALL_NODE_IDS);
        callWithRetries(createAbandonment(2), SHARD);

        assertDuplicates(List.of(second));
        assertThat(callOnce(second.withTime(first.createdAtMillis()).createAppend()))
                .isEqualTo(Status.PAYLOAD_MISMATCH);
        expireKeysSoFar();
        assertAnswers(second, ErrorCode.KEY_EXPIRED);
    }

    @Test
    void fenceWithALaterTimeAnswersNoNeverToThePaidRequest() {
        KeyedPayment paid = commitKeys(1, this::createTimed).get(0);
        assertThat(settle(reuseKey(paid).createResolve())).isEqualTo(Status.NEVER);

        assertAnswers(paid, ErrorCode.KEY_EXPIRED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keyOfAnOpenHoldDoesNotExpire(boolean isOrdered) {
        Payment payment = Payment.create(simulation.context, new LedgerOperation.Hold(ACCOUNT, 1, 20_000, null), 0);
        KeyedPayment hold = isOrdered
                ? KeyedPayment.createOrdered(simulation.context, payment)
                : KeyedPayment.createTimed(simulation.context, payment);
        settle(hold.createAppend());
        commitKeys(100, this::createTimed);
        saveSnapshot(1);
        expireKeysSoFar();
        assertAnswers(hold, Status.DUPLICATE);

        events.runFor(20_000);

        assertAnswers(hold, ErrorCode.KEY_EXPIRED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void leaderThatLacksKeysDoesNotReportTheKeyOfAnOpenHoldAsExpired(boolean keepsRunWithHorizon) {
        Payment payment = Payment.create(simulation.context, new LedgerOperation.Hold(ACCOUNT, 1, 600_000, null), 0);
        KeyedPayment hold = KeyedPayment.createOrdered(simulation.context, payment);
        settle(hold.createAppend());
        ALL_NODE_IDS.forEach(this::saveSnapshot);
        commitKeys(1, this::createOrdered);
        ALL_NODE_IDS.forEach(this::saveSnapshot);
        expireKeysSoFar();
        loseRuns(ALL_NODE_IDS, name -> !keepsRunWithHorizon || name.endsWith("_0_1"));

        assertAnswers(hold, ErrorCode.UNAVAILABLE);

        callWithRetries(createAbandonment(2), SHARD);
        assertThat(settle(hold.createAppend())).isEqualTo(Status.DUPLICATE);
    }

    @Test
    void voidOfAnAbsentHoldNeedsTheTimeOfThatHold() {
        KeyedPayment hold = KeyedPayment.createTimed(
                simulation.context,
                Payment.create(simulation.context, new LedgerOperation.Hold(ACCOUNT, 1, 1000, null), 0));
        // The checks of a socket's replies would take this for a refusal of the void's own key.
        CompletableFuture<Reply> refusal = new CompletableFuture<>();
        getReplica(1).serve(createVoid(hold.withTime(KeyTimes.NO_TIME)), refusal::complete);
        assertThat(awaitAnswer(refusal)).isEqualTo(ErrorCode.INVALID_REQUEST);

        assertThat(settle(createVoid(hold))).isEqualTo(Status.APPLIED);

        assertThat(settle(hold.createAppend())).isEqualTo(Status.NEVER);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deposedLeaderDoesNotRefuseASettledKeyAsAbsent(boolean isVoid) {
        LedgerOperation operation = isVoid
                ? new LedgerOperation.VoidHold(ACCOUNT, "auth", null, SimulatedClock.getTrueWallMillis(events))
                : new LedgerOperation.Deposit(ACCOUNT, 1);
        KeyedPayment payment =
                KeyedPayment.createTimed(simulation.context, Payment.create(simulation.context, operation, 0));
        restrictCandidates(List.of(2));
        network.dropPackets(packet -> packet.isBetweenNodes() && packet.hasEndpoint(1));
        simulation.waitUntil("node-2-serves", () -> getReplica(2).isServing());
        assertThat(awaitAnswer(sendCall(2, payment.createAppend()))).isEqualTo(Status.APPLIED);
        assertThat(getReplica(1).isServing()).isTrue();

        KeyedPayment untimed = payment.withTime(KeyTimes.NO_TIME);
        List<CompletableFuture<Reply>> calls =
                List.of(sendCall(1, untimed.createAppend()), sendCall(1, untimed.createResolve()));

        assertThat(calls).map(this::awaitAnswer).containsOnly(ErrorCode.NO_QUORUM);
        assertThat(settle(untimed.createAppend())).isEqualTo(Status.DUPLICATE);
    }

    private Request createVoid(KeyedPayment hold) {
        LedgerOperation operation =
                new LedgerOperation.VoidHold(ACCOUNT, hold.idempotencyKey(), null, hold.createdAtMillis());
        return KeyedPayment.createTimed(simulation.context, Payment.create(simulation.context, operation, 0))
                .createAppend();
    }

    private KeyedPayment createTimed() {
        return KeyedPayment.createTimed(simulation.context, createPayment(SHARD));
    }

    /** Expires {@code payment}, and returns a new payment with its key. */
    private KeyedPayment reuseKey(KeyedPayment payment) {
        events.runFor(100);
        Command expiry = new Command.ExpireKeys(payment.createdAtMillis() + 51, 1);
        cluster.getNode(1).getProcess().submit(node -> getReplica(1).propose(expiry));
        simulation.waitUntil("key-expires", () -> getHorizonMillis() > payment.createdAtMillis());
        events.runFor(100);
        cluster.getHistory(SHARD).forgetKey(payment.getRequestId());
        Payment next = Payment.create(
                simulation.context, LedgerOperation.decode(payment.payment().payload()), 0);
        return new KeyedPayment(next, payment.idempotencyKey(), SimulatedClock.getTrueWallMillis(events));
    }

    private void expireKeysSoFar() {
        long nowMillis = SimulatedClock.getTrueWallMillis(events);
        setRetention(2000);
        simulation.pollUntil("keys-expire", () -> getHorizonMillis() > nowMillis + 500);
        events.runFor(500);
    }

    private void assertAnswers(KeyedPayment payment, Object expected) {
        assertThat(List.of(payment.createAppend(), payment.createResolve(), payment.createLookup()))
                .map(this::callOnce)
                .containsOnly(expected);
    }

    private Object callOnce(Request request) {
        return awaitAnswer(sendCall(cluster.findLeader(SHARD).orElseThrow().id, request));
    }
}
