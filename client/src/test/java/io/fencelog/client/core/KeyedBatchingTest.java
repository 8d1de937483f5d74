package io.fencelog.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.ErrorCode;
import io.fencelog.client.core.ScriptedCluster.SentCall;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.FailureDetails;
import io.fencelog.protocol.IdempotencyKey;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.KeyedAppends;
import io.fencelog.protocol.KeyedBatch;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.RecordVerdict;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Keyed appends that share a call. */
class KeyedBatchingTest {
    private static final byte[] KEY = {1};
    private static final Reply APPLIED = new Reply.Applied(7, new byte[Short.BYTES]);

    private final ScriptedCluster cluster = new ScriptedCluster(ClientOptions.DEFAULT);
    private final ClientEpoch epoch = cluster.connectClient();

    /** The offset, or the code of the failure. */
    private final Map<String, Object> answersByKey = new TreeMap<>();

    @Test
    void appendsOfAClientAndItsTransportShareACallAndGetTheirOwnOffsets() {
        sendFromClient("a");
        sendFromTransport("b", "c");
        SentCall call = cluster.takeCall();
        assertThat(listAppends(call)).map(KeyedBatch::findSender).containsExactly(epoch.getSessionId(), null, null);
        cluster.reply(call, new Reply.Applied(7, new byte[3 * Short.BYTES]));
        assertThat(answersByKey).isEqualTo(Map.of("a", 7L, "b", 8L, "c", 9L));
        assertThat(cluster.core.getSentRecordCount()).isEqualTo(3);
    }

    @Test
    void firstAppendsLeaveAtOnceAndALaterOneWaitsForAReplyOrItsTimer() {
        List<SentCall> calls = new ArrayList<>();
        for (int index = 0; index < 16; index++) {
            sendFromTransport("first-" + index);
            calls.add(cluster.takeCall());
        }
        sendFromTransport("e");
        cluster.expectCalls();
        cluster.reply(calls.get(0), APPLIED);
        assertThat(listKeys(cluster.takeCall())).containsExactly("e");

        sendFromTransport("f");
        cluster.expectCalls();
        assertThat(cluster.core.getIdleMillis()).isEqualTo(KeyedBatcher.MAX_DELAY_MILLIS);
        cluster.tickAfter(KeyedBatcher.MAX_DELAY_MILLIS);
        assertThat(listKeys(cluster.takeCall())).containsExactly("f");
    }

    @Test
    void batchesAreCutAndKeepTheOrder() {
        String[] keys = IntStream.range(0, 1000).mapToObj(String::valueOf).toArray(String[]::new);
        sendFromTransport(keys);
        cluster.tickAfter(KeyedBatcher.MAX_DELAY_MILLIS);
        List<SentCall> calls = cluster.takeCalls();
        assertThat(calls).hasSize(4).allMatch(call -> call.request().getPayloadBytes() <= KeyedAppends.CUT_BYTES);
        assertThat(calls).flatMap(KeyedBatchingTest::listKeys).containsExactly(keys);
    }

    @Test
    void resolveDoesNotOvertakeAWaitingAppend() {
        sendFromTransport(IntStream.range(0, 16).mapToObj(String::valueOf).toArray(String[]::new));
        cluster.takeCall();
        sendFromTransport("e");
        cluster.expectCalls();
        cluster.core.call(0, new IdempotencyKey(KEY, "e").createResolve(), reply -> {});
        assertThat(cluster.takeCalls())
                .<Class<?>>map(call -> call.request().getClass())
                .containsExactly(Command.Append.class, Command.Resolve.class);
    }

    @Test
    void replaySharesNoCall() {
        sendFromTransport("a");
        cluster.core.sendKeyedAppend(0, new Request.Replay(createAppend("b")), 0, reply -> {});
        sendFromTransport("c");
        assertThat(cluster.takeCalls())
                .<Class<?>>map(call -> call.request().getClass())
                .containsExactly(Command.Append.class, Request.Replay.class, Command.Append.class);
    }

    @Test
    void failureOfTheCallRepeatsItAndThatOfAnAppendRepeatsOnlyThatAppend() {
        sendFromTransport("a", "b", "c");
        cluster.refuse(cluster.takeCall(), ErrorCode.LEADER_CHANGED);
        SentCall retry = cluster.takeCall();
        assertThat(listKeys(retry)).containsExactly("a", "b", "c");
        replyParts(retry, APPLIED, createFailure(ErrorCode.UNAVAILABLE), createFailure(ErrorCode.KEY_EXPIRED));
        assertThat(answersByKey).isEqualTo(Map.of("a", 7L, "c", ErrorCode.KEY_EXPIRED));

        SentCall remainder = cluster.takeCall();
        assertThat(listKeys(remainder)).containsExactly("b");
        cluster.reply(remainder, APPLIED);
        assertThat(answersByKey).containsEntry("b", 7L);
    }

