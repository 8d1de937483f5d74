package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.KeyedAppends;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.RecordVerdict;
import io.fencelog.protocol.RecordVerdict.Status;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Entries that defer records, because each applies only two payments of {@link FanOut}. */
class DeferralScenarioTest extends KeyScenario {
    private static final int RECORD_COUNT = 12;

    @BeforeEach
    void startClusterWithLargeFiles() {
        startCluster(Profile.createForBacklogs(1));
    }

    @Test
    void leaderAppliesABatchInSeveralEntriesAndAnswersOnce() {
        Reply.Verdicts reply = (Reply.Verdicts) awaitReply(sendCall(1, createBatch()));

        assertThat(reply.verdicts()).map(RecordVerdict::status).containsOnly(Status.APPLIED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eachRecordIsAppliedForOneOfTwoConcurrentAttempts(boolean isPartlyApplied) {
        Request batch = createBatch();
        long startOffset = getEndOffset();
        CompletableFuture<Reply> first = sendCall(1, batch);
        if (isPartlyApplied) {
            simulation.waitUntil("entry-applied", () -> getEndOffset() > startOffset);
        }
        CompletableFuture<Reply> second = sendCall(1, batch);

        List<RecordVerdict> firstVerdicts = ((Reply.Verdicts) awaitReply(first)).verdicts();
        List<RecordVerdict> secondVerdicts = ((Reply.Verdicts) awaitReply(second)).verdicts();

        for (int index = 0; index < RECORD_COUNT; index++) {
            assertThat(List.of(firstVerdicts.get(index), secondVerdicts.get(index)))
                    .map(RecordVerdict::status)
                    .containsExactlyInAnyOrder(Status.APPLIED, Status.DUPLICATE);
        }
    }

    @Test
    void deferredKeyIsAppliedForOneOfTwoConcurrentAttempts() {
        ActiveFault pause = cluster.getNode(1).getProcess().pause();
        List<List<CompletableFuture<Reply>>> attemptsByKey = createPayments().stream()
                .map(payment -> KeyedPayment.draw(simulation.context, payment).createAppend())
                .map(append -> List.of(sendCall(1, append), sendCall(1, append)))
                .toList();
        events.runFor(5);
        pause.heal();

        attemptsByKey.forEach(attempts -> assertThat(attempts)
                .map(this::awaitAnswer)
                .containsExactlyInAnyOrder(Status.APPLIED, Status.DUPLICATE));
    }

    @Test
    void deferredKeysOfABatchAreAppliedForItAndStayReserved() {
        Request batch = new KeyedAppends(createPayments().stream()
                .map(payment -> KeyedPayment.draw(simulation.context, payment).createAppend())
                .toList());
        CompletableFuture<Reply> first = sendCall(1, batch);
        simulation.waitUntil("entry-applied", () -> countKeys() > 0);
        assertThat(countKeys()).isLessThan(RECORD_COUNT);
        assertThat(awaitAnswers(sendCall(1, batch), RECORD_COUNT)).containsOnly(Status.DUPLICATE);
        assertThat(awaitAnswers(first, RECORD_COUNT)).containsOnly(Status.APPLIED);
    }

    @Test
    void retryCompletesTheBatchOfACrashedLeader() {
        Request batch = createBatch();
        crashLeaderDuring(batch);

        Reply.Verdicts reply = (Reply.Verdicts) callWithRetries(batch, SHARD);

        assertThat(reply.verdicts())
                .map(RecordVerdict::status)
                .startsWith(Status.DUPLICATE)
                .endsWith(Status.APPLIED);
        restartCluster();
        assertThat(resolveSequences(RECORD_COUNT)).containsOnly(Status.DUPLICATE);
    }

    @Test
    void resolveFencesTheDeferredRecordsOfACrashedLeader() {
        Request batch = createBatch();
        crashLeaderDuring(batch);

        List<Status> statuses = resolveSequences(RECORD_COUNT);

        assertThat(statuses).startsWith(Status.DUPLICATE).endsWith(Status.NEVER);
        restartCluster();
        callWithRetries(batch, SHARD);
        assertThat(resolveSequences(RECORD_COUNT)).isEqualTo(statuses);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deferredKeysAndSessionRecordsCommitOnceAcrossALeaderChange(boolean isCrash) {
        List<KeyedPayment> payments = createPayments().stream()
                .map(payment -> KeyedPayment.draw(simulation.context, payment))
                .toList();
        ActiveFault pause = cluster.getNode(1).getProcess().pause();
        payments.forEach(payment -> {
            CompletableFuture<Reply> unused = sendCall(1, payment.createAppend());
        });
        events.runFor(5);
        createPayments().forEach(engine::submitPayment);
        events.runFor(5);
        pause.heal();
        simulation.waitUntil("entry-applied", () -> countKeys() > 0);
        assertThat(countKeys()).isLessThan(RECORD_COUNT);

        if (isCrash) {
            crashNodes(List.of(1));
        } else {
            // Each further entry takes a round trip, so the transfer starts before the last one.
            ActiveFault delay =
                    network.delayPackets(packet -> packet.message() instanceof RaftMessage.AppendEntries ? 20 : 0);
            callWithRetries(new Request.TransferLeader(2), SHARD);
            delay.heal();
        }

        assertThat(payments)
                .map(payment -> settle(payment.createAppend()))
                .containsOnly(Status.DUPLICATE, Status.APPLIED);
        simulation.waitUntil("payments-commit", engine::isSettled);
        restartCluster();
        assertDuplicates(payments);
        assertThat(countKeys()).isEqualTo(RECORD_COUNT);
    }

    /** No record is deferred here: the second attempt applies the record that the first lacks. */
    @Test
    void attemptAfterAPartlyNewBatchInTheSameEntryIsADuplicate() {
        List<Payment> payments =
                Stream.generate(() -> createPayment(SHARD)).limit(2).toList();
        callWithRetries(new Command.Append(RecordBatch.encode(SESSION, 1, payments.subList(0, 1))), SHARD);
        Request batch = new Command.Append(RecordBatch.encode(SESSION, 1, payments));
        ActiveFault pause = cluster.getNode(1).getProcess().pause();
        List<CompletableFuture<Reply>> attempts = List.of(sendCall(1, batch), sendCall(1, batch));
        events.runFor(5);
        pause.heal();

        assertThat(attempts)
                .map(attempt ->
                        ((Reply.Verdicts) awaitReply(attempt)).verdicts().get(1).status())
                .containsExactlyInAnyOrder(Status.APPLIED, Status.DUPLICATE);
    }

    /** A client concludes from {@code DISK_FULL} that its attempt has committed nothing. */
    @Test
    void partlyAppliedBatchIsNotRefusedWithDiskFull() {
        ActiveFault loss = network.dropPackets(packet -> packet.message() instanceof RaftMessage.AppendEntries);
        CompletableFuture<Reply> reply = sendCall(1, createBatch());
        events.runFor(10);
        ActiveFault fullDisk = cluster.getNode(1)
                .disk
                .limitFreeBytes(simulation.context.profile().storageOptions().reserveBytes() - (16 << 10));
        simulation.waitUntil("disk-full", () -> getStatus(1).diskFull());
        loss.heal();

        Object answer = awaitAnswer(reply);
        fullDisk.heal();

        assertThat(answer).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(resolveSequences(RECORD_COUNT)).startsWith(Status.DUPLICATE).endsWith(Status.NEVER);
    }

    private List<Payment> createPayments() {
        return Stream.generate(() -> FanOut.createPayment(simulation.context))
                .limit(RECORD_COUNT)
                .toList();
    }

    private Request createBatch() {
        return new Command.Append(RecordBatch.encode(SESSION, 1, createPayments()));
    }

    private void crashLeaderDuring(Request batch) {
        long startOffset = getEndOffset();
        CompletableFuture<Reply> reply = sendCall(1, batch);
        simulation.waitUntil("entry-applied", () -> getEndOffset() > startOffset);
        assertThat(reply).isNotDone();
        crashNodes(List.of(1));
    }

    private void restartCluster() {
        startNodes(ALL_NODE_IDS);
        crashNodes(ALL_NODE_IDS);
        startNodes(ALL_NODE_IDS);
    }

    private long countKeys() {
        return cluster.getLog(SHARD).getState().getKeys().getCount();
    }
}
