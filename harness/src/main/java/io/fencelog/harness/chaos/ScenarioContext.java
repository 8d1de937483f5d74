package io.fencelog.harness.chaos;

import io.fencelog.api.Committed;
import io.fencelog.api.RequestId;
import io.fencelog.api.Verdict;
import io.fencelog.api.internal.Futures;
import io.fencelog.client.FencelogTransport;
import io.fencelog.client.admin.ClusterAdmin;
import io.fencelog.harness.bench.BenchRun;
import io.fencelog.harness.bench.context.BenchOptions;
import io.fencelog.harness.bench.fault.ActiveFault;
import io.fencelog.harness.bench.load.BurstResult;
import io.fencelog.harness.bench.workload.Fault;
import io.fencelog.harness.bench.workload.FaultTarget;
import io.fencelog.harness.cluster.LocalCluster;
import io.fencelog.harness.proxy.Link;
import io.fencelog.harness.proxy.LinkRule;
import io.fencelog.harness.proxy.ProxyClient;
import io.fencelog.protocol.TrafficClass;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** What a scenario acts on. The fields are thread-safe; only the scenario's thread calls the methods. */
final class ScenarioContext implements AutoCloseable {
    static final int RECORD_BYTES = 128;
    static final int BURST_BYTES = 4 << 20;

    private static final int LARGE_RECORD_BYTES = 64 << 10;
    private static final int MAX_SETUP_ATTEMPTS = 5;

    final LocalCluster cluster;
    final BenchRun run;
    final ScenarioOptions options;
    final Consumer<String> progress;
    final ClusterView view;
    final ProxyClient proxy;
    final FencelogTransport transport;

    private final List<ScenarioResult.Size> sizes = new ArrayList<>();
    private final List<ScenarioResult.Limit> limits = new ArrayList<>();
    private int clientCount;

    ScenarioContext(LocalCluster cluster, BenchRun run, ScenarioOptions options, Consumer<String> progress) {
        this.cluster = cluster;
        this.run = run;
        this.options = options;
        this.progress = progress;
        view = new ClusterView(cluster);
        proxy = cluster.getProxy();
        transport = connectTransport();
    }

    FencelogTransport connectTransport() {
        return cluster.createClientBuilder().deadline(ClusterView.TIMEOUT).connectTransport();
    }

    /** Returns an unused client ID, whose records a later run on this cluster accepts as its own. */
    String allocateClientId() {
        return BenchOptions.DEFAULT_CLIENT_ID_PREFIX + ".chaos-" + ++clientCount;
    }

    /** Records an observation. The scenario fails at its end if {@code reached} is below {@code required}. */
    void requireSize(String name, long reached, long required) {
        progress.accept(String.format(Locale.ROOT, "%s: %,d", name, reached));
        sizes.add(new ScenarioResult.Size(name, reached, required));
    }

    /** Records a measurement. The scenario fails at its end if {@code measured} is above {@code allowed}. */
    void limitFigure(String name, long measured, long allowed) {
        limits.add(new ScenarioResult.Limit(name, measured, allowed));
    }

    List<ScenarioResult.Limit> getLimits() {
        return List.copyOf(limits);
    }

    List<ScenarioResult.Size> getSizes() {
        return List.copyOf(sizes);
    }

    /**
     * Repeats {@code attempt} until it reaches a size that an unrelated election can prevent. Every attempt stays in the
     * checked history, so a repetition cannot hide a violation.
     */
    void repeatUntilSize(String name, long required, LongSupplier attempt) {
        long reached = attempt.getAsLong();
        for (int attemptCount = 1; reached < required && attemptCount < MAX_SETUP_ATTEMPTS; attemptCount++) {
            progress.accept("%s: %d of %d; repeating the fault".formatted(name, reached, required));
            view.awaitHealthy();
            reached = attempt.getAsLong();
        }
        requireSize(name, reached, required);
    }

    ActiveFault injectFault(Fault.Action action, int nodeId) {
        return injectFault(action, nodeId, 0);
    }

