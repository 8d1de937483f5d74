package io.fencelog.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.ErrorCode;
import io.fencelog.client.core.ScriptedCluster.SentCall;
import io.fencelog.protocol.CallClass;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.SessionId;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Calls beyond the leader's window wait in the client. */
class BacklogTest {
    private static final int WINDOW_CALLS = 16;

    private final List<Reply> replies = new ArrayList<>();
    private final ScriptedCluster cluster = new ScriptedCluster(ClientOptions.DEFAULT);

    @BeforeEach
    void grantWindow() {
        cluster.grantWindow(1, CallClass.READ, WINDOW_CALLS * CallClass.CALL_BYTES);
    }

    @Test
    void sendsOneCallPerReplyAndMoreWhenTheWindowGrows() {
        List<SentCall> sent = sendCalls(0, 100);
        assertThat(sent).hasSize(WINDOW_CALLS);

        cluster.reply(sent.get(0), new Reply.Done());
        cluster.expectCall("Describe");
        cluster.grantWindow(1, CallClass.READ, 2 * WINDOW_CALLS * CallClass.CALL_BYTES);
        assertThat(cluster.takeCalls()).hasSize(WINDOW_CALLS);
    }

    @Test
    void windowOfAReconnectedNodeDoublesPerRoundTrip() {
        cluster.core.onDisconnected(1);
        cluster.core.onConnected(1);
        List<SentCall> sent = sendCalls(0, 1000);
        assertThat(sent).hasSize(SendWindow.RECONNECT_BYTES / CallClass.CALL_BYTES);

        sent.forEach(call -> cluster.reply(call, new Reply.Done()));
        assertThat(cluster.takeCalls()).hasSize(2 * sent.size());
    }

    @Test
    void everyShardHasASlotAndAnEqualShareOfAFullWindow() {
        List<SentCall> sent = sendCalls(0, 100);
        assertThat(sendCalls(1, 100)).hasSize(1);

        sent.subList(0, 11).forEach(call -> cluster.reply(call, new Reply.Done()));
        assertThat(cluster.takeCalls()).map(SentCall::shard).containsExactlyInAnyOrder(0, 1, 0, 1, 0, 1, 0, 1, 0, 1);
    }

    @Test
    void resolvesOfTheApplicationDoNotDelayOtherFences() {
        cluster.grantWindow(1, CallClass.FENCE, CallClass.SLOT_BYTES);
        SessionId session = new SessionId("crashed", 1);
        for (int sequence = 1; sequence <= 100; sequence++) {
            cluster.core.call(0, new Command.Resolve(session, sequence, 1), replies::add);
        }
        assertThat(cluster.takeCalls()).hasSizeBetween(1, CallClass.SLOT_BYTES / CallClass.CALL_BYTES / 2);

        cluster.core.call(0, new Command.Open(session), replies::add);
        cluster.core.call(0, new Command.Close(session), replies::add);
        cluster.expectCalls("Open", "Close");
    }

    @Test
    void callThatLeavesJustBeforeItsDeadlineGetsItsReplyAndTheOthersExpireUnsent() {
        List<SentCall> sent = sendCalls(0, 1000);
        for (int second = 0; second < 9; second++) {
            cluster.advanceTime(1000);
            sent.forEach(call -> cluster.reply(call, new Reply.Done()));
            sent = cluster.takeCalls();
        }
        replies.clear();

        cluster.advanceTime(1000);
        assertThat(replies)
                .hasSize(1000 - 10 * WINDOW_CALLS)
                .allMatch(reply -> ((Reply.Failure) reply).code() == ErrorCode.OVERLOADED);
        replies.clear();
        sent.forEach(call -> cluster.reply(call, new Reply.Done()));
        assertThat(replies).hasSize(WINDOW_CALLS).containsOnly(new Reply.Done());
        cluster.expectCalls();
    }

    @Test
    void queuedCallIsNotSentWhenItsTurnComesAtTheDeadline() {
        List.of(1, 2, 3).forEach(cluster.core::onDisconnected);
        sendCalls(0, 3);

        cluster.chargeMillis(ClientOptions.DEFAULT.deadlineMillis());
        cluster.core.onConnected(1);

        cluster.expectCalls();
        assertThat(replies).hasSize(3).allMatch(reply -> ((Reply.Failure) reply).code() == ErrorCode.UNAVAILABLE);
    }

