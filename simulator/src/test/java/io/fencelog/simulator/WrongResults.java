package io.fencelog.simulator;

import io.fencelog.api.Committed;
import io.fencelog.api.LogRecord;
import io.fencelog.api.MessageStream;
import io.fencelog.client.core.ClientOptions;
import io.fencelog.ledger.CreditOrigin;
import io.fencelog.ledger.CreditTotals;
import io.fencelog.ledger.LedgerOperation;
import io.fencelog.ledger.LedgerOperation.Credit;
import io.fencelog.ledger.LedgerQuery;
import io.fencelog.ledger.LedgerResult;
import io.fencelog.ledger.LedgerStatus;
import io.fencelog.ledger.MissingCredits;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Setting;
import io.fencelog.replica.Replica;
import io.fencelog.replica.messages.OutboundPair;
import io.fencelog.simulator.LedgerModel.OwedCredit;
import java.lang.reflect.Method;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.assertj.core.util.introspection.FieldSupport;
import org.jspecify.annotations.Nullable;
import org.junit.platform.commons.support.ReflectionSupport;

/**
 * Lets a leader post wrong transfers and refuse correct ones until it is outvoted, and then follows the manual. Requires that no
 * other replica halts, and that each transfer of the majority's history is paid exactly once.
 */
final class WrongResults {
    private final Simulation simulation;
    private final SimulationContext context;
    private final SimulatedCluster cluster;
    private final SimulatedCreditCalls calls;
    private final int source;
    private final long firstOffset;

    /** Outlives its process, which {@link DataLossFaults} may replace as soon as it is outvoted. */
    private @Nullable Replica divergedReplica;

    /** Covers the transfers that {@code source} commits from now on. */
    WrongResults(Simulation simulation, int source) {
        this.simulation = simulation;
        this.source = source;
        context = simulation.context;
        cluster = simulation.cluster;
        calls = new SimulatedCreditCalls(simulation);
        firstOffset = cluster.getHistory(source).getEndOffset();
    }

    /** Requires a converged cluster without faults. */
    void checkUnderRandomTransfers() {
        simulation.operator.setSetting(Setting.RETENTION_BYTES, 0);
        simulation.pollUntil("call-answered", simulation.operator::isIdle);
        simulation.checkWritesResume();
        TransferEngine engine = new TransferEngine(context, cluster, "wrong-results", ClientOptions.DEFAULT);
        SimulatedNode leader = divergeLeader();
        for (int remaining = context.random().nextInt(40); remaining >= 0; remaining--) {
            // The last amount is odd, so at least one result is wrong.
            long amount = context.drawElement(List.of(2L, 1L << 40))
                    + (remaining == 0 ? 1 : context.random().nextInt(3));
            long payee = getAccount(context.random().nextInt(context.profile().shardCount()), 1);
            commitPayment(
                    engine,
                    Payment.create(context, new LedgerOperation.Transfer(getAccount(source, 0), payee, amount), 0));
            context.events().runFor(context.drawDelay(60));
            releaseUnconfirmedMessages(leader);
        }
        simulation.pollUntil("payments-settle", () -> engine.isSettled() || isTied());
        replaceOutvotedNode(leader);
        simulation.pollUntil("payments-settle", engine::isSettled);
        resumeMessages();
        for (int destination = 0; destination < context.profile().shardCount(); destination++) {
            postMissingCredits(destination);
        }
    }

    /** Does not wait for the reply, which a diverged leader withholds. */
    void commitPayment(TransferEngine engine, Payment payment) {
        long endOffset = cluster.getHistory(source).getEndOffset();
        engine.submitPayment(payment);
        simulation.waitUntil(
                "payment-commits",
                () -> engine.isSettled() || cluster.getHistory(source).getEndOffset() > endOffset || isTied());
    }

    /** A tied shard refuses payments until {@link #replaceOutvotedNode}, which fails unless the tie was unavoidable. */
    private boolean isTied() {
        return divergedReplica != null && divergedReplica.getHaltReason() == null && divergedReplica.isTied();
    }

