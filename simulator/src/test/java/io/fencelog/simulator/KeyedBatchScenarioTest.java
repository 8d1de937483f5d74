package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.ErrorCode;
import io.fencelog.client.core.ClientCore;
import io.fencelog.client.core.ClientOptions;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.KeyedAppends;
import io.fencelog.protocol.KeyedBatch;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.RecordVerdict;
import io.fencelog.protocol.RecordVerdict.Status;
import io.fencelog.protocol.Reply;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls that carry several appends with idempotency keys. {@link ReplyChecker} checks each append's part of the reply. */
class KeyedBatchScenarioTest extends KeyScenario {
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void newKeysShareOneEntryAndOneReply(int nodeId) {
        List<KeyedPayment> payments =
                Stream.generate(this::createKeyed).limit(5).toList();
        long endOffset = getEndOffset();
        Reply reply = awaitReply(sendCall(
                nodeId,
                new KeyedAppends(
                        payments.stream().map(KeyedPayment::createAppend).toList())));

        assertThat(reply).isInstanceOf(Reply.Applied.class);
        assertThat(KeyedAppends.splitReply(reply, 5))
                .map(part -> RecordVerdict.ofFirstRecord(part).offset() - endOffset)
                .containsExactly(0L, 1L, 2L, 3L, 4L);
        assertDuplicates(payments);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eachAppendGetsTheAnswerThatItWouldGetAlone(boolean hasFullState) {
        List<KeyedPayment> committed = commitKeys(2, this::createKeyed);
        KeyedPayment resolved = createKeyed();
        KeyedPayment repeated = createKeyed();
        KeyedPayment fenced = createKeyed();
        settle(resolved.createResolve());
        callWithRetries(new Command.Close(SESSION), SHARD);
        if (hasFullState) {
            // These create every account, so later deposits add no state.
            commitPayments(60);
            reportFullState();
        }

        assertThat(sendAndAwaitAnswers(
                        committed.get(0).createAppend(),
                        KeyedBatch.addSender(fenced.createAppend(), SESSION),
                        repeated.createAppend(),
                        committed.get(1).createConflictingAppend(),
                        resolved.createAppend(),
                        repeated.createAppend(),
                        repeated.createConflictingAppend(),
                        KeyedBatch.addSender(committed.get(1).createAppend(), SESSION),
                        fenced.createAppend()))
                .containsExactly(
                        Status.DUPLICATE,
                        ErrorCode.FENCED,
                        Status.APPLIED,
                        Status.PAYLOAD_MISMATCH,
                        Status.NEVER,
                        Status.DUPLICATE,
                        Status.PAYLOAD_MISMATCH,
                        Status.DUPLICATE,
                        Status.APPLIED);
    }

    @Test
    void invalidAppendsAreRefusedAndTheOthersCommit() {
        startCluster(Profile.createFixed(2));
        // The checkers expect only valid requests.
        cluster.permitHistoryLoss();
        byte[] valid = createKeyed().createAppend().batch();
        byte[] otherKey = valid.clone();
        otherKey[otherKey.length - 1]++;
        KeyedPayment otherShard = KeyedPayment.createUnordered(simulation.context, createPayment(1));

        assertThat(sendAndAwaitAnswers(
                        new Command.Append(Arrays.copyOf(valid, valid.length - 1)),
                        new Command.Append(otherKey),
                        otherShard.createAppend(),
                        new Command.Append(valid)))
                .containsExactly(
                        ErrorCode.INVALID_REQUEST,
                        ErrorCode.INVALID_REQUEST,
                        ErrorCode.INVALID_REQUEST,
                        Status.APPLIED);
        startDefaultCluster();
    }

    @Test
    void everyKeyIsReservedUntilItsEntryIsApplied() {
        KeyedPayment first = createKeyed();
        KeyedPayment second = createKeyed();
        ActiveFault delay = network.dropPackets(packet -> packet.message() instanceof RaftMessage.AppendEntries);
        CompletableFuture<Reply> batch = sendBatch(first.createAppend(), second.createAppend());
        events.runFor(20);
        CompletableFuture<Reply> resolve = sendCall(1, second.createResolve());
        CompletableFuture<Reply> overlap = sendBatch(createKeyed().createAppend(), first.createAppend());
        events.runFor(20);
        delay.heal();

        assertThat(awaitAnswers(batch, 2)).containsOnly(Status.APPLIED);
        assertThat(awaitAnswer(resolve)).isEqualTo(Status.DUPLICATE);
        assertThat(awaitAnswers(overlap, 2)).containsExactly(Status.APPLIED, Status.DUPLICATE);
    }

    @Test
    void fenceBetweenLookupAndApplySkipsOnlyItsSendersAppend() {
        long lastIndex = getLog(1).getLastIndex();
        ActiveFault delay = network.dropPackets(packet -> packet.message() instanceof RaftMessage.AppendEntries append
                && !append.entries().isEmpty());
        var unused = sendCall(1, new Command.Close(SESSION));
        simulation.waitUntil("fence-proposed", () -> getLog(1).getLastIndex() > lastIndex);
        CompletableFuture<Reply> batch = sendBatch(
                createKeyed().createAppend(),
                KeyedBatch.addSender(createKeyed().createAppend(), SESSION),
                createKeyed().createAppend());
        events.runFor(20);
        delay.heal();

        assertThat(awaitAnswers(batch, 3)).containsExactly(Status.APPLIED, ErrorCode.FENCED, Status.APPLIED);
        assertThat(getCount(RareState.KEYED_RECORD_BEHIND_FENCE)).isOne();
    }

    @Test
    void mixedReplyWaitsForAMajoritysResults() {
        Command.Append[] appends = {
            KeyedBatch.addSender(createKeyed().createAppend(), SESSION),
            createKeyed().createAppend()
        };
        callWithRetries(new Command.Close(SESSION), SHARD);
        ActiveFault loss = network.dropPackets(
                packet -> packet.message() instanceof RaftMessage.ResultReport && packet.senderId() > 2);
        CompletableFuture<Reply> batch = sendBatch(appends);
        events.runFor(500);
        assertThat(batch).isNotDone();
        loss.heal();
        assertThat(awaitAnswers(batch, 2)).containsExactly(ErrorCode.FENCED, Status.APPLIED);
    }

    @Test
    void burstsOfTwoClientsCommitOnceAcrossCrashes() {
        List<ClientCore> cores = Stream.generate(
                        () -> new ClientProcess(simulation.context, cluster, ClientOptions.DEFAULT).core)
                .limit(2)
                .toList();
        List<KeyedPayment> payments = new ArrayList<>();
        List<CompletableFuture<Reply>> replies = new ArrayList<>();
        for (int step = 1; step <= 120; step++) {
            for (int index = 0; index < 6; index++) {
                if (payments.isEmpty() || simulation.context.drawChance(0.7)) {
                    payments.add(KeyedPayment.draw(simulation.context, createPayment(SHARD)));
                }
                KeyedPayment payment = payments.get(payments.size() - 1);
                CompletableFuture<Reply> reply = new CompletableFuture<>();
                simulation
                        .context
                        .drawElement(cores)
                        .sendKeyedAppend(SHARD, payment.createAppend(), events.getNowMillis(), reply::complete);
                replies.add(reply);
            }
            events.runFor(simulation.context.random().nextInt(1, 8));
            if (step % 40 == 20) {
                List<Integer> leaderIds =
                        cluster.findLeader(SHARD).stream().map(node -> node.id).toList();
                crashNodes(leaderIds);
                events.runFor(500);
                startNodes(leaderIds);
            }
        }
        assertThat(replies).map(this::awaitAnswer).containsOnly(Status.APPLIED, Status.DUPLICATE);
        assertThat(cluster.getLog(SHARD).getState().getKeys().getCount()).isEqualTo(payments.size());
        assertThat(getCount(RareState.MIXED_KEYED_BATCH)).isPositive();
    }

    private CompletableFuture<Reply> sendBatch(Command.Append... appends) {
        return sendCall(1, new KeyedAppends(List.of(appends)));
    }

    private List<Object> sendAndAwaitAnswers(Command.Append... appends) {
        return awaitAnswers(sendBatch(appends), appends.length);
    }
}
