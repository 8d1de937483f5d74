package io.fencelog.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.FailureDetails;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.KeyedBatch;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EpochEndTest {
    private final ScriptedCluster cluster = new ScriptedCluster(ClientOptions.DEFAULT);
    private final ClientEpoch epoch = cluster.connectClient();
    private final List<Reply> replies = new ArrayList<>();

    @Test
    void closesSessionsAfterEarlierReads() {
        epoch.read(0, new Request.Query(new byte[1]), replies::add);
        epoch.close(() -> {});
        cluster.reply(cluster.expectCall("Query"), new Reply.Done());
        cluster.expectCalls("Close", "Close");
        assertThat(replies).containsExactly(new Reply.Done());
    }

    @Test
    void closeDoesNotWaitForPolls() {
        epoch.read(0, new Request.Read(0, 100, 1 << 20, 1000, 0), replies::add);
        cluster.expectCall("Read");
        epoch.close(() -> {});
        cluster.expectCalls("Close", "Close");
    }

    @Test
    void fencedClientRefusesKeyedAppends() {
        epoch.read(0, new Request.Query(new byte[1]), reply -> {});
        cluster.refuse(cluster.takeCall(), ErrorCode.FENCED);
        sendKeyedAppend("payment-1");
        cluster.expectCalls();
        assertThat(replies).containsExactly(epoch.createFencedFailure());
    }

    @Test
    void keyedAppendsNameTheirSessionAndKeepTheirVerdicts() {
        sendKeyedAppend("payment-1");
        cluster.core.flush();
        sendKeyedAppend("payment-2");
        List<ScriptedCluster.SentCall> pending = cluster.takeCalls();
        assertThat(pending)
                .map(call -> KeyedBatch.findSender((Command.Append) call.request()))
                .containsExactly(epoch.getSessionId(), epoch.getSessionId());
        sendKeyedAppend("payment-3");
        cluster.refuse(cluster.takeCall(), ErrorCode.FENCED);
        cluster.expectCalls();
        assertThat(replies).containsExactly(new Reply.Failure(ErrorCode.FENCED, "scripted"));
        assertThat(epoch.isFenced()).isTrue();

        replies.clear();
        pending.forEach(append -> cluster.reply(append, new Reply.Done()));
        assertThat(replies).containsExactly(new Reply.Done(), new Reply.Done());
    }

    @ParameterizedTest
    @CsvSource({"LEADER_CHANGED, false, FENCED", "LEADER_CHANGED, true, UNAVAILABLE", "DISK_FULL, true, FENCED"})
    void fenceOfARetrySettlesNothingAndIsUnknownIfAnAttemptMayBeInLostHistory(
            ErrorCode firstCode, boolean hasLostHistory, ErrorCode expectedCode) {
        sendKeyedAppend("payment-1");
        cluster.refuse(cluster.takeCall(), firstCode);
        cluster.advanceTime(2L * ClientCore.TICK_MILLIS);
        FailureDetails details = hasLostHistory ? new FailureDetails.SessionInLostHistory() : new FailureDetails.None();
        cluster.reply(cluster.takeCall(), new Reply.Failure(ErrorCode.FENCED, "scripted", details));

        cluster.expectCalls();
        assertThat(replies).map(reply -> ((Reply.Failure) reply).code()).containsExactly(expectedCode);
        assertThat(epoch.isFenced()).isTrue();
    }

    @Test
    void backlogOfReadsDelaysNoKeyedAppend() {
        for (int index = 0; index < 100; index++) {
            epoch.read(0, new Request.Read(0, 4096, 1 << 20, 0, 0), reply -> {});
        }
        assertThat(cluster.takeCalls()).hasSizeLessThan(100);
        sendKeyedAppend("payment-1");
        assertThat(cluster.takeCall().request()).isInstanceOf(Command.Append.class);
    }

    @Test
    void backlogOfConnectsDelaysNoKeyedAppend() {
        for (int index = 0; index < 2000; index++) {
            cluster.core.call(0, new Command.GrantEpoch("engine." + index, 0, "nonce"), reply -> {});
        }
        assertThat(cluster.takeCalls()).hasSizeLessThan(2000);
        sendKeyedAppend("payment-1");
        assertThat(cluster.takeCall().request()).isInstanceOf(Command.Append.class);
    }

    private void sendKeyedAppend(String idempotencyKey) {
        byte[] key = {1};
        epoch.sendKeyedAppend(
                0, KeyedBatch.createAppend(KeyId.of(key, idempotencyKey), key, key, idempotencyKey), 0, replies::add);
    }
}