    /** Makes {@code leader} deliver without a majority's confirmation, as earlier releases did, so that the pairs need a repair. */
    void releaseUnconfirmedMessages(SimulatedNode leader) {
        leader.findReplica(source)
                .ifPresent(replica -> leader.getProcess().submit(node -> {
                    FieldSupport fields = FieldSupport.extraction();
                    Object ledShard = fields.fieldValue("parts.delivery.ledShards", Map.class, node)
                            .get(source);
                    if (ledShard == null) {
                        return;
                    }
                    Object sender = fields.fieldValue("sender", Object.class, ledShard);
                    Method release = ReflectionSupport.findMethod(
                                    sender.getClass(), "onMessagesConfirmed", int.class, long.class)
                            .orElseThrow();
                    replica.getState()
                            .getMessages()
                            .describePairs()
                            .forEach(pair -> ReflectionSupport.invokeMethod(
                                    release, sender, pair.otherShard(), pair.sentCount()));
                }));
    }

    SimulatedNode divergeLeader() {
        simulation.waitUntil("leader-elected", () -> cluster.findLeader(source).isPresent());
        SimulatedNode leader = cluster.findLeader(source).orElseThrow();
        cluster.getHistory(source).setResultsChecked(false);
        Trace.LOG.info("diverging leader={} of shard={}", leader.id, source);
        divergedReplica = leader.findReplica(source).orElseThrow();
        DivergentMachine.invertOddTransfers(divergedReplica);
        return leader;
    }

    void replaceOutvotedNode(SimulatedNode node) {
        simulation.pollUntil(
                "diverged-replica-halts", () -> DivergenceFault.isContained(cluster, node, divergedReplica));
        divergedReplica = null;
        node.replaceDirectory(node.disk.getFiles().createEmptyDirectory());
        node.start();
        cluster.getHistory(source).setResultsChecked(true);
        simulation.checkWritesResume();
    }

    void resumeMessages() {
        calls.awaitResult(calls.call(source, new Command.ResumeMessages(0)));
    }

    /** Posts every transfer as missing, whether or not it is, and returns the pair numbers that this paid. */
    List<Long> postMissingCredits(int destination) {
        OutboundPair pair =
                cluster.getLog(source).getState().getMessages().getOutbox().getPair(destination);
        simulation.pollUntil("messages-acknowledged", () -> pair.getDroppedCount() == pair.getSentCount());
        List<Long> paidNumbers = cluster.getHistory(source).getLedger().getOwedCredits(destination).stream()
                .filter(owed -> owed.transferOffset() >= firstOffset && postCredit(destination, owed))
                .map(owed -> owed.credit().pairNumber())
                .toList();
        List<MissingCredits> ranges = CreditTotals.decode(
                        calls.awaitResult(calls.query(destination, LedgerQuery.encodeCreditTotals())))
                .missingRanges();
        List<OwedCredit> owed = cluster.getHistory(source).getLedger().getOwedCredits(destination);
        if (ranges.stream()
                .anyMatch(range -> range.sourceShard() == source
                        && owed.get((int) range.lastPairNumber() - 1).transferOffset() >= firstOffset)) {
            throw new Violation("credit-once", ranges + " are still missing");
        }
        return paidNumbers;
    }

    private boolean postCredit(int destination, OwedCredit owed) {
        boolean delivered = calls.awaitResult(
                        calls.awaitDelivery(source, destination, owed.credit().pairNumber()))
                instanceof Committed;
        LedgerStatus status = calls.awaitResult(
                calls.postMissingCredit(owed.credit(), context.profile().shardCount()));
        RecordHistory history = cluster.getHistory(destination);
        long paymentCount = LongStream.range(0, history.getEndOffset())
                .mapToObj(history::getRecord)
                .filter(record -> paysTransfer(record, owed))
                .count();
        if (paymentCount != 1 || (delivered && status == LedgerStatus.OK)) {
            throw new Violation(
                    "credit-once",
                    "%s has paymentCount=%d, delivered=%s and status=%s"
                            .formatted(owed, paymentCount, delivered, status));
        }
        if (!delivered) {
            context.coverage()
                    .count(
                            status == LedgerStatus.OK
                                    ? RareState.DISPUTED_CREDIT_POSTED
                                    : RareState.DISPUTED_CREDIT_MATCHED);
        }
        return status == LedgerStatus.OK;
    }

    private boolean paysTransfer(LogRecord record, OwedCredit owed) {
        return MessageStream.of(record.requestId()).isPresent()
                && LedgerOperation.decode(record.payload()) instanceof Credit credit
                && credit.sourceShard() == source
                && LedgerResult.decode(record.result()).isPosted()
                && CreditOrigin.of(record)
                        .map(origin -> origin.transferOffset() == owed.transferOffset())
                        .orElse(credit.equals(owed.credit()));
    }

    private long getAccount(int shard, int index) {
        return cluster.getHistory(shard).getLedger().getAccount(index);
    }
}
