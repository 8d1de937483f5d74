package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.ErrorCode;
import io.fencelog.ledger.LedgerOperation;
import io.fencelog.ledger.LedgerQuery;
import io.fencelog.protocol.LittleEndian;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader returns the answer to a query that a majority has computed. */
class QueryConfirmationScenarioTest extends Scenario {
    @AfterEach
    void checkLeaderAndRepairMachines() {
        assertThat(getReplica(1).isServing()).isTrue();
        for (int nodeId : ALL_NODE_IDS) {
            cluster.getNode(nodeId).findReplica(SHARD).ifPresent(replica -> {
                assertThat(replica.getHaltReason()).isNull();
                DivergentMachine.observeQueryResults(replica, result -> {});
            });
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void wrongMinorityNeitherChangesNorDelaysTheAnswer(int nodeId) {
        long expectedBalance = getBalance(awaitReply(sendQuery()));
        falsifyAnswers(nodeId, 1);
        falsifyAnswers(3, 1);

        CompletableFuture<Reply> reply = sendQuery();
        events.runFor(20);

        assertThat(reply).isDone();
        assertThat(getBalance(reply.join())).isEqualTo(expectedBalance);
    }

    @Test
    void queryWithoutAMajorityForOneAnswerFailsAtOnce() {
        ALL_NODE_IDS.forEach(nodeId -> falsifyAnswers(nodeId, nodeId));

        CompletableFuture<Reply> reply = sendQuery();
        events.runFor(20);

        assertThat(reply)
                .isCompletedWithValueMatching(
                        value -> value instanceof Reply.Failure failure && failure.code() == ErrorCode.UNAVAILABLE);
    }

    @Test
    void queryTakesOneRoundTrip() {
        network.delayPackets(packet -> packet.message() instanceof RaftMessage.Row ? 20 : 0);

        assertThat(measureQueryMillis()).isBetween(40L, 50L);
    }

    @Test
    void recoveringFollowerHasNoVote() {
        ActiveFault recovery = network.dropPackets(packet -> packet.message() instanceof RaftMessage.RejoinGranted);
        crashNodes(List.of(2));
        startNodes(List.of(2));
        commitPayments(1);
        simulation.waitUntil(
                "node-2-follows",
                () -> getReplica(2).getAppliedIndex() == getLog(1).getCommitIndex());
        network.dropPackets(packet -> packet.message() instanceof RaftMessage.QueryReport && packet.senderId() > 3);

        CompletableFuture<Reply> reply = sendQuery();
        events.runFor(200);

        // Its disk may lack a later term, in which another leader has changed the balance.
        assertThat(getReplica(2).isRecovering()).isTrue();
        assertThat(reply).isNotDone();
        recovery.heal();
        assertThat(awaitReply(reply)).isInstanceOf(Reply.Value.class);
    }

    @Test
    void deposedLeaderAnswersNoQuery() {
        ActiveFault partition = network.partitionNodes(List.of(1));
        simulation.waitUntil(
                "leader-elected", () -> getReplica(2).getTerm() > getReplica(1).getTerm());
        assertThat(getReplica(1).isServing()).isTrue();

        assertThat(awaitReply(sendQuery())).isInstanceOf(Reply.Failure.class);

        partition.heal();
        events.runFor(500);
        callWithRetries(new Request.TransferLeader(1), SHARD);
        simulation.waitUntil("leader-serves", () -> getReplica(1).isServing());
    }

    @Test
    void queriesOfOneFlushShareACheck() {
        Set<Long> checkIds = new HashSet<>();
        network.observePackets((packet, delivery) -> {
            if (packet.message() instanceof RaftMessage.QueryCheck check) {
                checkIds.add(check.checkId());
            }
        });

        sendQueriesOfSizes(10).forEach(reply -> assertThat(awaitReply(reply)).isInstanceOf(Reply.Value.class));

        assertThat(checkIds).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void oneWrongAnswerInASharedCheckIsOutvoted(int accountCount) {
        long expectedBalance = getBalance(awaitReply(sendQuery()));
        DivergentMachine.observeQueryResults(
                getReplica(1), result -> result[0] += (byte) (result.length == accountCount * Long.BYTES ? 1 : 0));

        List<CompletableFuture<Reply>> replies = sendQueriesOfSizes(3);
        events.runFor(20);

        replies.forEach(
                reply -> assertThat(reply).isCompletedWithValueMatching(value -> getBalance(value) == expectedBalance));
    }

    @Test
    void nondeterministicQueryFailsNoOtherOfItsCheck() {
        for (int nodeId : ALL_NODE_IDS) {
            DivergentMachine.observeQueryResults(
                    getReplica(nodeId), result -> result[0] += (byte) (result.length == 2 * Long.BYTES ? nodeId : 0));
        }

        List<CompletableFuture<Reply>> replies = sendQueriesOfSizes(3);
        events.runFor(20);

        assertThat(replies)
                .extracting(reply -> reply.getNow(null) instanceof Reply.Value)
                .containsExactly(true, false, true);
        assertThat(replies.get(1)).isDone();
    }

    @Test
    void lateCheckOfAChangingBalanceWaitsForNoRetryInterval() {
        IntStream.range(0, 3).forEach(unused -> awaitReply(sendQuery()));
        network.dropPackets(packet -> packet.message() instanceof RaftMessage.QueryReport && packet.senderId() == 2);
        List<CompletableFuture<Reply>> replies = new ArrayList<>();
        for (int round = 0; round < 30; round++) {
            engine.submitPayment(Payment.create(simulation.context, new LedgerOperation.Deposit(getAccount(), 1), 0));
            replies.add(sendQuery());
            events.runFor(1);
        }
        events.runFor(20);

        replies.forEach(reply -> assertThat(reply).isCompletedWithValueMatching(Reply.Value.class::isInstance));
    }

    @Test
    void lostCheckIsRepeated() {
        ActiveFault loss = network.dropPackets(packet -> packet.message() instanceof RaftMessage.QueryCheck);
        CompletableFuture<Reply> reply = sendQuery();
        commitPayments(3);
        assertThat(reply).isNotDone();

        loss.heal();

        assertThat(awaitReply(reply)).isInstanceOf(Reply.Value.class);
    }

    @Test
    void voterThatHasVotedRunsNoRepeatedCheck() {
        ActiveFault loss = network.dropPackets(
                packet -> packet.message() instanceof RaftMessage.QueryReport && packet.senderId() != 2);
        List<Integer> answerSizes = new ArrayList<>();
        DivergentMachine.observeQueryResults(getReplica(2), result -> answerSizes.add(result.length));
        CompletableFuture<Reply> reply = sendQuery();
        events.runFor(1000);
        loss.heal();

        assertThat(awaitReply(reply)).isInstanceOf(Reply.Value.class);
        assertThat(answerSizes).hasSize(1);
    }

    @Test
    void exceptionOfTheLeaderAloneIsOutvoted() {
        DivergentMachine.observeQueryResults(getReplica(1), result -> {
            throw new IllegalStateException("the account does not exist");
        });

        assertThat(awaitReply(sendQuery())).isInstanceOf(Reply.Value.class);
    }

    @Test
    void bareMajorityAnswersForABalanceThatEveryEntryChanges() {
        network.delayPackets(packet -> packet.senderId() == 4 && packet.receiverId() == 1 ? 400 : 0);
        crashNodes(List.of(5));
        List<CompletableFuture<Reply>> replies = new ArrayList<>();
        for (int round = 0; round < 200; round++) {
            engine.submitPayment(Payment.create(simulation.context, new LedgerOperation.Deposit(getAccount(), 1), 0));
            replies.add(sendQuery());
            events.runFor(1);
        }
        events.runFor(20);

        replies.forEach(reply -> assertThat(reply).isCompletedWithValueMatching(Reply.Value.class::isInstance));
    }

    @Test
    void unconfirmedQueriesAreLimitedAndDelayNoOtherCall() {
        ActiveFault loss = network.dropPackets(packet -> packet.message() instanceof RaftMessage.QueryReport);
        List<Integer> answerSizes = new ArrayList<>();
        DivergentMachine.observeQueryResults(getReplica(1), result -> answerSizes.add(result.length));
        List<CompletableFuture<Reply>> replies = sendLargeQueries(200);
        events.runFor(50);
        CompletableFuture<Reply> description = sendCall(1, new Request.Describe());
        events.runFor(10);

        assertThat(description).isCompletedWithValueMatching(Reply.ShardInfo.class::isInstance);
        assertThat(answerSizes.stream().mapToInt(size -> size).sum()).isEqualTo(512 << 10);
        assertThat(awaitReply(sendAppend(1, 1))).isInstanceOf(Reply.Applied.class);
        loss.heal();
        replies.forEach(reply -> assertThat(awaitReply(reply)).isInstanceOf(Reply.Value.class));
    }

    @Test
    void smallQueryPassesABacklogOfLargeOnes() {
        network.delayPackets(packet -> packet.message() instanceof RaftMessage.QueryReport ? 50 : 0);
        List<CompletableFuture<Reply>> largeReplies = sendLargeQueries(200);
        events.runFor(10);

        CompletableFuture<Reply> reply = sendQuery();
        events.runFor(200);

        assertThat(reply).isCompletedWithValueMatching(Reply.Value.class::isInstance);
        assertThat(largeReplies.get(100)).isNotDone();
        largeReplies.forEach(large -> assertThat(awaitReply(large)).isInstanceOf(Reply.Value.class));
    }

    @Test
    void smallAndLargeQueriesAlternate() {
        List<Integer> answerSizes = new ArrayList<>();
        DivergentMachine.observeQueryResults(getReplica(1), result -> answerSizes.add(result.length));
        ActiveFault loss = network.dropPackets(packet -> packet.message() instanceof RaftMessage.QueryReport);
        CompletableFuture<Reply> blockingReply = sendQuery();
        events.runFor(200);
        List<CompletableFuture<Reply>> replies = new ArrayList<>(List.of(blockingReply, sendQuery()));
        events.runFor(10);
        replies.addAll(sendLargeQueries(2));
        events.runFor(10);
        replies.add(sendQuery());
        loss.heal();

        replies.forEach(reply -> assertThat(awaitReply(reply)).isInstanceOf(Reply.Value.class));
        int largeBytes = LedgerQuery.MAX_ACCOUNTS * Long.BYTES;
        assertThat(answerSizes).containsExactly(Long.BYTES, Long.BYTES, largeBytes, Long.BYTES, largeBytes);
    }

    @Test
    void singleStallWithinAQueryPausesNoLaterQuery() {
        startFourShards();
        runSlowQuery(120);

        assertThat(measureQueryMillis()).isLessThan(20);
    }

    @Test
    void repeatedSlowQueriesPauseLaterOnes() {
        startFourShards();
        runSlowQuery(120);
        runSlowQuery(120);

        // The pause is seven times the duration, of which 100 ms are deferred.
        assertThat(measureQueryMillis()).isBetween(700L, 800L);
    }

    @Test
    void laggingFollowerRunsNoExpiredCheck() {
        List<Integer> answerSizes = new ArrayList<>();
        DivergentMachine.observeQueryResults(getReplica(2), result -> answerSizes.add(result.length));
        ActiveFault lag = network.dropPackets(
                packet -> packet.message() instanceof RaftMessage.AppendEntries && packet.receiverId() == 2);
        commitPayments(1);
        awaitReply(sendLargeQueries(1).get(0));
        events.runFor(800);
        awaitReply(sendQuery());

        lag.heal();
        events.runFor(700);

        assertThat(answerSizes).containsExactly(Long.BYTES);
    }

    @Test
    void answersThatEndWithTheirOwnCrcAreDistinguished() {
        Request query = new Request.Query(LedgerQuery.encodeBalances(new long[] {getAccount(), getAccount()}));
        long expectedBalance = getBalance(awaitReply(serveOnLeader(query)));
        for (int nodeId : ALL_NODE_IDS) {
            DivergentMachine.observeQueryResults(getReplica(nodeId), result -> {
                result[0] += (byte) (nodeId == 1 ? 1 : 0);
                CRC32C checksum = new CRC32C();
                checksum.update(result, 0, result.length - Integer.BYTES);
                LittleEndian.wrap(result).putInt(result.length - Integer.BYTES, (int) checksum.getValue());
            });
        }

        assertThat(getBalance(awaitReply(serveOnLeader(query)))).isEqualTo(expectedBalance);
    }

    private void startFourShards() {
        startCluster(Profile.createFixed(4));
        callWithRetries(new Request.TransferLeader(1), SHARD);
        simulation.waitUntil("leader-serves", () -> getReplica(1).isServing());
    }

    /** Runs a query that occupies the leader's event loop for {@code durationMillis}. */
    private void runSlowQuery(long durationMillis) {
        DivergentMachine.observeQueryResults(
                getReplica(1),
                result -> cluster.getNode(1).clock.chargeMicros(durationMillis * EventQueue.MICROS_PER_MILLI));
        assertThat(awaitReply(sendQuery())).isInstanceOf(Reply.Value.class);
        DivergentMachine.observeQueryResults(getReplica(1), result -> {});
    }

    private long measureQueryMillis() {
        long startMillis = events.getNowMillis();
        assertThat(awaitReply(sendQuery())).isInstanceOf(Reply.Value.class);
        return events.getNowMillis() - startMillis;
    }

    private List<CompletableFuture<Reply>> sendLargeQueries(int queryCount) {
        Request query = new Request.Query(LedgerQuery.encodeBalances(
                LongStream.rangeClosed(1, LedgerQuery.MAX_ACCOUNTS).toArray()));
        return Stream.generate(() -> serveOnLeader(query)).limit(queryCount).toList();
    }

    /** Serves queries for 1 to {@code queryCount} copies of one balance, in one iteration of the leader. */
    private List<CompletableFuture<Reply>> sendQueriesOfSizes(int queryCount) {
        List<CompletableFuture<Reply>> replies =
                Stream.generate(CompletableFuture<Reply>::new).limit(queryCount).toList();
        cluster.getNode(1).getProcess().submit(node -> {
            for (int index = 0; index < queryCount; index++) {
                long[] accounts =
                        LongStream.generate(this::getAccount).limit(index + 1).toArray();
                getReplica(1)
                        .serve(new Request.Query(LedgerQuery.encodeBalances(accounts)), replies.get(index)::complete);
            }
        });
        return replies;
    }

    private void falsifyAnswers(int nodeId, int error) {
        DivergentMachine.observeQueryResults(getReplica(nodeId), result -> result[0] += (byte) error);
    }

    private static long getBalance(Reply reply) {
        return LedgerQuery.decodeBalances(((Reply.Value) reply).bytes())[0];
    }

    private long getAccount() {
        return cluster.getHistory(SHARD).getLedger().getAccount(0);
    }

    private CompletableFuture<Reply> sendQuery() {
        return serveOnLeader(new Request.Query(LedgerQuery.encodeBalance(getAccount())));
    }

    private CompletableFuture<Reply> serveOnLeader(Request request) {
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        cluster.getNode(1).getProcess().submit(node -> getReplica(1).serve(request, reply::complete));
        return reply;
    }
}