    ActiveFault injectFault(Fault.Action action, int nodeId, int delayMillis) {
        return run.injectFault(
                new Fault(0, action, new FaultTarget(FaultTarget.Kind.NODE, nodeId, 0), 0, delayMillis, 0));
    }

    List<ActiveFault> injectFaults(Fault.Action action, List<Integer> nodeIds) {
        return nodeIds.stream().map(nodeId -> injectFault(action, nodeId)).toList();
    }

    /** Heartbeats still pass, so the leader appends further entries before anything starts an election. */
    ProxyClient.RuleHandle blockReplication(int leaderId) {
        return proxy.addRule(LinkRule.createIsolation(Link.createTwoWay(List.of(leaderId), getVoters()))
                .withTrafficClass(TrafficClass.REPLICATION));
    }

    /** Trims {@link Scenario#SHARD} to {@code beforeOffset}, and returns the new trim offset. */
    long trimLog(long beforeOffset) {

        return Futures.await(transport.trim(Scenario.SHARD, beforeOffset)).trimOffset();
    }

    /** Returns the nodes on which {@link Scenario#SHARD} is placed. */
    List<Integer> getVoters() {
        return transport.getMetadata().getPlacement(Scenario.SHARD);
    }

    List<Integer> getFollowers(int leaderId) {
        return getVoters().stream().filter(nodeId -> nodeId != leaderId).toList();
    }

    /** Lets the load and the active faults continue for {@code duration}. */
    void continueLoad(Duration duration) {
        run.awaitSecond(run.getSecond() + duration.toMillis() / 1e3);
    }

    /** Commits at least {@code byteCount} bytes of large transfers on {@link Scenario#SHARD}, and returns their bytes. */
    long writeLargeRecords(long byteCount) {
        return writeLargeRecords(byteCount, () -> {});
    }

    /** Also runs {@code burstListener} after every {@link #BURST_BYTES}. */
    long writeLargeRecords(long byteCount, Runnable burstListener) {
        progress.accept(String.format(Locale.ROOT, "writing %,d bytes to shard %d", byteCount, Scenario.SHARD));
        long writtenBytes = 0;
        while (writtenBytes < byteCount) {
            BurstResult burst = awaitResult(
                    "large records",
                    run.sendBurst(Scenario.SHARD, BURST_BYTES / LARGE_RECORD_BYTES, LARGE_RECORD_BYTES));
            writtenBytes += (burst.committed() + burst.never()) * LARGE_RECORD_BYTES;
            burstListener.run();
        }
        return writtenBytes;
    }

    /** Makes a node the leader of {@link Scenario#SHARD}, so that reads and Resolves are answered from its files. */
    void transferLeader(int nodeId) {
        Futures.await(new ClusterAdmin(transport).transferLeader(Scenario.SHARD, nodeId));
    }

    /** Resolves all requests at once, records the verdicts for the checker, and returns how many are committed. */
    long resolveRequests(List<RequestId> ids) {
        long invokeMicros = run.getMicros();
        List<CompletableFuture<Verdict>> verdicts = ids.stream()
                .map(id -> transport.resolve(id).thenApply(verdict -> {
                    run.getRecorder().recordResolve(id, invokeMicros, verdict);
                    return verdict;
                }))
                .toList();
        return verdicts.stream()
                .map(Futures::await)
                .filter(Committed.class::isInstance)
                .count();
    }

    /** Waits for a future that has no deadline of its own. */
    static <T> T awaitResult(String awaited, CompletableFuture<T> future) {
        CompletableFuture.delayedExecutor(ClusterView.TIMEOUT.toSeconds(), TimeUnit.SECONDS, Runnable::run)
                .execute(() -> future.completeExceptionally(new IllegalStateException(
                        "timed out after " + ClusterView.TIMEOUT.toSeconds() + " s waiting for " + awaited)));
        return Futures.await(future);
    }

    @Override
    public void close() {
        transport.close();
    }
}
