package io.fencelog.harness.bench.fault;

import io.fencelog.checker.history.Event;
import io.fencelog.checker.history.FaultEffect;
import io.fencelog.harness.bench.context.RunContext;
import io.fencelog.harness.bench.report.BenchResult;
import io.fencelog.ledger.Accounts;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.replica.ReplicaRole;
import io.fencelog.replica.core.ReplicaMetrics;
import io.fencelog.server.status.StatusClient;
import io.fencelog.server.status.StatusReport;
import io.fencelog.testkit.Polling;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Polls every node's status for the checker, counts elections, and finds the nodes that have a role. Thread-safe. */
public final class StatusMonitor {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final Duration ROLE_TIMEOUT = Duration.ofSeconds(20);
    private static final long ROLE_PROBE_MILLIS = 100;
    private static final long MIN_INTERVAL_MICROS = 200_000;

    /** Bounds the polling of a large cluster to 400 requests a second. */
    private static final long INTERVAL_MICROS_PER_NODE = 2500;

    /** The checker counts from a failed probe to the next answer, which would otherwise include the polling interval. */
    private static final Executor RETRY_EXECUTOR = CompletableFuture.delayedExecutor(20, TimeUnit.MILLISECONDS);

    private static final long PROBED_ACCOUNT = 1;

    /** A report covers at least this long, so earlier ones would only add iterations of the warm-up. */
    private static final double LOOP_LAG_WINDOW_SECONDS = 2.5;

    private final RunContext context;
    private final StatusClient client;
    private final OutageTracker outages;
    private final Map<Integer, Long> electionCountsByNode = new ConcurrentHashMap<>();
    private final AtomicLong electionCount = new AtomicLong();

    /** When each node lost its data, until it has caught up. Meanwhile it is no part of any majority. */
    private final Map<Integer, Long> wipeMicrosByNode = new ConcurrentHashMap<>();

    private volatile boolean pollingEnded;

    public StatusMonitor(RunContext context) {
        this.context = context;
        outages = new OutageTracker(context);
        client = new StatusClient(context.target.tls(), TIMEOUT);
    }

    /** Notes which nodes run before the load starts, and starts the count of elections. */
    public void readInitialStatus() {
        for (StatusReport report : fetchReports()) {
            countElections(report);
            outages.onAnswer(report.node());
        }
        electionCount.set(0);
    }

    /** Polls until the load ends. Nodes take turns, because 200 requests at once would occupy every processor. */
    public void pollNodes() {
        Map<Integer, CompletableFuture<?>> probes = new HashMap<>();
        long dueMicros = context.clock.getMicros();
        for (int probeIndex = 0; context.clock.awaitMicros(dueMicros); probeIndex++) {
            List<NodeInfo> nodes = getNodes();
            NodeInfo node = nodes.get(probeIndex % nodes.size());
            CompletableFuture<?> probe = probes.get(node.id());
            if (probe == null || probe.isDone()) {
                CompletableFuture<Boolean> result = new CompletableFuture<>();
                probes.put(node.id(), result);
                probeUntilAnswered(node, result);
            } else {
                outages.onSilence(node.id(), false);
            }
            long intervalMicros = Math.max(MIN_INTERVAL_MICROS / nodes.size(), INTERVAL_MICROS_PER_NODE);
            dueMicros = Math.max(dueMicros, context.clock.getMicros() - MIN_INTERVAL_MICROS / 2) + intervalMicros;
        }
        pollingEnded = true;
        RunContext.awaitAll(probes.values());
    }

    public long getElectionCount() {
        return electionCount.get();
    }

    List<StatusReport> fetchReports() {
        return client.fetchReachable(getNodes());
    }

    void markWiped(int nodeId) {
        endRecovery(nodeId);
        wipeMicrosByNode.put(nodeId, context.clock.getMicros());
    }

    /** Records what the checker needs to know about unavailable nodes, and returns the outages with an outside cause. */
    public List<BenchResult.FaultSpan> recordUnavailability(boolean faultsInjected) {

        wipeMicrosByNode.keySet().forEach(this::endRecovery);
        return outages.recordOutages(faultsInjected);
    }

    /** Sends one balance read directly to each of the nodes, and blocks until it is served or refused. */
    void probeReads(List<Integer> nodeIds) {
        int shard = Accounts.getShard(PROBED_ACCOUNT, context.controlTransport.getShardCount());
        long invokeMicros = context.clock.getMicros();
        RunContext.awaitAll(getNodes().stream()
                .filter(node -> nodeIds.contains(node.id()))
                .map(node -> client.fetchBody(node, "/v1/ledger/accounts/" + PROBED_ACCOUNT)
                        .handle((body, failure) -> new Event.NodeRead(
                                shard, node.id(), invokeMicros, context.clock.getMicros(), failure == null))
                        .thenAccept(context.recorder::recordEvent))
                .toList());
    }

