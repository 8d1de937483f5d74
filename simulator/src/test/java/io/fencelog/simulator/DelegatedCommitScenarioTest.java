package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.ledger.LedgerOperation;
import io.fencelog.ledger.LedgerQuery;
import io.fencelog.node.Node;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.RecordVerdict;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes 1 and 4, nodes 2 and 5, and node 3 are three regions, so the leader delegates its commits. */
class DelegatedCommitScenarioTest extends Scenario {
    private static final int ROUND_TRIP_MILLIS = 20;

    private long committedIndex;

    @BeforeEach
    void separateRegions() {
        network.raiseDelayGradually(
                packet -> packet.senderId() <= 5
                        && packet.receiverId() <= 5
                        && packet.senderId() % 3 != packet.receiverId() % 3,
                ROUND_TRIP_MILLIS / 2,
                200);
        events.runFor(3000);
        commitPayments(10);
        // The next hash check is then far off, so that the test's entry is the only one.
        long lastIndex = getLog(1).getLastIndex();
        simulation.waitUntil("hash-checked", () -> getLog(1).getLastIndex() > lastIndex);
        events.runFor(100);
        committedIndex = getLog(1).getLastIndex();
    }

    @Test
    void appendTakesOneRoundTrip() {
        for (int sequence = 1; sequence <= 20; sequence++) {
            CompletableFuture<Reply> reply = sendAppend(1, sequence);
            events.runFor(ROUND_TRIP_MILLIS + 8);

            assertThat(reply).isCompletedWithValueMatching(Reply.Applied.class::isInstance);
        }
    }

