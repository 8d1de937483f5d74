package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.RecordVerdict;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.Setting;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** An operator abandons keys whose runs are gone. */
class KeyRestorationScenarioTest extends KeyScenario {
    @Test
    void retainedEntriesKeepTheirVerdicts() {
        List<KeyedPayment> payments = commitKeys(50, this::createKeyed);
        KeyedPayment cancelled = createKeyed();
        settle(cancelled.createResolve());
        loseRuns(ALL_NODE_IDS);

        callWithRetries(createAbandonment(51), SHARD);

        for (int leaderId : ALL_NODE_IDS) {
            callWithRetries(new Request.TransferLeader(leaderId), SHARD);
            assertDuplicates(payments);
            assertThat(settle(payments.get(0).createConflictingAppend()))
                    .isEqualTo(RecordVerdict.Status.PAYLOAD_MISMATCH);
            assertThat(settle(cancelled.createAppend())).isEqualTo(RecordVerdict.Status.NEVER);
        }
    }

    @Test
    void paddedKeyThatFormat3LoggedInLowerCaseKeepsItsVerdict() {
        startCluster(Profile.createFixed(1), Release.FORMAT_3);
        List<KeyedPayment> logged = Stream.of("0".repeat(24) + "ab", "0".repeat(10) + "abcdefghjkmnpqrs")
                .map(key -> new KeyedPayment(createPayment(SHARD), key))
                .toList();
        logged.forEach(payment -> settle(payment.createAppend()));
        new Upgrade(simulation).finishUpgrade();
        loseRuns(ALL_NODE_IDS);

        callWithRetries(createAbandonment(2), SHARD);

        assertDuplicates(logged.stream()
                .map(payment -> new KeyedPayment(
                        payment.payment(), payment.idempotencyKey().toUpperCase(Locale.ROOT)))
                .toList());
    }

    @Test
    void paddedKeyOfFormat4KeepsItsSpelling() {
        KeyedPayment logged = new KeyedPayment(createPayment(SHARD), "0".repeat(24) + "ab");
        settle(logged.createAppend());
        loseRuns(ALL_NODE_IDS);

        callWithRetries(createAbandonment(1), SHARD);

        // The checks of a socket's replies allow no INVALID_REQUEST.
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        getReplica(1).serve(new KeyedPayment(logged.payment(), "0".repeat(24) + "AB").createAppend(), reply::complete);
        assertThat(awaitAnswer(reply)).isEqualTo(ErrorCode.INVALID_REQUEST);
    }

    @Test
    void completeRestorationRefusesNoNewKey() {
        commitKeys(5, this::createKeyed);
        loseRuns(ALL_NODE_IDS);

        callWithRetries(createAbandonment(5), SHARD);

        commitKeys(1, this::createKeyed);
    }

    @Test
    void retentionKeepsTheRecordsOfMissingKeys() {
        List<KeyedPayment> payments = commitKeys(300, this::createKeyed);
        loseRuns(ALL_NODE_IDS);
        simulation.operator.setSetting(Setting.RETENTION_BYTES, 1000);
        events.runFor(5000);

        callWithRetries(createAbandonment(300), SHARD);

        simulation.pollUntil("retention-resumes", () -> getReplica(1).getState().getTrimOffset() > 0);
        assertDuplicates(payments);
    }

    @Test
    void waitingCommandIsAnsweredWhenItsLeaderStops() {
        commitKeys(5, this::createKeyed);
        loseRuns(ALL_NODE_IDS);
        CompletableFuture<Reply> reply = new CompletableFuture<>();

        getReplica(1).serve(createAbandonment(5), reply::complete);
        assertThat(reply).isNotDone();
        getReplica(1).halt("the test ends the term");
        crashNodes(List.of(1));
        startNodes(List.of(1));

        callWithRetries(createAbandonment(5), SHARD);
        assertThat(reply).isDone();
    }

    @Test
    void stoppedVoterPreventsTheAbandonment() {
        List<KeyedPayment> payments = commitKeys(5, this::createKeyed);
        loseRuns(List.of(1, 2, 3, 4));

        assertThat(awaitReply(sendCall(1, createAbandonment(5))))
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.message()).contains("nodes [5] may have"));

        startNodes(List.of(5));
        assertDuplicates(payments);
    }

    @Test
    void peerDonatesThePartOfAGapThatItHas() {
        commitKeys(5, this::createKeyed);
        saveSnapshot(5);
        List<String> firstRuns = listRuns(5);
        commitKeys(3, this::createKeyed);
        loseRuns(List.of(1, 2, 3, 4));
        deleteFiles(5, firstRuns);

        startNodes(List.of(5));

        simulation.pollUntil(
                "keys-fetched", () -> getReplica(1).getStatus().keys().missingCount() == 5);
        events.runFor(3000);
        callWithRetries(createAbandonment(8), SHARD);
    }

    @Test
    void delayedCopyAbandonsNoLaterLoss() {
        commitKeys(5, this::createKeyed);
        loseRuns(ALL_NODE_IDS);
        Request delayed = createAbandonment(5);
        callWithRetries(delayed, SHARD);
        callWithRetries(delayed, SHARD);
        events.runFor(3000);
        loseRuns(ALL_NODE_IDS);

        assertThat(awaitReply(sendCall(1, delayed)))
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.FENCED));

        callWithRetries(createAbandonment(getReplica(1).getState().getKeys().getCount()), SHARD);
    }
}
