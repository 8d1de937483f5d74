package io.fencelog.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.Committed;
import io.fencelog.api.ErrorCode;
import io.fencelog.api.MessageStream;
import io.fencelog.api.Never;
import io.fencelog.api.RequestId;
import io.fencelog.api.Routing;
import io.fencelog.api.TimeoutPolicy;
import io.fencelog.api.Verdict;
import io.fencelog.client.core.ScriptedCluster.SentCall;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.RecordVerdict;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.SessionId;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RoutingTest {
    private final List<Reply> replies = new ArrayList<>();
    private ScriptedCluster cluster = new ScriptedCluster(ClientOptions.DEFAULT);

    @Test
    void resendsToAnotherReplicaWhenTheConnectionCloses() {
        assertThat(sendCall(0).nodeId()).isEqualTo(1);
        cluster.core.onDisconnected(1);
        assertThat(cluster.takeCall().nodeId()).isIn(2, 3);
        cluster.advanceTime(20);
        assertThat(cluster.connectedNodeIds).containsExactly(1);
    }

    @Test
    void resendsOnlyTheShardWithANewLeaderAndIgnoresLowerTerms() {
        sendCall(0);
        sendCall(1);
        cluster.pushLeader(1, 3, 3);
        assertThat(cluster.takeCall())
                .extracting(SentCall::shard, SentCall::nodeId)
                .containsExactly(1, 3);
        cluster.pushLeader(1, 2, 2);
        cluster.expectCalls();
    }

    @Test
    void avoidsASilentNodeUntilItAnswersAndAcceptsItsLateReply() {
        cluster.silentNodeIds.add(1);
        SentCall first = sendCall(0);
        cluster.advanceTime(145);
        cluster.expectCalls();
        cluster.advanceTime(5);
        SentCall second = cluster.takeCall();
        assertThat(second.nodeId()).isNotEqualTo(1);
        assertThat(sendCall(1).nodeId()).isNotEqualTo(1);

        cluster.reply(first, new Reply.Done());
        assertThat(replies).hasSize(1);
        cluster.reply(second, new Reply.Done());
        assertThat(replies).hasSize(1);
        assertThat(sendCall(0).nodeId()).isEqualTo(1);
    }

    @Test
    void waitsForTheRequestTimeoutWhileTheNodeEchoesPings() {
        sendCall(0);
        cluster.advanceTime(1995);
        cluster.expectCalls();
        cluster.advanceTime(5);
        assertThat(cluster.takeCall().nodeId()).isNotEqualTo(1);
    }

    @Test
    void adaptsTheSilenceLimitToALongRoundTrip() {
        cluster.pingRoundTripMillis = 200;
        List<Integer> resendCounts = new ArrayList<>();
        for (int round = 0; round < 10; round++) {
            SentCall call = sendCall(0);
            cluster.advanceTime(200);
            cluster.reply(call, new Reply.Done());
            resendCounts.add(cluster.takeCalls().size());
            cluster.advanceTime(500);
        }
        assertThat(resendCounts).startsWith(1).endsWith(0, 0, 0, 0, 0);
    }

    @Test
    void doesNotMistakeItsOwnPauseForSilence() {
        cluster.silentNodeIds.add(1);
        sendCall(0);
        cluster.tickAfter(1000);
        cluster.expectCalls();
    }

    @Test
    void replacesAConnectionThatStaysSilent() {
        cluster.silentNodeIds.add(1);
        sendCall(0);
        cluster.advanceTime(4500);
        assertThat(cluster.disconnectedNodeIds).containsExactly(1);
        assertThat(cluster.connectedNodeIds).containsExactly(1);
    }

    @Test
    void sendsNothingWhileIdle() {
        cluster.connectClient();
        cluster.advanceTime(30_000);
        cluster.expectCalls();
        assertThat(cluster.pingCount).isZero();
    }

    @Test
    void backsOffAndReportsTheLastRefusalAtTheDeadline() {
        cluster.core.call(0, new Request.Describe(), replies::add);
        int attemptCount = 0;
        while (replies.isEmpty()) {
            for (SentCall call : cluster.takeCalls()) {
                attemptCount++;
                cluster.refuse(call, ErrorCode.SHARD_HALTED);
            }
            cluster.advanceTime(5);
        }
        assertThat(cluster.getMonotonicMillis()).isEqualTo(10_000);
        assertThat(attemptCount).isBetween(25, 50);
        assertThat(((Reply.Failure) replies.get(0)).code()).isEqualTo(ErrorCode.SHARD_HALTED);
    }

    @Test
    void endsTheBackoffWhenALeaderIsElected() {
        cluster.refuse(sendCall(0), ErrorCode.NO_QUORUM);
        cluster.refuse(cluster.takeCall(), ErrorCode.NO_QUORUM);
        cluster.refuse(cluster.takeCall(), ErrorCode.NO_QUORUM);
        cluster.expectCalls();
        cluster.pushLeader(0, 2, 2);
        assertThat(cluster.takeCall().nodeId()).isEqualTo(2);
    }

    @Test
    void doesNotRetryAPermanentRefusal() {
        cluster.refuse(sendCall(0), ErrorCode.FORBIDDEN);
        assertThat(replies).containsExactly(new Reply.Failure(ErrorCode.FORBIDDEN, "scripted"));
        cluster.expectCalls();
    }

    @Test
    void followsTheTopologyThroughTheReplacementOfEveryNode() {
        sendCall(0);
        cluster.core.onMessage(2, new Message.Topology(ScriptedCluster.createMetadata(3, List.of(4, 5, 6))));
        cluster.core.onTopology(ScriptedCluster.createMetadata(2, List.of(1, 2, 4)));
        assertThat(cluster.connectedNodeIds).containsExactly(4, 5, 6);
        assertThat(cluster.disconnectedNodeIds).containsExactly(1, 2, 3);
        cluster.expectCalls();
        cluster.core.onConnected(5);
        assertThat(cluster.takeCall().nodeId()).isEqualTo(5);
    }

    @Test
    void spreadsCallsWithRandomRouting() {
        cluster = new ScriptedCluster(new ClientOptions(2000, 10_000, TimeoutPolicy.RETRY, Routing.RANDOM));
        assertThat(IntStream.range(0, 50).map(unused -> sendCall(0).nodeId())).containsOnly(1, 2, 3);
    }

    @Test
    void failsSentAndWaitingCallsOnStop() {
        sendCall(0);
        cluster.refuse(sendCall(1), ErrorCode.OVERLOADED);
        cluster.core.stop();
        cluster.expectCalls();
        assertThat(replies).hasSize(2).hasOnlyElementsOfType(Reply.Failure.class);
    }

    @Test
    void resolvesOfUndeliveredMessagesDelayNoOtherResolve() {
        SessionId stream = SessionId.of(new MessageStream(1, 0));
        for (int sequence = 1; sequence <= SendQueue.FAILURE_BUDGET; sequence++) {
            cluster.core.call(0, new Command.Resolve(stream, sequence, 1), replies::add);
        }
        cluster.takeCalls().forEach(call -> cluster.refuse(call, ErrorCode.UNAVAILABLE));

        Command.Resolve resolve = new Command.Resolve(new SessionId("other", 1), 1, 1);
        cluster.core.call(0, resolve, replies::add);

        assertThat(cluster.takeCalls()).map(SentCall::request).contains(resolve);
    }

    @Test
    void refusedWaitsForOneDestinationDelayNoOtherPoll() {
        for (int pairNumber = 1; pairNumber <= 2 * SendQueue.FAILURE_BUDGET; pairNumber++) {
            cluster.core.call(0, new Request.AwaitDelivery(1, pairNumber, 0), replies::add);
        }
        cluster.takeCalls().forEach(call -> cluster.refuse(call, ErrorCode.OVERLOADED));

        List<Request> otherPolls = List.of(
                new Request.AwaitDelivery(2, 1, 0),
                new Request.AwaitDelivery(2, 2, 0),
                new Request.Read(0, 1, 1, 1000, 0));
        otherPolls.forEach(request -> cluster.core.call(0, request, replies::add));

        assertThat(cluster.takeCalls()).map(SentCall::request).containsAll(otherPolls);
    }

    @Test
    void refusalsOfAClosedShardDelayNoReplay() {
        SessionId session = new SessionId("other", 1);
        for (int sequence = 1; sequence <= SendQueue.FAILURE_BUDGET; sequence++) {
            cluster.core.call(0, createAppend(session, sequence), replies::add);
        }
        cluster.takeCalls().forEach(call -> cluster.refuse(call, ErrorCode.UNAVAILABLE));

        Request replay = new Request.Replay(createAppend(session, 1));
        cluster.core.call(0, replay, replies::add);

        assertThat(cluster.takeCalls()).map(SentCall::request).contains(replay);
    }

    private static Command.Append createAppend(SessionId session, long sequence) {
        record EmptyRecord(byte[] key, byte[] payload) implements RecordBatch.KeyedPayload {}
        return new Command.Append(
                RecordBatch.encode(session, sequence, List.of(new EmptyRecord(new byte[0], new byte[0]))));
    }

    @Test
    void sendsConsecutiveResolvesAsOneRange() {
        List<Verdict> verdicts = new ArrayList<>();
        for (long sequence : List.of(4L, 2L, 1L)) {
            cluster.core.resolve(new RequestId("other", 0, 1, sequence), verdicts::add, replies::add);
        }
        List<SentCall> sent = cluster.takeCalls();
        SessionId session = new SessionId("other", 1);
        assertThat(sent)
                .extracting(SentCall::request)
                .containsExactly(new Command.Resolve(session, 1, 2), new Command.Resolve(session, 4, 1));

        cluster.reply(
                sent.get(0),
                new Reply.Verdicts(
                        false,
                        List.of(
                                RecordVerdict.of(RecordVerdict.Status.NEVER),
                                new RecordVerdict(RecordVerdict.Status.DUPLICATE, 7, new byte[0]))));
        cluster.refuse(sent.get(1), ErrorCode.INVALID_REQUEST);

        assertThat(verdicts)
                .extracting(verdict -> verdict.requestId().sequence())
                .containsExactly(1L, 2L);
        assertThat(verdicts).hasExactlyElementsOfTypes(Never.class, Committed.class);
        assertThat(replies).hasExactlyElementsOfTypes(Reply.Failure.class);
    }

    private SentCall sendCall(int shard) {
        cluster.core.call(shard, new Request.Describe(), replies::add);
        return cluster.takeCall();
    }
}