    @Test
    void lostNoticesDelayTheRepliesOnlyByATimeout() {
        network.dropPackets(packet -> packet.message() instanceof RaftMessage.StoredNotice);
        CompletableFuture<Reply> reply = sendAppend(1, 1);
        events.runFor(6 * ROUND_TRIP_MILLIS);

        assertThat(reply).isCompletedWithValueMatching(Reply.Applied.class::isInstance);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 4})
    void noFollowerCommitsBeforeEachOfTheMajorityHasFsynced(int nodeId) {
        dropAcknowledgements();
        network.dropPackets(packet -> packet.message() instanceof RaftMessage.AppendEntries
                && (packet.receiverId() == 3 || packet.receiverId() == 5));
        ActiveFault hang = cluster.getNode(nodeId).getProcess().hangDisk();
        var unused = sendAppend(1, 1);
        events.runFor(60);
        assertThat(listCommittedNodes()).isEmpty();

        hang.heal();
        events.runFor(30);
        assertThat(listCommittedNodes()).containsExactly(2);
    }

    /** The first node of {@code hungIds} recovers, and completes a majority with the leader and the one follower that is not listed. */
    @ParameterizedTest
    @CsvSource({"4 2 5, 3", "4 3 5, 2", "3 2 5, 3", "5 3 4, 2 5"})
    void fiveVotersNeedTwoFollowersOfWhichOneSharesARegion(String hungIds, String expectedIds) {
        dropAcknowledgements();
        List<ActiveFault> hangs = parseNodeIds(hungIds).stream()
                .map(nodeId -> cluster.getNode(nodeId).getProcess().hangDisk())
                .toList();
        var unused = sendAppend(1, 1);
        events.runFor(60);
        assertThat(listCommittedNodes()).isEmpty();

        hangs.get(0).heal();
        events.runFor(30);

        assertThat(listCommittedNodes()).isEqualTo(parseNodeIds(expectedIds));
        hangs.subList(1, 3).forEach(ActiveFault::heal);
    }

    /** Followers of two distant regions exchange no notices, so they learn of this commit from the leader. */
    @Test
    void majorityOfThreeRegionsIsAnsweredAfterATimeout() {
        List<ActiveFault> hangs = Stream.of(2, 4)
                .map(nodeId -> cluster.getNode(nodeId).getProcess().hangDisk())
                .toList();
        CompletableFuture<Reply> reply = sendAppend(1, 1);
        events.runFor(6 * ROUND_TRIP_MILLIS);

        assertThat(reply).isCompletedWithValueMatching(Reply.Applied.class::isInstance);
        hangs.forEach(ActiveFault::heal);
    }

    /** A notice is written as its sender's ID and its receiver's. */
    @ParameterizedTest
    @CsvSource({"'', 25 42 43 45 52", "3, 24 25 42 45 52 54", "2 5, 34 43"})
    void noticesTakeNoDetourUnlessFollowersAreScarce(String crashedIds, String expectedNotices) {
        crashNodes(parseNodeIds(crashedIds));
        // Outlasts the failure timeout.
        events.runFor(400);
        List<Integer> notices = new ArrayList<>();
        ActiveFault observer = network.observePackets((packet, delivery) -> {
            if (packet.message() instanceof RaftMessage.StoredNotice notice && notice.shard() == SHARD) {
                notices.add(10 * packet.senderId() + packet.receiverId());
            }
        });
        CompletableFuture<Reply> reply = sendAppend(1, 1);
        events.runFor(ROUND_TRIP_MILLIS + 8);

        assertThat(reply).isCompletedWithValueMatching(Reply.Applied.class::isInstance);
        assertThat(notices).containsExactlyInAnyOrderElementsOf(parseNodeIds(expectedNotices));
        observer.heal();
    }

    @Test
    void leadersNeighborConfirmsWhenOnlyOneDistantFollowerDoes() {
        network.dropPackets(packet -> packet.message() instanceof RaftMessage.ResultReport
                && (packet.senderId() == 2 || packet.senderId() == 5));
        CompletableFuture<Reply> reply = sendAppend(1, 1);
        events.runFor(ROUND_TRIP_MILLIS + 10);

        assertThat(reply).isCompletedWithValueMatching(Reply.Applied.class::isInstance);
    }

    @Test
    void requestCommitsNothingBeyondTheLeadersFsync() {
        dropAcknowledgements();
        network.dropPackets(packet -> packet.message() instanceof RaftMessage.CommitRequest);
        var unused = sendAppend(1, 1);
        events.runFor(30);
        unused = sendAppend(1, 2);
        events.runFor(30);

        requestCommit(4, committedIndex + 1, 7);
        sendNotice(4, committedIndex + 2, 7);

        assertThat(getLog(4).getCommitIndex()).isEqualTo(committedIndex + 1);
    }

    @Test
    void noticeForAnotherBootOfTheLeaderCommitsNothing() {
        dropAcknowledgements();
        network.dropPackets(packet -> packet.message() instanceof RaftMessage.CommitRequest);
        var unused = sendAppend(1, 1);
        events.runFor(30);

        requestCommit(4, committedIndex + 1, 7);
        sendNotice(4, committedIndex + 1, 8);
        assertThat(listCommittedNodes()).isEmpty();

        sendNotice(4, committedIndex + 1, 7);
        assertThat(listCommittedNodes()).containsExactly(4);
    }

    @Test
    void recoveringFollowerNeitherCommitsNorSendsNotices() {
        network.dropPackets(packet -> packet.message() instanceof RaftMessage.RejoinGranted);
        crashNodes(List.of(4));
        startNodes(List.of(4));
        events.runFor(500);
        committedIndex = getLog(1).getLastIndex();
        dropAcknowledgements();
        List<Packet> notices = new ArrayList<>();
        network.dropPackets(packet -> packet.message() instanceof RaftMessage.StoredNotice
                && (packet.senderId() != 4 || notices.add(packet)));
        var unused = sendAppend(1, 1);
        events.runFor(30);
        assertThat(getReplica(4).isRecovering()).isTrue();
        assertThat(getLog(4).getDurableIndex()).isGreaterThan(committedIndex);

        requestCommit(4, committedIndex + 1, 7);
        sendNotice(4, committedIndex + 1, 7);

        assertThat(listCommittedNodes()).isEmpty();
        assertThat(notices).isEmpty();
    }

    @Test
    void entryThatOnlyFollowersHaveCommittedOutlastsTheLeaderAndAnOldDisk() {
        var oldDisk = cluster.getNode(2).disk.getFiles().copy(true);
        ActiveFault loss = dropAcknowledgements();
        ActiveFault lag = network.dropPackets(packet -> packet.message() instanceof RaftMessage.AppendEntries
                && (packet.receiverId() == 3 || packet.receiverId() == 5));
        CompletableFuture<Reply> reply = sendAppend(1, 1);
        events.runFor(30);
        assertThat(listCommittedNodes()).containsExactly(2);
        assertThat(reply).isNotDone();

        crashNodes(List.of(1));
        cluster.getNode(2).replaceDirectory(oldDisk);
        startNodes(List.of(2));
        loss.heal();
        lag.heal();

        assertThat(resolveSequences(1)).containsExactly(RecordVerdict.Status.DUPLICATE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void balanceThatEveryEntryChangesIsAnswered(boolean hasOnlyDelegates) {
        crashNodes(hasOnlyDelegates ? List.of(3, 5) : List.of());
        List<CompletableFuture<Reply>> replies = new ArrayList<>();
        for (int round = 0; round < 300; round++) {
            depositIntoQueriedAccount(round + 1);
            if (round < 200) {
                replies.add(sendQuery());
            }
            events.runFor(1);
        }

        replies.forEach(reply -> assertThat(reply).isCompletedWithValueMatching(Reply.Value.class::isInstance));
    }

    @Test
    void wrongAnswerAtTheDelegatedIndexIsOutvoted() {
        depositIntoQueriedAccount(1);
        events.runFor(5);
        assertThat(getLog(1).getDurableIndex()).isGreaterThan(getLog(1).getCommitIndex());
        DivergentMachine.observeQueryResults(getReplica(1), result -> result[0]++);

        Reply reply = awaitReply(sendQuery());

        DivergentMachine.observeQueryResults(getReplica(1), result -> {});
        assertThat(((Reply.Value) reply).bytes()).isEqualTo(((Reply.Value) awaitReply(sendQuery())).bytes());
    }

    @Test
    void membershipChangesUnderLoadAndOverlapsNoDelegatedCommit() {
        long[] delegatedIndex = {0};
        ActiveFault observer = network.observePackets((packet, delivery) -> {
            if (packet.senderId() == 1 && packet.message() instanceof RaftMessage.CommitRequest request) {
                delegatedIndex[0] = request.index();
            }
        });
        simulation.operator.replaceNode(3);

        for (int sequence = 1; getLog(1).getMembership().voters().contains(3); sequence++) {
            assertThat(sequence).isLessThan(3000);
            depositIntoQueriedAccount(sequence);
            events.runFor(5);
            if (getLog(1).getMembershipIndex() > getLog(1).getCommitIndex()) {
                assertThat(delegatedIndex[0]).isLessThanOrEqualTo(getLog(1).getCommitIndex());
            }
        }

        assertThat(delegatedIndex[0]).isGreaterThan(committedIndex);
        observer.heal();
    }

    @Test
    void leaderReturnsNoAnswerFromAStateBeyondItsCommitIndex() {
        ActiveFault loss = dropAcknowledgements();
        depositIntoQueriedAccount(1);
        events.runFor(30);
        assertThat(listCommittedNodes()).containsExactly(2, 3, 5);

        CompletableFuture<Reply> reply = sendQuery();
        events.runFor(80);

        // A read of the log that followed this answer would lack the deposit.
        assertThat(reply).isNotDone();
        loss.heal();
        assertThat(awaitReply(reply)).isInstanceOf(Reply.Value.class);
    }

    private static List<Integer> parseNodeIds(String text) {
        return text.isEmpty()
                ? List.of()
                : Stream.of(text.split(" ", -1)).map(Integer::valueOf).toList();
    }

    private ActiveFault dropAcknowledgements() {
        return network.dropPackets(
                packet -> packet.message() instanceof RaftMessage.AppendReply reply && reply.shard() == SHARD);
    }

    private void requestCommit(int nodeId, long index, long leaderBootId) {
        getReplica(nodeId)
                .onMessage(
                        1,
                        new RaftMessage.CommitRequest(
                                SHARD, getReplica(1).getTerm(), leaderBootId, index, 2, 1, List.of(4, 2)));
    }

    private void sendNotice(int nodeId, long index, long leaderBootId) {
        getReplica(nodeId)
                .onMessage(2, new RaftMessage.StoredNotice(SHARD, getReplica(1).getTerm(), leaderBootId, index));
        events.runFor(2 * Node.TICK_MILLIS);
    }

    private List<Integer> listCommittedNodes() {
        return ALL_NODE_IDS.stream()
                .filter(nodeId -> getLog(nodeId).getCommitIndex() > committedIndex)
                .toList();
    }

    private void depositIntoQueriedAccount(long sequence) {
        long account = cluster.getHistory(SHARD).getLedger().getAccount(0);
        Payment deposit = Payment.create(simulation.context, new LedgerOperation.Deposit(account, 1), 0);
        var unused = sendCall(1, new Command.Append(RecordBatch.encode(SESSION, sequence, List.of(deposit))));
    }

    private CompletableFuture<Reply> sendQuery() {
        return sendCall(1, new Request.Query(LedgerQuery.encodeBalances(LedgerModel.findAccounts(SHARD, 1))));
    }
}
