package io.fencelog.harness.chaos;

import io.fencelog.api.Never;
import io.fencelog.api.Outcome;
import io.fencelog.api.RequestId;
import io.fencelog.api.Verdict;
import io.fencelog.api.internal.Futures;
import io.fencelog.checker.CheckReport;
import io.fencelog.checker.Promise;
import io.fencelog.harness.bench.BenchRun;
import io.fencelog.harness.bench.context.BenchOptions;
import io.fencelog.harness.bench.context.BenchTarget;
import io.fencelog.harness.bench.fault.ActiveFault;
import io.fencelog.harness.bench.workload.Fault;
import io.fencelog.harness.bench.workload.FaultTarget;
import io.fencelog.harness.bench.workload.Transfer;
import io.fencelog.harness.bench.workload.Workload;
import io.fencelog.harness.proxy.ProxyClient;
import io.fencelog.storage.file.FileName;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Leaves a transfer in the log of a killed leader, and another in the socket of a paused one. Each is resolved and sent
 * again before the node returns. A control run omits the Resolve, and the checker must report that money moved twice.
 * Two keyed transfers lose their engine instead; see {@link KilledEngine}.
 */
final class GhostWrite implements Scenario {
    private static final Workload CONTROL_WORKLOAD =
            Workload.parse("""
            {"name": "ghost-write-control", "accounts": 1000, "clients": 1}""").withRate(100).withTimes(Workload.MAX_SECONDS, 0);

    @Override
    public void injectFaults(ScenarioContext context) {
        context.repeatUntilSize(
                "never verdicts for an entry in a killed leader's WAL", 1, () -> fenceStaleEntry(context));
        context.requireSize("never verdicts for a request in a paused leader's socket", fenceStaleRequest(context), 1);
        context.requireSize(
                "repetitions recognized after their engine was killed",
                new KilledEngine(context).retryAfterCommit(),
                1);
        context.view.awaitHealthy();
        context.repeatUntilSize(
                "keyed retries applied once after their engine and leader were killed",
                1,
                () -> new KilledEngine(context).retryBeforeCommit());
    }

    @Override
    public void verifyAfterLoad(ScenarioContext context) {
        context.progress.accept("control: a second client sends the transfer again, without Resolve");
        try (BenchRun control =
                BenchRun.prepare(CONTROL_WORKLOAD, BenchTarget.of(context.cluster), BenchOptions.of(line -> {}))) {
            control.start();
            Payment payment = new Payment(context, control);
            ActiveFault pause = control.injectFault(
                    new Fault(0, Fault.Action.PAUSE, FaultTarget.parse("leader:" + SHARD), 0, 0, 0));
            int leaderId = pause.getNodeIds().get(0);
            CompletableFuture<Outcome> attempt = payment.sendAttempt(leaderId);
            payment.sendAsNewRequest();
            pause.heal();
            payment.awaitVerdict(leaderId, attempt);
            CheckReport report = control.finish().check();
            long duplicateCount = report.violationCounts().getOrDefault(Promise.AT_MOST_ONCE, 0L);
            if (report.violations() != duplicateCount) {
                throw new IllegalStateException("the control run broke another promise: " + report.formatSummary());
            }
            context.progress.accept("control, in which a violation is expected: " + report.formatSummary());
            context.requireSize("double payments reported in the control run without Resolve", duplicateCount, 1);
        }
    }

    private static long fenceStaleEntry(ScenarioContext context) {
        Payment payment = new Payment(context, context.run);
        int leaderId = context.view.awaitLeader(SHARD);
        ProxyClient.RuleHandle partition = context.blockReplication(leaderId);
        CompletableFuture<Outcome> attempt = payment.sendAttempt(leaderId);
        context.continueLoad(Duration.ofMillis(400));
        ActiveFault kill = context.injectFault(Fault.Action.KILL, leaderId);
        partition.endRule();
        payment.recordOutcome(Futures.await(attempt));
        boolean never = payment.resolveAndResend();
        boolean logged = !DataFiles.of(context.cluster, leaderId)
                .findTransfer(payment.transfer, FileName.Kind.WAL, FileName.Kind.RESERVE_WAL)
                .isEmpty();
        kill.heal();
        context.transferLeader(leaderId);
        context.resolveRequests(List.of(payment.id));
        return logged && never ? 1 : 0;
    }

    private static long fenceStaleRequest(ScenarioContext context) {
        Payment payment = new Payment(context, context.run);
        int leaderId = context.view.awaitLeader(SHARD);
        ActiveFault pause = context.injectFault(Fault.Action.PAUSE, leaderId);
        CompletableFuture<Outcome> attempt = payment.sendAttempt(leaderId);
        payment.resolveAndResend();
        pause.heal();
        return payment.awaitVerdict(leaderId, attempt) instanceof Never ? 1 : 0;
    }

    /** One transfer, whose first request goes to a selected node. */
    private static final class Payment {
        private final ScenarioContext context;
        private final BenchRun run;
        private final HttpCalls http;
        private final RecordedClient resender;
        private final Transfer transfer;
        private final RequestId id;
        private final long invokeMicros;

        Payment(ScenarioContext context, BenchRun run) {
            this.context = context;
            this.run = run;
            http = new HttpCalls(context.cluster);
            resender = new RecordedClient(run, context.transport, context.allocateClientId());
            transfer = resender.createTransfer();
            id = new RequestId(context.allocateClientId(), SHARD, 1, 1);
            http.openSession(id.clientId());
            invokeMicros = run.getMicros();
        }

        CompletableFuture<Outcome> sendAttempt(int nodeId) {
            return http.appendRecord(nodeId, id, transfer.key(), transfer.payload());
        }

        /** Returns whether the verdict was never. */
        boolean resolveAndResend() {
            boolean never = context.resolveRequests(List.of(id)) == 0;
            if (never) {
                sendAsNewRequest();
            }
            return never;
        }

        void sendAsNewRequest() {
            Futures.await(resender.sendTransfer(transfer));
        }

        /** A node that has just resumed may refuse the stale attempt. It is then delivered again, until a leader gets it. */
        Verdict awaitVerdict(int nodeId, CompletableFuture<Outcome> attempt) {
            Verdict verdict = Futures.await(attempt) instanceof Verdict answer
                    ? answer
                    : http.appendUntilSettled(nodeId, id, transfer.key(), transfer.payload());
            recordOutcome(verdict);
            return verdict;
        }

        void recordOutcome(Outcome outcome) {
            run.getRecorder().recordWrite(transfer, id, invokeMicros, outcome);
        }
    }
}
