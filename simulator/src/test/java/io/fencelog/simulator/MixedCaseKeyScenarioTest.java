package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.Command;
import io.fencelog.protocol.IdempotencyKey;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.KeyedBatch;
import io.fencelog.protocol.RecordVerdict;
import io.fencelog.protocol.Reply;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MixedCaseKeyScenarioTest {
    private static final int SHARD = 0;
    private static final String MIXED_CASE_KEY = "3F2504E0-4f89-41D3-9a0c-0305E82C3301";

    private final Simulation simulation =
            new Simulation(Profile.createFixed(1), Scenario.createRandom(), Release.FORMAT_2);
    private final GenerationChecker checker = new GenerationChecker(simulation);
    private final RecoveryOperator operator = new RecoveryOperator(simulation);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void mixedCaseKeyOfFormat2IsADuplicateInEverySpelling(boolean trimsAfterUpgrade) {
        operator.awaitConvergence();
        for (int count = 0; count < 300; count++) {
            checker.awaitReply(
                    SHARD,
                    KeyedPayment.createOrdered(simulation.context, createDeposit())
                            .createAppend());
        }
        Payment payment = createDeposit();
        appendAsSpelled(payment);
        new Upgrade(simulation).restartNodes();
        if (trimsAfterUpgrade) {
            assertThat(checker.awaitReply(SHARD, new Command.Trim(301))).isInstanceOf(Reply.ShardInfo.class);
        }

        for (String spelling : List.of(
                MIXED_CASE_KEY.toLowerCase(Locale.ROOT),
                MIXED_CASE_KEY.toUpperCase(Locale.ROOT),
                MIXED_CASE_KEY.replace('E', 'e'),
                MIXED_CASE_KEY)) {
            RecordVerdict verdict = RecordVerdict.ofFirstRecord(
                    checker.awaitReply(SHARD, new KeyedPayment(payment, spelling).createAppend()));
            assertThat(verdict.status()).isEqualTo(RecordVerdict.Status.DUPLICATE);
            assertThat(verdict.offset()).isEqualTo(300);
        }
    }

    @Test
    void keyWithALaterTimeDoesNotWaitForTheScan() {
        upgradeWithLongLog();
        CompletableFuture<Reply> reply = checker.sendCall(
                SHARD,
                KeyedPayment.createOrdered(simulation.context, createDeposit()).createAppend());
        simulation.context.events().runUntil(() -> reply.isDone() || !isScanning(), 10_000);

        assertThat(isScanning()).isTrue();
        assertThat(reply)
                .isCompletedWithValueMatching(
                        answer -> RecordVerdict.ofFirstRecord(answer).status() == RecordVerdict.Status.APPLIED);
    }

    @Test
    void scanWaitsForNoTickBetweenItsReads() {
        upgradeWithLongLog();
        assertThat(simulation.context.events().runUntil(() -> !isScanning(), 300))
                .isTrue();
    }

    private void upgradeWithLongLog() {
        operator.awaitConvergence();
        Random random = new Random(1);
        for (int count = 0; count < 150; count++) {
            Payment deposit = createDeposit();
            byte[] payload = new byte[200_000];
            random.nextBytes(payload);
            System.arraycopy(deposit.payload(), 0, payload, 0, deposit.payload().length);
            String key = "large-" + count;
            checker.awaitReply(
                    SHARD, KeyedBatch.createAppend(KeyId.of(deposit.key(), key), deposit.key(), payload, key));
        }
        new Upgrade(simulation).restartNodes();
        assertThat(simulation.context.events().runUntil(this::isScanning, 10_000))
                .isTrue();
    }

    private boolean isScanning() {
        return simulation
                .cluster
                .findLeader(SHARD)
                .flatMap(leader -> leader.findReplica(SHARD))
                .filter(replica -> replica.getState().needsSpellingScan())
                .isPresent();
    }

    private Payment createDeposit() {
        return Payment.createDeposit(simulation.context, SHARD, 200);
    }

    /** Logs the record as release 0.4.0 did, under the case-sensitive request ID. */
    private void appendAsSpelled(Payment payment) {
        KeyId id = new IdempotencyKey(payment.key(), MIXED_CASE_KEY)
                .listSpellingIds()
                .get(0);
        SimulatedNode leader = simulation.cluster.findLeader(SHARD).orElseThrow();
        leader.getProcess()
                .submit(node -> leader.findReplica(SHARD)
                        .orElseThrow()
                        .propose(KeyedBatch.createAppend(id, payment.key(), payment.payload(), MIXED_CASE_KEY)));
        simulation.context.events().runFor(1000);
    }
}
