package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.RequestId;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.RecordVerdict;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.SessionId;
import io.fencelog.protocol.Setting;
import io.fencelog.replica.Replica;
import io.fencelog.replica.state.RecoveryStage;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LostExpiryScenarioTest extends LostKeyScenario {
    @Test
    void openingThatFollowsTheEndOfTheOrphanSearchInOneEntryIsRefused() {
        stopSurvivor();
        loseHistory();
        assertThat(getState().getRecoveryStage()).isEqualTo(RecoveryStage.ORPHANS);
        Replica leader = operator.findOpenLeader(SHARD).orElseThrow();
        CompletableFuture<Reply> reply = new CompletableFuture<>();

        leader.propose(new Command.FinishOrphans(getState().getLostGeneration()));
        leader.serve(new Command.ReconcileKeys(getState().getLostGeneration(), 0), reply::complete);

        simulation.waitUntil("call-answered", reply::isDone);
        assertThat(reply.join()).isInstanceOf(Reply.Failure.class);
    }

    @ParameterizedTest
    @ValueSource(longs = {20_000, 3_600_000, 0})
    void keyThatExpiredInTheLostHistoryCannotCommit(long laterRetentionMillis) {
        changeSetting(Setting.KEY_RETENTION_MILLIS, 20_000);
        KeyedPayment expired = createPayment();
        stopSurvivor();
        KeyedPayment lost = commitPayment();
        simulation.context.events().runFor(25_000);
        assertThat(awaitAnswer(expired.createAppend())).isEqualTo(ErrorCode.KEY_EXPIRED);
        KeyedPayment recent = createPayment();

        loseHistory();
        changeSetting(Setting.KEY_RETENTION_MILLIS, laterRetentionMillis);
        assertThat(awaitAnswer(new Request.Replay(lost.createAppend()))).isEqualTo(RecordVerdict.Status.APPLIED);
        operator.reconcileKeys();

        boolean isRetentionUnchanged = laterRetentionMillis == 20_000;
        assertThat(awaitAnswer(expired.createAppend()))
                .isEqualTo(isRetentionUnchanged ? ErrorCode.KEY_EXPIRED : ErrorCode.HISTORY_LOST);
        assertThat(awaitAnswer(lost.createAppend()))
                .isEqualTo(isRetentionUnchanged ? ErrorCode.KEY_EXPIRED : RecordVerdict.Status.DUPLICATE);
        assertThat(awaitAnswer(new Request.Replay(recent.createAppend()))).isEqualTo(RecordVerdict.Status.APPLIED);
    }

    @Test
    void lostKeyWithCreatedAtMillisAwaitsItsReplay() {
        changeSetting(Setting.REQUIRE_KEY_TIME, 1);
        stopSurvivor();
        KeyedPayment lost =
                KeyedPayment.createTimed(simulation.context, createPayment().payment());
        assertThat(awaitAnswer(lost.createAppend())).isEqualTo(RecordVerdict.Status.APPLIED);
        loseHistory();
        operator.reconcileKeys();

        assertThat(List.of(lost.createAppend(), lost.createResolve(), lost.createLookup()))
                .map(this::awaitAnswer)
                .containsOnly(ErrorCode.HISTORY_LOST);
        assertThat(awaitAnswer(lost.withTime(0).createAppend())).isEqualTo(ErrorCode.INVALID_REQUEST);
        assertThat(awaitAnswer(new Request.Replay(lost.createAppend()))).isEqualTo(RecordVerdict.Status.APPLIED);
        assertThat(awaitAnswer(lost.createAppend())).isEqualTo(RecordVerdict.Status.DUPLICATE);
    }

    @Test
    void openShardRefusesALaterTimeForNewKeys() {
        stopSurvivor();
        loseHistory();
        operator.reconcileKeys();
        long generation = getState().getLostGeneration();
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(checker.awaitReply(SHARD, new Command.OpenShard(generation, 1, "")))
                    .isInstanceOf(Reply.Done.class);
        }

        assertThat(checker.awaitReply(SHARD, new Command.OpenShard(generation, Long.MAX_VALUE, "")))
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.INVALID_REQUEST));
        commitPayment();
    }

    @Test
    void keyThatExpiredUnderALostRetentionCannotCommit() {
        KeyedPayment expired = createPayment();
        stopSurvivor();
        changeSetting(Setting.KEY_RETENTION_MILLIS, 2000);
        assertThat(awaitAnswer(expired.createAppend())).isEqualTo(ErrorCode.KEY_EXPIRED);

        loseHistory();
        operator.reconcileKeys();

        assertThat(awaitAnswer(expired.createAppend())).isEqualTo(ErrorCode.HISTORY_LOST);
    }

    @Test
    void absentKeyFromBeforeTheRecoveryNeedsAnAdministrator() {
        stopSurvivor();
        KeyedPayment lost = commitPayment();
        simulation.context.events().runFor(2000);
        KeyedPayment unsent = createPayment();
        loseHistory();
        operator.reconcileKeys();

        assertThat(List.of(lost.createAppend(), lost.createResolve(), lost.createLookup(), unsent.createAppend()))
                .map(this::awaitAnswer)
                .containsOnly(ErrorCode.HISTORY_LOST);
        commitPayment();

        RequestId unsentId = unsent.getRequestId();
        long outageMillis =
                KeyId.of(SessionId.of(unsentId), unsentId.sequence()).timeMillis();
        for (long timeMillis : new long[] {outageMillis, Long.MAX_VALUE, 0}) {
            checker.awaitReply(SHARD, new Command.OpenShard(getState().getLostGeneration(), timeMillis, ""));
        }
        operator.findOpenLeader(SHARD).orElseThrow().saveSnapshot();
        stopSurvivor();
        simulation.cluster.getNode(SURVIVOR_ID).start();

        assertThat(awaitAnswer(unsent.createAppend())).isEqualTo(RecordVerdict.Status.APPLIED);
        assertThat(awaitAnswer(lost.createAppend())).isEqualTo(ErrorCode.HISTORY_LOST);
        assertThat(awaitAnswer(new Request.Replay(lost.createAppend()))).isEqualTo(RecordVerdict.Status.APPLIED);
    }
}
