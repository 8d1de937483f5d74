package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.ErrorCode;
import io.fencelog.client.core.ClientCore;
import io.fencelog.client.core.ClientEpoch;
import io.fencelog.client.core.ClientOptions;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.KeyedBatch;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.RecordVerdict.Status;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.SessionId;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Appends with an idempotency key that name their sender's session. */
class KeyFenceScenarioTest extends KeyScenario {
    private static final SessionId SUCCESSOR = new SessionId(SESSION.clientId(), SESSION.epoch() + 1);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void endedSessionGetsOnlyTheVerdictsOfSettledKeys(boolean isClosed) {
        KeyedPayment committed = createKeyed();
        KeyedPayment resolved = createKeyed();
        KeyedPayment absent = createKeyed();
        assertThat(settle(createAppend(committed, SESSION))).isEqualTo(Status.APPLIED);
        assertThat(settle(resolved.createResolve())).isEqualTo(Status.NEVER);
        callWithRetries(createFence(isClosed), SHARD);

        assertThat(awaitAnswer(sendCall(2, createAppend(committed, SESSION)))).isEqualTo(Status.DUPLICATE);
        assertThat(awaitAnswer(sendCall(2, KeyedBatch.addSender(committed.createConflictingAppend(), SESSION))))
                .isEqualTo(Status.PAYLOAD_MISMATCH);
        assertThat(awaitAnswer(sendCall(2, createAppend(resolved, SESSION)))).isEqualTo(Status.NEVER);
        assertThat(awaitAnswer(sendCall(2, createAppend(absent, SESSION)))).isEqualTo(ErrorCode.FENCED);
        assertThat(settle(createAppend(absent, SUCCESSOR))).isEqualTo(Status.APPLIED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void appendBehindAnUncommittedFenceSettlesNothing(boolean isClosed) {
        Request fence = createFence(isClosed);
        KeyedPayment payment = createKeyed();
        long lastIndex = getLog(1).getLastIndex();
        ActiveFault delay = network.dropPackets(packet -> packet.message() instanceof RaftMessage.AppendEntries append
                && !append.entries().isEmpty());
        var unused = sendCall(1, fence);
        simulation.waitUntil("fence-proposed", () -> getLog(1).getLastIndex() > lastIndex);
        CompletableFuture<Reply> fenced = sendCall(1, createAppend(payment, SESSION));
        events.runFor(20);
        CompletableFuture<Reply> repetition = sendCall(1, payment.createAppend());
        events.runFor(20);
        assertThat(fenced).isNotDone();
        delay.heal();

        assertThat(awaitAnswer(fenced)).isEqualTo(ErrorCode.FENCED);
        assertThat(getCount(RareState.KEYED_RECORD_BEHIND_FENCE)).isOne();
        assertThat(awaitAnswer(repetition)).isEqualTo(Status.APPLIED);
    }

    @Test
    void fencedRetryLeavesTheKeyToTheSuccessor() {
        ClientCore core = new ClientProcess(simulation.context, cluster, ClientOptions.DEFAULT).core;
        ClientEpoch fenced = connectClient(core);
        KeyedPayment payment = createKeyed();
        ActiveFault loss = network.dropPackets(packet ->
                packet.message() instanceof Message.Call call && call.request().settlesKey());
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        fenced.sendKeyedAppend(SHARD, payment.createAppend(), events.getNowMillis(), reply::complete);
        ClientEpoch successor = connectClient(core);
        loss.heal();

        assertThat(awaitAnswer(reply)).isEqualTo(ErrorCode.FENCED);
        assertThat(core.getSentRecordCount()).isEqualTo(2);
        events.runFor(1000);
        assertThat(settle(createAppend(payment, successor.getSessionId()))).isEqualTo(Status.APPLIED);
    }

    @Test
    void sessionThatTheShardHasNotOpenedIsNotFenced() {
        assertThat(settle(createAppend(createKeyed(), SUCCESSOR))).isEqualTo(Status.APPLIED);
        assertThat(settle(createAppend(createKeyed(), new SessionId("on-demand", 1))))
                .isEqualTo(Status.APPLIED);
    }

    @Test
    void leaderChecksTheSenderBeforeTheFormatHasThatRule() {
        startCluster(Profile.createFixed(1), Release.FORMAT_4);
        callWithRetries(createFence(false), SHARD);

        assertThat(awaitAnswer(sendCall(1, createAppend(createKeyed(), SESSION))))
                .isEqualTo(ErrorCode.FENCED);
    }

    /** A client of wire version 4 asks before each keyed append. */
    @Test
    void checkSessionReportsTheFence() {
        Request check = new Request.CheckSession(SESSION);
        assertThat(callWithRetries(check, SHARD)).isEqualTo(new Reply.Done());
        callWithRetries(createFence(false), SHARD);

        assertThat(awaitAnswer(sendCall(1, check))).isEqualTo(ErrorCode.FENCED);
    }

    private ClientEpoch connectClient(ClientCore core) {
        CompletableFuture<ClientEpoch> epoch = new CompletableFuture<>();
        core.connectClient("payouts", epoch::complete, failure -> {});
        simulation.waitUntil("client-connects", epoch::isDone);
        return epoch.join();
    }

    private Request createFence(boolean isClosed) {
        callWithRetries(new Command.GrantEpoch(SESSION.clientId(), SESSION.epoch(), "successor"), SHARD);
        return isClosed ? new Command.Close(SESSION) : new Command.Open(SUCCESSOR);
    }

    private static Request createAppend(KeyedPayment payment, SessionId sender) {
        return KeyedBatch.addSender(payment.createAppend(), sender);
    }
}
