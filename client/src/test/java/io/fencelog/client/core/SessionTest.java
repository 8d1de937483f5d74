package io.fencelog.client.core;

import static io.fencelog.protocol.RecordVerdict.Status.DUPLICATE;
import static io.fencelog.protocol.RecordVerdict.Status.NEVER;
import static io.fencelog.protocol.RecordVerdict.Status.PAYLOAD_MISMATCH;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.Committed;
import io.fencelog.api.ErrorCode;
import io.fencelog.api.Limits;
import io.fencelog.api.Outcome;
import io.fencelog.api.RequestId;
import io.fencelog.api.Routing;
import io.fencelog.api.TimeoutPolicy;
import io.fencelog.client.core.ScriptedCluster.SentCall;
import io.fencelog.protocol.CallClass;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.RecordVerdict;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.SessionId;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SessionTest {
    private final List<String> events = new ArrayList<>();
    private final List<Outcome> outcomes = new ArrayList<>();
    private ScriptedCluster cluster = new ScriptedCluster(ClientOptions.DEFAULT);
    private ClientEpoch epoch = cluster.connectClient();

    @Test
    void batchesQueuedRecordsAndSplitsTheirResults() {
        appendRecords(2);
        cluster.reply(cluster.expectCall("Append 1..2"), new Reply.Applied(70, new byte[] {1, 0, 7, 2, 0, 8, 9}));
        assertThat(outcomes)
                .usingRecursiveFieldByFieldElementComparator()
                .containsExactly(
                        new Committed(RequestId.parse("engine:0:1:1"), 70, new byte[] {7}, false),
                        new Committed(RequestId.parse("engine:0:1:2"), 71, new byte[] {8, 9}, false));
        appendRecords(1);
        cluster.expectCall("Append 3..3");
    }

    @Test
    void failsOnlyTheRecordsThatAddStateAndAreNever() {
        appendRecords(4);
        cluster.reply(cluster.expectCall("Append 1..4"), Reply.Failure.ofStateFull("scripted", 1, 1));
        cluster.apply(cluster.expectCall("Append 1..1"));
        answerFenceAndAppend("Resolve 2..3", "Append 4..4", DUPLICATE, NEVER);
        assertThat(events).containsExactly("Committed 1", "Committed 2", "STATE_FULL 3", "Committed 4");
    }

    @Test
    void newClientIdWithSessionsOnDemandClosesOnlyTheShardThatItUsed() {
        epoch = connectOnDemand(1).get(0);
        appendRecords(1);
        cluster.apply(cluster.expectCall("Append 1..1"));
        epoch.close(() -> events.add("closed"));
        cluster.reply(cluster.expectCall("Close"), new Reply.Done());
        assertThat(events).containsExactly("Committed 1", "closed");
    }

    @Test
    void usedClientIdWithSessionsOnDemandStillFencesEveryShard() {
        assertThat(connectOnDemand(2)).isEmpty();
        cluster.expectCalls("Open", "Open");
    }

    @Test
    void growsBatchesWhileRepliesAreMissing() {
        List<SentCall> calls = appendSeparately(10_000);
        assertThat(calls).hasSizeLessThan(50);
        assertThat(calls.stream()
                        .mapToInt(call -> call.getBatch().getRecordCount())
                        .sum())
                .isGreaterThanOrEqualTo(8000);
        calls.forEach(cluster::apply);
        cluster.takeCalls().forEach(cluster::apply);
        // The last, partial batch follows the full ones.
        cluster.takeCalls().forEach(cluster::apply);
        assertThat(outcomes).hasSize(10_000).hasOnlyElementsOfType(Committed.class);
    }

    @Test
    void limitsBatchSizesAndBytesInFlight() {
        cluster.grantWindow(1, CallClass.APPEND, 16 << 20);
        appendRecords(RecordBatch.CUT_RECORD_COUNT + 1);
        cluster.expectCalls("Append 1..512", "Append 513..513").forEach(cluster::apply);
        byte[] payload = new byte[Limits.MAX_PAYLOAD_BYTES];
        for (int index = 0; index < 40; index++) {
            sendRecord(epoch.allocateRequestId(0), payload);
        }
        assertThat(cluster.takeCalls())
                .hasSize(16)
                .allSatisfy(call -> RecordBatch.checkLayout(call.getBatch().getArray()));
    }

    @Test
    void resendsEverythingUnacknowledgedToANewLeader() {
        cluster.apply(appendSeparately(3).get(0));
        cluster.pushLeader(0, 2, 3);
        assertThat(cluster.expectCall("Append 2..3").nodeId()).isEqualTo(3);
    }

    @Test
    void reportsNoFailureForRefusalsAfterALostReply() {
        appendSeparately(1);
        cluster.advanceTime(2000);
        cluster.refuse(cluster.expectCall("Append 1..1"), ErrorCode.NO_QUORUM);
        cluster.refuse(cluster.expectCall("Append 1..1"), ErrorCode.OVERLOADED);
        cluster.advanceTime(20);
        cluster.replyVerdicts(cluster.expectCall("Append 1..1"), DUPLICATE);
        assertThat(events).containsExactly("Committed 1");
    }

    @Test
    void rewindsOnceAfterOutOfOrder() {
        List<SentCall> calls = appendSeparately(3);
        cluster.refuse(calls.get(1), ErrorCode.OUT_OF_ORDER);
        cluster.refuse(calls.get(2), ErrorCode.OUT_OF_ORDER);
        assertThat(cluster.expectCall("Append 1..3").nodeId()).isEqualTo(1);
    }

    @Test
    void backsOffAndResendsFromTheOverloadedBatch() {
        List<SentCall> calls = appendSeparately(3);
        cluster.refuse(calls.get(1), ErrorCode.OVERLOADED);
        cluster.refuse(calls.get(2), ErrorCode.OUT_OF_ORDER);
        cluster.apply(calls.get(0));
        cluster.expectCalls();
        cluster.advanceTime(10);
        cluster.expectCall("Append 2..3");
    }

    @Test
    void acceptsRepliesInAnyOrder() {
        List<SentCall> calls = appendSeparately(3);
        cluster.apply(calls.get(2));
        appendRecords(1);
        cluster.apply(cluster.expectCall("Append 4..4"));
        cluster.apply(calls.get(0));
        cluster.apply(calls.get(1));
        assertThat(events).containsExactly("Committed 3", "Committed 4", "Committed 1", "Committed 2");
    }

    @Test
    void drainsBatchesOnAFollowerBeforeReturningToTheLeader() {
        cluster.core.onDisconnected(1);
        SentCall forwarded = appendSeparately(1).get(0);
        cluster.core.onConnected(1);
        assertThat(appendSeparately(1)).isEmpty();
        cluster.apply(forwarded);
        assertThat(cluster.expectCall("Append 2..2").nodeId()).isEqualTo(1);
    }

    @Test
    void fencesACancelledRequestOnlyAfterEarlierOnesAreSettled() {
        appendRecords(1);
        epoch.cancel(epoch.allocateRequestId(0));
        appendRecords(1);
        cluster.apply(cluster.expectCall("Append 1..1"));
        answerFenceAndAppend("Resolve 2..2", "Append 3..3", NEVER);
        assertThat(events).containsExactly("Committed 1", "Committed 3");
    }

    @Test
    void keepsAnUnsentRequestWhileNothingWaitsForIt() {
        RequestId unsent = epoch.allocateRequestId(0);
        epoch.cancel(epoch.allocateRequestId(0));
        cluster.advanceTime(60_000);
        sendRecord(unsent, new byte[0]);
        cluster.expectCall("Append 1..1");
    }

    @Test
    void holdsALaterRequestUntilTheEarlierOneIsSent() {
        RequestId earlier = epoch.allocateRequestId(0);
        appendRecords(1);
        cluster.advanceTime(995);
        sendRecord(earlier, new byte[0]);
        cluster.expectCall("Append 1..2");
    }

    @Test
    void fencesAnUnsentRequestThatBlocksALaterOne() {
        RequestId unsent = epoch.allocateRequestId(0);
        appendRecords(1);
        cluster.advanceTime(1000);
        answerFenceAndAppend("Resolve 1..1", "Append 2..2", NEVER);
        sendRecord(unsent, new byte[0]);
        cluster.expectCalls();
        assertThat(events).containsExactly("Committed 2", "Never 1");
    }

    @Test
    void resolvesOnlyTimedOutRequestsUnderTheResolvePolicy() {
        cluster = new ScriptedCluster(new ClientOptions(2000, 10_000, TimeoutPolicy.RESOLVE, Routing.LEADER));
        epoch = cluster.connectClient();
        appendSeparately(2);
        cluster.advanceTime(1500);
        appendSeparately(1);
        cluster.advanceTime(500);
        cluster.replyVerdicts(cluster.expectCall("Resolve 1..2"), DUPLICATE, NEVER);
        cluster.apply(cluster.expectCall("Append 3..3"));
        assertThat(events).containsExactly("Committed 1", "Never 2", "Committed 3");
    }

    @Test
    void appendsBehindItsFenceBeforeTheOldVerdictsArrive() {
        List.of(1, 2, 3).forEach(cluster.core::onDisconnected);
        appendRecords(2);
        cluster.advanceTime(10_000);
        appendRecords(1);
        cluster.core.onConnected(1);

        List<SentCall> calls = cluster.expectCalls("Resolve 1..2", "Append 3..3");
        cluster.refuse(calls.get(1), ErrorCode.OUT_OF_ORDER);
        cluster.apply(cluster.expectCall("Append 3..3"));
        appendRecords(1);
        cluster.apply(cluster.expectCall("Append 4..4"));
        cluster.refuse(calls.get(0), ErrorCode.LEADER_CHANGED);
        cluster.replyVerdicts(cluster.expectCall("Resolve 1..2"), DUPLICATE, NEVER);

        assertThat(events).containsExactly("Committed 3", "Committed 4", "Committed 1", "Never 2");
    }

    @Test
    void requestWithoutAVerdictBecomesUnknownWhileLaterAppendsCommit() {
        List.of(1, 2, 3).forEach(cluster.core::onDisconnected);
        appendRecords(1);
        cluster.advanceTime(10_000);
        cluster.core.onConnected(1);

        for (int round = 0; round < 25; round++) {
            appendRecords(1);
            cluster.takeCalls().stream()
                    .filter(call -> call.request() instanceof Command.Append)
                    .forEach(cluster::apply);
            cluster.advanceTime(100);
        }

        assertThat(events).contains("Committed 2", "Unknown 1", "Committed 26");
    }

    @Test
    void resolvesRecordsThatAreUnsentAtTheirDeadlineWhileEarlierOnesCommit() {
        SentCall lastAppend = commitBacklogUntilDeadline();
        cluster.advanceTime(1000);
        cluster.apply(lastAppend);

        cluster.expectCall("Resolve 11..12");
    }

    @Test
    void successOfAnEarlierRecordDoesNotDelayUnknown() {
        SentCall lastAppend = commitBacklogUntilDeadline();
        cluster.advanceTime(1900);
        cluster.apply(lastAppend);

        cluster.advanceTime(1095);
        assertThat(events).endsWith("Committed 10");
        cluster.advanceTime(5);
        assertThat(events).endsWith("Committed 10", "Unknown 11", "Unknown 12");
    }

    @Test
    void lateSendOfAnEarlierSequenceDoesNotDelayUnknown() {
        List.of(1, 2, 3).forEach(cluster.core::onDisconnected);
        RequestId overtaken = epoch.allocateRequestId(0);
        appendRecords(1);
        cluster.advanceTime(5000);
        sendRecord(overtaken, new byte[0]);
        cluster.advanceTime(7000);

        assertThat(events).containsExactly("Unknown 1", "Unknown 2");
    }

    @Test
    void replyToAResolveEndsTheBackoffOfTheAppendThatOvertookIt() {
        epoch.cancel(epoch.allocateRequestId(0));
        appendRecords(1);
        List<SentCall> calls = cluster.expectCalls("Resolve 1..1", "Append 2..2");
        cluster.refuse(calls.get(1), ErrorCode.OUT_OF_ORDER);
        cluster.refuse(cluster.expectCall("Append 2..2"), ErrorCode.OUT_OF_ORDER);
        cluster.refuse(cluster.expectCall("Append 2..2"), ErrorCode.OUT_OF_ORDER);
        cluster.expectCalls();

        cluster.replyVerdicts(calls.get(0), NEVER);

        cluster.expectCall("Append 2..2");
    }

    @Test
    void unknownNamesTheLastFailure() {
        appendRecords(1);
        cluster.advanceTime(12_000);

        assertThat(outcomes).singleElement().asString().contains("UNAVAILABLE", "within the request timeout");
    }

    @Test
    void continuesWithoutAReplyWhenTheWindowGrows() {
        cluster.grantWindow(1, CallClass.APPEND, CallClass.SLOT_BYTES);
        appendRecords(1000);
        cluster.takeCalls();
        assertThat(cluster.core.getSentRecordCount()).isLessThan(1000);

        cluster.grantWindow(1, CallClass.APPEND, CallClass.INITIAL_WINDOW_BYTES);

        cluster.takeCalls();
        assertThat(cluster.core.getSentRecordCount()).isEqualTo(1000);
    }

    @Test
    void cutsBatchesToTheGrantedWindow() {
        cluster.grantWindow(1, CallClass.APPEND, CallClass.SLOT_BYTES);
        for (int index = 0; index < 6; index++) {
            sendRecord(epoch.allocateRequestId(0), new byte[1000]);
        }

        cluster.apply(cluster.expectCall("Append 1..4"));
        cluster.expectCall("Append 5..6");
    }

    @Test
    void keepsResolvingAnUnknownRequestAndSettlesItBeforeARead() {
        List.of(1, 2, 3).forEach(cluster.core::onDisconnected);
        appendRecords(1);
        cluster.advanceTime(11_995);
        assertThat(events).isEmpty();
        cluster.advanceTime(5);
        assertThat(events).containsExactly("Unknown 1");

        epoch.read(0, new Request.Describe(), reply -> {});
        cluster.core.onConnected(1);
        cluster.expectCalls("Resolve 1..1", "Resolve 1..1").forEach(call -> cluster.replyVerdicts(call, NEVER));
        cluster.expectCall("Describe");
        assertThat(events).containsExactly("Unknown 1", "Never 1");
    }

    @Test
    void resolveOfAnUnknownRequestJoinsThatOfItsSession() {
        createUnknownRequests(2);
        resolveRequest(1);
        cluster.advanceTime(10_000);
        assertThat(events).containsExactly("resolve UNAVAILABLE 1");
        resolveRequest(1);
        resolveRequest(2);

        cluster.core.onConnected(1);
        cluster.replyVerdicts(cluster.expectCall("Resolve 1..2"), DUPLICATE, NEVER);
        cluster.advanceTime(20_000);

        cluster.expectCalls();
        assertThat(events).endsWith("Committed 1", "resolve Committed 1", "Never 2", "resolve Never 2");
    }

    @Test
    void joinedResolveOutlivesAnAbandonedSession() {
        createUnknownRequests(1);
        resolveRequest(1);
        epoch.abandon();

        cluster.core.onConnected(1);
        cluster.replyVerdicts(cluster.expectCall("Resolve 1..1"), NEVER);

        assertThat(events).containsExactly("abandoned 1", "resolve Never 1");
    }

    @Test
    void resolvesPendingRequestsAndRefusesReadsOnceFenced() {
        cluster.refuse(appendSeparately(2).get(1), ErrorCode.FENCED);
        cluster.replyVerdicts(cluster.expectCall("Resolve 1..2"), DUPLICATE, NEVER);
        epoch.read(
                0,
                new Request.Describe(),
                reply -> events.add(((Reply.Failure) reply).code().name()));
        cluster.expectCalls();
        assertThat(events).containsExactly("Committed 1", "Never 2", "FENCED");
    }

    @Test
    void reportsAPayloadMismatchAsAFailure() {
        cluster.replyVerdicts(appendSeparately(1).get(0), PAYLOAD_MISMATCH);
        assertThat(events).containsExactly("PAYLOAD_MISMATCH 1");
    }

    @Test
    void fencesAPermanentlyRefusedRequestSoThatLaterOnesContinue() {
        cluster.refuse(appendSeparately(2).get(0), ErrorCode.INVALID_REQUEST);
        cluster.replyVerdicts(cluster.expectCall("Resolve 1..1"), NEVER);
        cluster.apply(cluster.expectCall("Append 2..2"));
        assertThat(events).containsExactly("INVALID_REQUEST 1", "Committed 2");
    }

    @Test
    void closesSessionsAfterTheLastOutcome() {
        SentCall call = appendSeparately(1).get(0);
        epoch.close(() -> events.add("closed"));
        cluster.expectCalls();
        cluster.apply(call);
        cluster.expectCalls("Close", "Close").forEach(close -> cluster.reply(close, new Reply.Done()));
        assertThat(events).containsExactly("Committed 1", "closed");
    }

    @Test
    void closesWithoutAMajority() {
        List.of(1, 2, 3).forEach(cluster.core::onDisconnected);
        RequestId overtaken = epoch.allocateRequestId(0);
        appendRecords(1);
        cluster.advanceTime(12_000);
        sendRecord(overtaken, new byte[0]);
        epoch.close(() -> events.add("closed"));
        cluster.advanceTime(2000);
        assertThat(events).containsExactly("Unknown 2", "Unknown 1", "abandoned 1", "abandoned 2", "closed");
    }

    @Test
    void sendsNothingAfterItIsAbandoned() {
        SentCall call = appendSeparately(1).get(0);
        appendRecords(1);
        epoch.abandon();
        cluster.apply(call);
        cluster.advanceTime(20_000);
        cluster.expectCalls();
        assertThat(events).containsExactly("abandoned 1", "abandoned 2");
    }

    @Test
    void connectsAboveTheCurrentEpochAndKeepsOpeningAShardThatIsDown() {
        List<ClientEpoch> epochs = new ArrayList<>();
        cluster.core.connectClient("engine", epochs::add, failure -> {});
        cluster.reply(cluster.takeCall(), new Reply.Epoch(false, 6));
        SentCall grant = cluster.takeCall();
        assertThat(((Command.GrantEpoch) grant.request()).expectedEpoch()).isEqualTo(6);
        cluster.refuse(grant, ErrorCode.LEADER_CHANGED);
        SentCall retry = cluster.takeCall();
        assertThat(retry.request()).isEqualTo(grant.request());
        cluster.reply(retry, new Reply.Epoch(true, 7));
        cluster.reply(cluster.expectCalls("Open", "Open").get(0), new Reply.Done());

        cluster.advanceTime(2000);
        assertThat(epochs).map(ClientEpoch::getSessionId).containsExactly(new SessionId("engine", 7));
        cluster.advanceTime(60_000);
        cluster.takeCalls();
        cluster.advanceTime(3000);
        assertThat(cluster.takeCalls()).isNotEmpty().allMatch(call -> call.shard() == 1);

        epochs.get(0).read(1, new Request.Describe(), reply -> {});
        cluster.reply(cluster.expectCall("Open"), new Reply.Done());
        cluster.expectCall("Describe");
    }

    /** Queues 12 records and commits one per second. Returns the append of the tenth, sent 1 s before the deadline. */
    private SentCall commitBacklogUntilDeadline() {
        cluster.grantWindow(1, CallClass.APPEND, CallClass.SLOT_BYTES);
        for (int index = 0; index < 12; index++) {
            sendRecord(epoch.allocateRequestId(0), new byte[CallClass.SLOT_BYTES]);
        }
        for (int second = 0; second < 9; second++) {
            SentCall append = cluster.takeCall();
            cluster.advanceTime(1000);
            cluster.apply(append);
        }
        return cluster.expectCall("Append 10..10");
    }

    private void createUnknownRequests(int count) {
        List.of(1, 2, 3).forEach(cluster.core::onDisconnected);
        appendRecords(count);
        cluster.advanceTime(12_000);
        events.clear();
    }

    private void resolveRequest(long sequence) {
        cluster.core.resolve(
                new RequestId("engine", 0, 1, sequence),
                verdict -> events.add("resolve " + verdict.getClass().getSimpleName() + " " + sequence),
                failure -> events.add("resolve " + failure.code() + " " + sequence));
    }

    private void answerFenceAndAppend(String resolve, String append, RecordVerdict.Status... statuses) {
        List<SentCall> calls = cluster.expectCalls(resolve, append);
        cluster.replyVerdicts(calls.get(0), statuses);
        cluster.apply(calls.get(1));
    }

    private List<ClientEpoch> connectOnDemand(long grantedEpoch) {
        List<ClientEpoch> epochs = new ArrayList<>();
        cluster.core.connectClient("script", true, epochs::add, failure -> {});
        cluster.reply(cluster.expectCall("GetEpoch"), new Reply.Epoch(false, grantedEpoch - 1));
        cluster.reply(cluster.takeCall(), new Reply.Epoch(true, grantedEpoch));
        return epochs;
    }

    private List<SentCall> appendSeparately(int count) {
        for (int index = 0; index < count; index++) {
            appendRecords(1);
            cluster.core.flush();
        }
        return cluster.takeCalls();
    }

    private void appendRecords(int count) {
        for (int index = 0; index < count; index++) {
            sendRecord(epoch.allocateRequestId(0), new byte[1]);
        }
    }

    private void sendRecord(RequestId id, byte[] payload) {
        epoch.send(id, new byte[0], payload, new AppendListener() {
            @Override
            public void onOutcome(Outcome outcome) {
                outcomes.add(outcome);
                events.add(outcome.getClass().getSimpleName() + " "
                        + outcome.requestId().sequence());
            }

            @Override
            public void onFailure(Reply.Failure failure) {
                events.add(failure.code() + " " + id.sequence());
            }

            @Override
            public void onAbandoned() {
                events.add("abandoned " + id.sequence());
            }
        });
    }
}
