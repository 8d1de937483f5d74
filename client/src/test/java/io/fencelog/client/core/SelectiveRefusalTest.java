package io.fencelog.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.Committed;
import io.fencelog.api.ErrorCode;
import io.fencelog.api.MessageStream;
import io.fencelog.api.Outcome;
import io.fencelog.api.RequestId;
import io.fencelog.api.Unknown;
import io.fencelog.client.core.ScriptedCluster.SentCall;
import io.fencelog.protocol.RecordVerdict;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.SessionId;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard that is closed or has a full disk refuses some requests of a class, and answers the others. */
class SelectiveRefusalTest {
    private final ScriptedCluster cluster = new ScriptedCluster(ClientOptions.DEFAULT);
    private final List<Object> results = new ArrayList<>();

    @Test
    void settledRequestKeepsItsVerdictBesideARefusedOne() {
        resolveRequest(new SessionId("engine", 1), 1);
        resolveRequest(new SessionId("engine", 1), 2);
        answerOnlyTheFirstSequence(10_100);
        assertThat(results).hasExactlyElementsOfTypes(Committed.class, Reply.Failure.class);
    }

    @Test
    void settledRequestKeepsItsVerdictWhileTheRangeOfItsSessionIsRefused() {
        ClientEpoch epoch = sendTwoRecords();
        answerOnlyTheFirstSequence(12_100);
        resolveRequest(epoch.getSessionId(), 1);
        answerOnlyTheFirstSequence(100);
        assertThat(results).hasExactlyElementsOfTypes(Unknown.class, Unknown.class, Committed.class);
    }

    @Test
    void deliveredMessageDoesNotWaitForTheNextOne() {
        SessionId stream = SessionId.of(new MessageStream(1, 0));
        resolveRequest(stream, 1);
        resolveRequest(stream, 2);
        cluster.expectCalls("Resolve 1..1", "Resolve 2..2");
    }

    @Test
    void settledRequestKeepsItsVerdictWhenTheRangeIsRefusedLater() {
        ClientEpoch epoch = sendTwoRecords();
        cluster.advanceTime(12_100);
        resolveRequest(epoch.getSessionId(), 1);
        cluster.advanceTime(1000);
        answerOnlyTheFirstSequence(3000);
        assertThat(results).hasExactlyElementsOfTypes(Unknown.class, Unknown.class, Committed.class);
    }

    /** Sessions send appends until their deadline, and Resolves after it. */
    @ParameterizedTest
    @ValueSource(ints = {1000, 12_100})
    void refusedSessionsDelayNoOtherCall(int refusalMillis) {
        List<ClientEpoch> epochs = Stream.generate(cluster::connectClient)
                .limit(2 * SendQueue.FAILURE_BUDGET)
                .toList();
        epochs.forEach(this::sendTwoRecords);
        answerOnlyTheFirstSequence(refusalMillis);
        cluster.takeCalls();

        sendTwoRecords(cluster.connectClient());

        cluster.expectCall("Append 1..2");
    }

    private ClientEpoch sendTwoRecords() {
        return sendTwoRecords(cluster.connectClient());
    }

    private ClientEpoch sendTwoRecords(ClientEpoch epoch) {
        for (int index = 0; index < 2; index++) {
            epoch.send(epoch.allocateRequestId(0), new byte[1], new byte[1], new AppendListener() {
                @Override
                public void onOutcome(Outcome outcome) {
                    results.add(outcome);
                }

                @Override
                public void onFailure(Reply.Failure failure) {
                    results.add(failure);
                }
            });
        }
        return epoch;
    }

    private void resolveRequest(SessionId session, long sequence) {
        cluster.core.resolve(
                new RequestId(session.clientId(), 0, session.epoch(), sequence), results::add, results::add);
    }

    private void answerOnlyTheFirstSequence(long durationMillis) {
        for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += ClientCore.TICK_MILLIS) {
            for (SentCall call : cluster.takeCalls()) {
                if (call.toString().equals("Resolve 1..1")) {
                    cluster.replyVerdicts(call, RecordVerdict.Status.DUPLICATE);
                } else {
                    cluster.refuse(call, ErrorCode.DISK_FULL);
                }
            }
            cluster.advanceTime(ClientCore.TICK_MILLIS);
        }
    }
}
