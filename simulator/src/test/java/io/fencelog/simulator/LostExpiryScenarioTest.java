package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.RecordVerdict;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.Setting;
import io.fencelog.replica.Replica;
import io.fencelog.replica.state.RecoveryStage;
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
    void keyThatExpiredInTheLostHistoryStaysExpired(long laterRetentionMillis) {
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

        assertThat(awaitAnswer(expired.createAppend())).isEqualTo(ErrorCode.KEY_EXPIRED);
        assertThat(awaitAnswer(recent.createAppend())).isEqualTo(RecordVerdict.Status.APPLIED);
    }
}
