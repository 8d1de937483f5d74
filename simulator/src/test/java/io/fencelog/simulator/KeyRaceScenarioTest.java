package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.ErrorCode;
import io.fencelog.ledger.LedgerOperation;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.KeyedBatch;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.RecordVerdict.Status;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyRaceScenarioTest extends KeyScenario {
    @Test
    void concurrentRepetitionsThroughEveryNodeApplyOnce() {
        Request append = createKeyed().createAppend();
        List<CompletableFuture<Reply>> calls =
                ALL_NODE_IDS.stream().map(nodeId -> sendCall(nodeId, append)).toList();

        assertThat(calls)
                .map(this::awaitAnswer)
                .containsOnly(Status.APPLIED, Status.DUPLICATE)
                .containsOnlyOnce(Status.APPLIED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void firstOfAResolveAndAWriteDecides(boolean resolvesFirst) {
        KeyedPayment payment = createKeyed();
        ActiveFault delay = network.dropPackets(packet -> packet.message() instanceof RaftMessage.AppendEntries);
        CompletableFuture<Reply> first = sendCall(2, resolvesFirst ? payment.createResolve() : payment.createAppend());
        events.runFor(20);
        CompletableFuture<Reply> second = sendCall(3, resolvesFirst ? payment.createAppend() : payment.createResolve());
        events.runFor(20);
        assertThat(second).isNotDone();
        delay.heal();

        assertThat(awaitAnswer(first)).isEqualTo(resolvesFirst ? Status.NEVER : Status.APPLIED);
        assertThat(awaitAnswer(second)).isEqualTo(resolvesFirst ? Status.NEVER : Status.DUPLICATE);
    }

    @Test
    void keyIsReservedDuringItsLookup() {
        ActiveFault hang = hangLookups();
        Request append = createKeyed().createAppend();
        List<CompletableFuture<Reply>> calls = List.of(sendCall(1, append), sendCall(2, append));
        events.runFor(50);
        assertThat(calls).noneMatch(CompletableFuture::isDone);
        hang.heal();

        assertThat(calls).map(this::awaitAnswer).containsExactlyInAnyOrder(Status.APPLIED, Status.DUPLICATE);
    }

    @Test
    void waitingRepetitionsShareOneLookup() {
        Request append = commitKeys(1, this::createKeyed).get(0).createAppend();
        saveSnapshot(1);
        ActiveFault delay = cluster.getNode(1).disk.addDelay(20);
        List<CompletableFuture<Reply>> calls =
                Stream.generate(() -> sendCall(1, append)).limit(30).toList();
        events.runFor(100);

        assertThat(calls)
                .allMatch(CompletableFuture::isDone)
                .map(this::awaitAnswer)
                .containsOnly(Status.DUPLICATE);
        delay.heal();
    }

    @Test
    void answerOfALookupIsDiscardedInALaterTerm() {
        ActiveFault hang = hangLookups();
        Request append = createKeyed().createAppend();
        CompletableFuture<Reply> stale = sendCall(1, append);
        events.runFor(50);
        assertThat(stale).isNotDone();

        callWithRetries(new Request.TransferLeader(2), SHARD);
        assertThat(settle(append)).isEqualTo(Status.APPLIED);
        callWithRetries(new Request.TransferLeader(1), SHARD);
        long endOffset = getEndOffset();
        hang.heal();
        events.runFor(200);

        assertThat(getEndOffset()).isEqualTo(endOffset);
        assertThat(awaitAnswer(stale)).isEqualTo(ErrorCode.LEADER_CHANGED);
    }

    @Test
    void newLeaderFindsAKeyThatItHadNotAppliedAtItsElection() {
        Request append = createKeyed().createAppend();
        restrictCandidates(List.of(2));
        network.dropPackets(packet -> packet.receiverId() == 1 && packet.message() instanceof RaftMessage.AppendReply);
        long endOffset = getEndOffset();
        CompletableFuture<Reply> lost = sendCall(1, append);
        events.runFor(20);
        crashNodes(List.of(1));
        assertThat(lost).isNotDone();
        assertThat(getEndOffset()).isEqualTo(endOffset);
        ActiveFault delay = network.dropPackets(packet -> packet.message() instanceof RaftMessage.AppendReply);
        simulation.waitUntil("leader-elected", getReplica(2)::isLeading);
        CompletableFuture<Reply> repetition = sendCall(2, append);
        events.runFor(10);
        network.removeAllRules();
        delay.heal();

        assertThat(awaitAnswer(repetition)).isEqualTo(Status.DUPLICATE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keyInADeposedLeadersTailDoesNotResurface(boolean resolves) {
        KeyedPayment payment = createKeyed();
        ActiveFault isolation = network.dropPackets(
                packet -> packet.senderId() == 1 && packet.message() instanceof RaftMessage.AppendEntries);
        CompletableFuture<Reply> ghost = sendCall(1, payment.createAppend());
        events.runFor(30);
        assertThat(getReplica(1).getStatus().uncommittedRecords()).isEqualTo(1);
        crashNodes(List.of(1));
        isolation.heal();

        assertThat(settle(resolves ? payment.createResolve() : payment.createAppend()))
                .isEqualTo(resolves ? Status.NEVER : Status.APPLIED);
        startNodes(List.of(1));
        callWithRetries(new Request.TransferLeader(1), SHARD);

        assertThat(settle(payment.createAppend())).isEqualTo(resolves ? Status.NEVER : Status.DUPLICATE);
        assertThat(ghost).isNotDone();
    }

    @Test
    void lookupSettlesNothingAndNeedsAMajority() {
        KeyedPayment payment = createKeyed();
        assertThat(callWithRetries(payment.createLookup(), SHARD)).isInstanceOf(Reply.Done.class);
        network.partitionNodes(List.of(1));
        CompletableFuture<Reply> isolated = new CompletableFuture<>();
        cluster.getNode(1).getProcess().submit(node -> getReplica(1).serve(payment.createLookup(), isolated::complete));

        assertThat(settle(payment.createAppend())).isEqualTo(Status.APPLIED);
        assertThat(awaitReply(isolated)).isInstanceOf(Reply.Failure.class);
        assertThat(settle(payment.createLookup())).isEqualTo(Status.DUPLICATE);
    }

    @Test
    void verdictsOutlastATrimAndAPowerLossOfAllMachines() {
        KeyedPayment fenced = createKeyed();
        assertThat(settle(fenced.createResolve())).isEqualTo(Status.NEVER);
        List<KeyedPayment> payments = commitKeys(60, this::createKeyed);
        trimBefore(getEndOffset());
        ALL_NODE_IDS.forEach(this::saveSnapshot);
        List<KeyedPayment> unflushed = commitKeys(3, this::createKeyed);
        crashNodes(ALL_NODE_IDS);
        startNodes(ALL_NODE_IDS);

        assertDuplicates(payments);
        assertDuplicates(unflushed);
        assertThat(settle(payments.get(0).createConflictingAppend())).isEqualTo(Status.PAYLOAD_MISMATCH);
        assertThat(settle(fenced.createAppend())).isEqualTo(Status.NEVER);
    }

    /** Restarts with no memory for filters, so that a new key within the range of a run waits for the leader's key reader. */
    @Test
    void voidThatCommitsBeforeItsFenceIsNotFencedByAnEarlierLookup() {
        startClusterWithoutKeyFilters();
        long account = LedgerModel.findAccounts(SHARD, 1)[0];
        Payment reversal = Payment.create(simulation.context, new LedgerOperation.VoidHold(account, "auth", null), 0);
        assertThat(settle(new KeyedPayment(reversal, "auth").createResolve())).isEqualTo(Status.NEVER);
        Request append = KeyedBatch.addSender(new KeyedPayment(reversal, "reversal").createAppend(), SESSION);
        ActiveFault delay = network.dropPackets(packet -> packet.message() instanceof RaftMessage.AppendEntries entries
                && !entries.entries().isEmpty());
        long lastIndex = getLog(1).getLastIndex();
        CompletableFuture<Reply> original = sendCall(1, append);
        simulation.waitUntil("void-proposed", () -> getLog(1).getLastIndex() > lastIndex);
        ActiveFault hang = cluster.getNode(1).getProcess().hangKeyReader();
        CompletableFuture<Reply> repetition = sendCall(1, append);
        events.runFor(20);
        delay.heal();
        assertThat(awaitAnswer(original)).isEqualTo(Status.APPLIED);
        callWithRetries(new Command.Close(SESSION), SHARD);
        assertThat(repetition).isNotDone();
        hang.heal();

        assertThat(awaitAnswer(repetition)).isEqualTo(Status.DUPLICATE);
    }

    private ActiveFault hangLookups() {
        startClusterWithoutKeyFilters();
        return cluster.getNode(1).getProcess().hangKeyReader();
    }

    /** Afterwards, node 1 reads a file for each lookup of an absent key. */
    private void startClusterWithoutKeyFilters() {
        Profile profile = Profile.createFixed(1);
        startCluster(profile.withStorageOptions(profile.storageOptions().withKeyMemoryBytes(16)));
        commitKeys(100, this::createKeyed);
        saveSnapshot(1);
        events.runFor(2000);
    }
}