    /** Returns a node that has {@code role} in the highest term of a shard, if possible outside {@code avoidedNodeIds}. */
    int awaitRole(int shard, ReplicaRole role, List<Integer> avoidedNodeIds) {
        SortedMap<Integer, Long> termsByNode = new TreeMap<>();
        Polling.pollCondition(
                () -> {
                    for (StatusReport report : fetchPromptReports()) {
                        report.shards().stream()
                                .filter(replica -> replica.shard() == shard
                                        && replica.role().equals(role))
                                .forEach(replica -> termsByNode.put(report.node(), replica.term()));
                    }
                    return !termsByNode.isEmpty();
                },
                ROLE_TIMEOUT);
        return termsByNode.entrySet().stream()
                .max(Map.Entry.<Integer, Long>comparingByValue()
                        .thenComparing(entry -> !avoidedNodeIds.contains(entry.getKey())))
                .orElseThrow(() -> new IllegalStateException(
                        "shard=" + shard + " had no " + role + " for " + ROLE_TIMEOUT.toSeconds() + " s"))
                .getKey();
    }

    /** Like {@link #fetchReports}, but does not wait for a paused node. */
    private List<StatusReport> fetchPromptReports() {
        Queue<StatusReport> reports = new ConcurrentLinkedQueue<>();
        RunContext.awaitAll(getNodes().stream()
                .map(node -> client.fetchStatus(node)
                        .handle((report, failure) -> failure == null && reports.add(report))
                        .completeOnTimeout(false, ROLE_PROBE_MILLIS, TimeUnit.MILLISECONDS))
                .toList());
        return List.copyOf(reports);
    }

    private void probeUntilAnswered(NodeInfo node, CompletableFuture<Boolean> result) {
        probeStatus(node).whenComplete((answered, failure) -> {
            if (failure != null) {
                result.completeExceptionally(failure);
            } else if (answered || pollingEnded || !getNodes().contains(node)) {
                result.complete(answered);
            } else {
                RETRY_EXECUTOR.execute(() -> probeUntilAnswered(node, result));
            }
        });
    }

    /** Returns whether the node answered. */
    private CompletableFuture<Boolean> probeStatus(NodeInfo node) {
        long invokeMicros = context.clock.getMicros();
        return client.fetchStatus(node)
                .thenAccept(report -> {
                    countElections(report);
                    recordLoopLag(report);
                    outages.onReport(report);
                    if (invokeMicros > wipeMicrosByNode.getOrDefault(node.id(), Long.MAX_VALUE) && isVoting(report)) {
                        endRecovery(node.id());
                    }
                })
                .handle((unused, failure) -> failure == null)
                .thenApply(answered -> {
                    context.recorder.recordEvent(
                            new Event.StatusProbe(node.id(), invokeMicros, context.clock.getMicros(), answered));
                    if (answered) {
                        outages.onAnswer(node.id());
                    } else {
                        outages.onSilence(node.id(), true);
                    }
                    return answered;
                });
    }

    private static boolean isVoting(StatusReport report) {
        return !report.shards().isEmpty()
                && report.shards().stream().noneMatch(replica -> replica.role() == ReplicaRole.RECOVERING);
    }

    private void recordLoopLag(StatusReport report) {
        double firstSecond = Math.min(
                context.workload.warmupSeconds() + LOOP_LAG_WINDOW_SECONDS, context.workload.durationSeconds() - 1);
        if (context.clock.getMicros() >= context.clock.toMicros(firstSecond)) {
            context.measurements.maxNodeIterationMillis.accumulateAndGet(report.maxLoopLagMillis(), Math::max);
        }
    }

    private void countElections(StatusReport report) {
        long count = report.counters().getOrDefault(ReplicaMetrics.Event.ELECTIONS, 0L);
        long previous = Objects.requireNonNullElse(electionCountsByNode.put(report.node(), count), 0L);
        // A restarted node counts from 0 again.
        electionCount.addAndGet(count < previous ? count : count - previous);
    }

    private void endRecovery(int nodeId) {
        Long wipeMicros = wipeMicrosByNode.remove(nodeId);
        if (wipeMicros != null) {
            recordImpairment(nodeId, wipeMicros);
        }
    }

    private void recordImpairment(int nodeId, long beginMicros) {
        context.recorder.recordEvent(new Event.NodeFault(
                nodeId, FaultEffect.IMPAIRED, beginMicros, beginMicros, beginMicros, context.clock.getMicros()));
    }

    private List<NodeInfo> getNodes() {
        return context.controlTransport.getMetadata().nodes();
    }
}