    @Test
    void successAfterTheRequestTimeoutCounts() {
        SentCall first = sendCalls(0, 1).get(0);
        cluster.advanceTime(3000);

        cluster.reply(first, new Reply.Done());
        assertThat(replies).containsExactly(new Reply.Done());
    }

    @Test
    void windowsStayFullWhileABacklogExpires() {
        List.of(1, 2, 3).forEach(cluster.core::onDisconnected);
        for (int index = 0; index < 1000; index++) {
            cluster.core.call(0, new Request.Describe(), reply -> {
                replies.add(reply);
                cluster.chargeMillis(1);
            });
        }
        cluster.core.flush();
        cluster.chargeMillis(1000);
        sendCalls(0, WINDOW_CALLS);
        cluster.chargeMillis(ClientOptions.DEFAULT.deadlineMillis() - 1000);
        cluster.core.onConnected(1);
        grantWindow();
        cluster.core.call(1, new Command.Append(new byte[0]), reply -> {});

        assertThat(cluster.core.flushSlices()).isTrue();
        assertThat(replies).hasSizeBetween(1, 4);
        assertThat(cluster.core.getSentRecordCount()).isOne();
        assertThat(cluster.takeCalls()).hasSize(WINDOW_CALLS + 1);
        assertThat(replies).hasSize(1000).allMatch(reply -> ((Reply.Failure) reply).code() == ErrorCode.UNAVAILABLE);
    }

    @Test
    void expiredCallsDoNotUseTheTurnsOfTheirShard() {
        List.of(1, 2, 3).forEach(cluster.core::onDisconnected);
        sendCalls(0, 100);
        cluster.chargeMillis(1000);
        sendCalls(0, 100);
        sendCalls(1, 100);

        cluster.chargeMillis(ClientOptions.DEFAULT.deadlineMillis() - 1000);
        cluster.core.onConnected(1);
        grantWindow();

        assertThat(cluster.takeCalls()).filteredOn(call -> call.shard() == 0).hasSize(WINDOW_CALLS / 2);
    }

    @Test
    void expiredCallDoesNotWaitForTheExpiredCallsOfOtherShards() {
        List.of(1, 2, 3).forEach(cluster.core::onDisconnected);
        for (int index = 0; index < 1000; index++) {
            cluster.core.call(0, new Request.Describe(), reply -> cluster.chargeMillis(10));
        }
        sendCalls(1, 1);
        cluster.chargeMillis(ClientOptions.DEFAULT.deadlineMillis());

        while (replies.isEmpty()) {
            cluster.core.flushSlices();
        }

        assertThat(cluster.getMonotonicMillis()).isLessThan(ClientOptions.DEFAULT.deadlineMillis() + 100);
    }

    @Test
    void slowVerdictCallbacksDelayNoOtherReplyAndRepayTheirOverrun() {
        for (int sequence = 1; sequence <= 10; sequence++) {
            Request resolve = new Command.Resolve(new SessionId("crashed", 1), sequence, 1);
            cluster.core.call(0, resolve, reply -> cluster.chargeMillis(20));
        }
        for (SentCall call : sendCalls(1, 1)) {
            Reply reply = call.shard() == 0 ? new Reply.Verdicts(false, List.of()) : new Reply.Done();
            cluster.core.onMessage(1, new Message.CallReply(call.callId(), reply));
        }

        for (int flushCount = 0; flushCount < 10; flushCount++) {
            assertThat(cluster.core.flushSlices()).isTrue();
        }
        assertThat(replies).containsExactly(new Reply.Done());
        assertThat(cluster.getMonotonicMillis()).isEqualTo(20);
        cluster.core.flush();
        assertThat(cluster.getMonotonicMillis()).isEqualTo(200);
    }

    private List<SentCall> sendCalls(int shard, int count) {
        for (int index = 0; index < count; index++) {
            cluster.core.call(shard, new Request.Describe(), replies::add);
        }
        return cluster.takeCalls();
    }
}
