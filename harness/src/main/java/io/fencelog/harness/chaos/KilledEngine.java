package io.fencelog.harness.chaos;

import io.fencelog.api.Committed;
import io.fencelog.api.Outcome;
import io.fencelog.api.RequestId;
import io.fencelog.api.Unknown;
import io.fencelog.api.internal.Futures;
import io.fencelog.harness.bench.context.BenchOptions;
import io.fencelog.harness.bench.fault.ActiveFault;
import io.fencelog.harness.bench.workload.Fault;
import io.fencelog.harness.bench.workload.KeyMode;
import io.fencelog.harness.bench.workload.Transfer;
import io.fencelog.harness.proxy.ProxyClient;
import io.fencelog.testkit.Polling;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** One keyed transfer whose engine is killed before it answers, and whose caller retries through another engine. */
final class KilledEngine {
    private final ScenarioContext context;
    private final String idempotencyKey = KeyMode.RANDOM.createKey(BenchOptions.DEFAULT_CLIENT_ID_PREFIX);
    private final Transfer transfer;
    private final RequestId id;

    KilledEngine(ScenarioContext context) {
        this.context = context;
        transfer = context.run.createTransfer(Scenario.SHARD, ScenarioContext.RECORD_BYTES);
        id = context.transport.getRequestId(transfer.key(), idempotencyKey);
    }

    /** Returns 1 if the retry was recognized as a repetition. */
    long retryAfterCommit() {
        runEngine(
                () -> {},
                () -> Polling.waitUntil(
                        ClusterView.TIMEOUT,
                        () -> "the commit of " + id,
                        () -> Futures.await(context.transport.lookUp(id)).isPresent()));
        return retryTransfer() instanceof Committed committed && committed.duplicate() ? 1 : 0;
    }

    /** Kills the leader too, which alone has the entry. Returns 1 if the retry committed, and that node agrees after its return. */
    long retryBeforeCommit() {
        int leaderId = context.view.awaitLeader(Scenario.SHARD);
        CompletableFuture<ProxyClient.RuleHandle> partition = new CompletableFuture<>();
        runEngine(
                () -> partition.complete(context.blockReplication(leaderId)),
                () -> context.continueLoad(Duration.ofMillis(100)));
        ActiveFault kill = context.injectFault(Fault.Action.KILL, leaderId);
        partition.join().endRule();
        Outcome first = retryTransfer();
        kill.heal();
        context.transferLeader(leaderId);
        Outcome second = retryTransfer();
        return first instanceof Committed applied
                        && !applied.duplicate()
                        && second instanceof Committed repeated
                        && repeated.offset() == applied.offset()
                ? 1
                : 0;
    }

    private void runEngine(Runnable beforeSend, Runnable beforeKill) {
        long invokeMicros = context.run.getMicros();
        try (EngineProcess engine = new EngineProcess(context.cluster.getServers())) {
            beforeSend.run();
            engine.sendTransfer(idempotencyKey, transfer);
            beforeKill.run();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        context.run.getRecorder().recordWrite(transfer, id, invokeMicros, new Unknown(id));
    }

    private Outcome retryTransfer() {
        long invokeMicros = context.run.getMicros();
        Outcome outcome = Futures.await(context.transport.append(transfer.key(), transfer.payload(), idempotencyKey));
        context.run.getRecorder().recordWrite(transfer, id, invokeMicros, outcome);
        return outcome;
    }
}