    @Test
    void callThatTimesOutContinuesAsSingleAppends() {
        sendFromTransport("a", "b");
        cluster.takeCall();
        cluster.advanceTime(ClientOptions.DEFAULT.requestTimeoutMillis() + ClientCore.TICK_MILLIS);
        assertThat(cluster.takeCalls()).map(KeyedBatchingTest::listKeys).containsExactly(List.of("a"), List.of("b"));
    }

    @Test
    void diskFullIsFinalOnlyForAnAppendThatNoAttemptMayHaveLogged() {
        sendFromTransport("refused", "proposed");
        replyParts(cluster.takeCall(), createFailure(ErrorCode.DISK_FULL), createFailure(ErrorCode.LEADER_CHANGED));
        while (cluster.getMonotonicMillis() <= ClientOptions.DEFAULT.deadlineMillis()) {
            cluster.takeCalls().forEach(call -> cluster.refuse(call, ErrorCode.DISK_FULL));
            cluster.advanceTime(ClientCore.TICK_MILLIS);
        }
        assertThat(answersByKey).isEqualTo(Map.of("refused", ErrorCode.DISK_FULL, "proposed", ErrorCode.UNAVAILABLE));
    }

    @Test
    void fenceAfterAnAttemptThatMayBeInLostHistoryIsUnknownAlsoInAPart() {
        Reply fence = new Reply.Failure(ErrorCode.FENCED, "scripted", new FailureDetails.SessionInLostHistory());
        sendFromClient("a", "b");
        cluster.refuse(cluster.takeCall(), ErrorCode.LEADER_CHANGED);
        replyParts(cluster.takeCall(), fence, APPLIED);
        assertThat(answersByKey).isEqualTo(Map.of("a", ErrorCode.UNAVAILABLE, "b", 7L));
        assertThat(epoch.isFenced()).isTrue();
    }

    @Test
    void abandonedClientsAppendsAreNotSentAgainAndTheOthersContinue() {
        sendFromClient("sent");
        sendFromTransport("a", "b");
        SentCall call = cluster.takeCall();
        sendFromClient("unsent");
        sendFromTransport("c");
        epoch.abandon();
        assertThat(answersByKey).isEqualTo(Map.of("sent", ErrorCode.UNAVAILABLE, "unsent", ErrorCode.UNAVAILABLE));

        cluster.refuse(call, ErrorCode.LEADER_CHANGED);
        List<SentCall> calls = cluster.takeCalls();
        assertThat(calls).flatMap(KeyedBatchingTest::listKeys).containsExactlyInAnyOrder("a", "b", "c");
        calls.forEach(cluster::apply);
        assertThat(answersByKey).hasSize(5);
    }

    private void sendFromClient(String... keys) {
        for (String key : keys) {
            epoch.sendKeyedAppend(0, createAppend(key), cluster.getMonotonicMillis(), createCallback(key));
        }
    }

    private void sendFromTransport(String... keys) {
        for (String key : keys) {
            cluster.core.sendKeyedAppend(0, createAppend(key), cluster.getMonotonicMillis(), createCallback(key));
        }
    }

    private Consumer<Reply> createCallback(String key) {
        return reply -> {
            Object answer = reply instanceof Reply.Failure failure
                    ? failure.code()
                    : RecordVerdict.ofFirstRecord(reply).offset();
            assertThat(answersByKey.put(key, answer)).isNull();
        };
    }

    private void replyParts(SentCall call, Reply... parts) {
        cluster.reply(call, new Reply.Parts(List.of(parts)));
    }

    private static Reply createFailure(ErrorCode code) {
        return new Reply.Failure(code, "scripted");
    }

    private static Command.Append createAppend(String key) {
        return KeyedBatch.createAppend(KeyId.of(KEY, key), KEY, KEY, key);
    }

    private static List<Command.Append> listAppends(SentCall call) {
        return call.request() instanceof KeyedAppends batch
                ? batch.getAppends()
                : List.of((Command.Append) call.request());
    }

    private static List<String> listKeys(SentCall call) {
        return listAppends(call).stream()
                .map(append -> {
                    RecordBatch batch = new RecordBatch().wrap(append.batch(), 0);
                    batch.next();
                    return KeyedBatch.decodeKey(batch).text();
                })
                .toList();
    }
}
