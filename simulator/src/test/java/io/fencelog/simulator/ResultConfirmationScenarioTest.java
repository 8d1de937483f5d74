package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.ErrorCode;
import io.fencelog.ledger.LedgerOperation;
import io.fencelog.ledger.LedgerResult;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.RecordVerdict;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A leader answers only with results that a majority has computed. */
class ResultConfirmationScenarioTest extends Scenario {
    @Test
    void divergedLeaderReturnsNoResultAndTheRetryReturnsTheMajoritys() {
        long offset = getEndOffset();
        long[] accounts = LedgerModel.findAccounts(SHARD, 1);
        Payment unfunded = Payment.create(
                simulation.context, new LedgerOperation.Transfer(accounts[0], accounts[1], (1L << 40) + 1), 0);
        Request append = new Command.Append(RecordBatch.encode(SESSION, 1, List.of(unfunded)));
        WrongResults results = new WrongResults(simulation, SHARD);
        SimulatedNode leader = results.divergeLeader();
        CompletableFuture<Reply> firstReply = sendCall(1, append);
        simulation.waitUntil("record-commits", () -> getEndOffset() > offset);

        for (CompletableFuture<Reply> reply : List.of(
                firstReply,
                sendCall(1, append),
                sendCall(1, createResolve(1, 1)),
                sendCall(1, new Request.Read(offset, 1, 1024, 0, 0)))) {
            assertThat(awaitReply(reply)).isInstanceOf(Reply.Failure.class);
        }
        byte[] result =
                RecordVerdict.ofFirstRecord(callWithRetries(append, SHARD)).result();
        assertThat(LedgerResult.decode(result).isPosted()).isFalse();
        results.replaceOutvotedNode(leader);
    }

    @Test
    void silentMinorityDelaysNoReply() {
        dropReportsAfterNode(3);
        CompletableFuture<Reply> reply = sendAppend(1, 1);
        events.runFor(15);

        assertThat(reply).isCompletedWithValueMatching(Reply.Applied.class::isInstance);
    }

    @Test
    void lostReportsAreRequestedAgain() {
        ActiveFault loss = dropReportsAfterNode(2);
        CompletableFuture<Reply> reply = sendAppend(1, 1);
        events.runFor(500);
        assertThat(reply).isNotDone();
        loss.heal();
        events.runFor(50);

        assertThat(reply).isCompletedWithValueMatching(Reply.Applied.class::isInstance);
    }

    @Test
    void heldRepliesAreLimitedInSizeAndExpire() {
        startCluster(Profile.createFixed(1, 2048, 100_000, 0));
        commitPayments(20);
        ActiveFault loss = dropReportsAfterNode(2);
        CompletableFuture<Reply> expired = sendAppend(1, 1);
        assertThat(awaitReply(expired))
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.NO_QUORUM));
        CompletableFuture<Reply> page = sendCall(1, new Request.Read(0, 100, 32 << 10, 0, 0));
        events.runFor(100);
        long appliedIndex = getReplica(1).getAppliedIndex();
        CompletableFuture<Reply> delayed = sendAppend(1, 2);
        events.runFor(100);

        assertThat(getReplica(1).getAppliedIndex()).isEqualTo(appliedIndex);
        assertThat(page).isNotDone();
        loss.heal();
        assertThat(awaitReply(delayed)).isInstanceOf(Reply.Applied.class);
        assertThat(awaitReply(page)).isInstanceOf(Reply.Entries.class);
    }

    @Test
    void pageOfConfirmedRecordsWaitsForNoLaterResult() {
        long offset = getEndOffset();
        assertThat(awaitReply(sendAppend(1, 1))).isInstanceOf(Reply.Applied.class);
        ActiveFault loss = dropReportsAfterNode(2);
        CompletableFuture<Reply> append = sendAppend(1, 2);
        events.runFor(100);
        CompletableFuture<Reply> confirmedPage = sendCall(1, new Request.Read(offset, 1, 1024, 0, 0));
        CompletableFuture<Reply> unconfirmedPage = sendCall(1, new Request.Read(offset, 2, 1024, 0, 0));
        events.runFor(100);

        assertThat(confirmedPage).isCompletedWithValueMatching(Reply.Entries.class::isInstance);
        assertThat(unconfirmedPage).isNotDone();
        loss.heal();
        assertThat(awaitReply(append)).isInstanceOf(Reply.Applied.class);
    }

    @Test
    void pollsBeyondTheLimitOfHeldRepliesWaitInsteadOfFailing() {
        startCluster(Profile.createForBacklogs(1));
        Request poll = new Request.Read(getEndOffset(), 1, 1024, 1000, 0);
        List<CompletableFuture<Reply>> pages =
                Stream.generate(() -> sendCall(1, poll)).limit(100).toList();
        events.runFor(50);
        Payment deposit = Payment.createDeposit(simulation.context, SHARD, 900_000);
        Request append = new Command.Append(RecordBatch.encode(SESSION, 1, List.of(deposit)));

        assertThat(awaitReply(sendCall(1, append))).isInstanceOf(Reply.Applied.class);
        for (CompletableFuture<Reply> page : pages) {
            assertThat(awaitReply(page))
                    .isInstanceOfSatisfying(
                            Reply.Entries.class,
                            entries -> assertThat(entries.entries()).hasSize(1));
        }
    }

    private ActiveFault dropReportsAfterNode(int nodeId) {
        return network.dropPackets(
                packet -> packet.message() instanceof RaftMessage.ResultReport && packet.senderId() > nodeId);
    }
}
