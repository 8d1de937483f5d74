package io.fencelog.harness.bench.fault;

import io.fencelog.checker.history.Event;
import io.fencelog.checker.history.FaultEffect;
import io.fencelog.harness.bench.context.ProcessMeter;
import io.fencelog.harness.bench.context.RunContext;
import io.fencelog.harness.bench.report.BenchResult;
import io.fencelog.harness.cluster.LocalCluster;
import io.fencelog.server.status.StatusReport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Tracks the intervals in which a node was down by a cause outside bench, such as an operator's kill or a power loss.
 * Each lasts from the node's last status answer to its next one. A remote node also counts as impaired while it
 * reports that it is cut off or that its disk hangs, because bench cannot see those faults otherwise. Thread-safe.
 */
public final class OutageTracker {
    public static final String LABEL = "outage not caused by bench";

    private static final long HUNG_DISK_MILLIS = 1000;

    private final RunContext context;
    private final Map<Integer, Long> lastAnswerMicrosByNode = new HashMap<>();
    private final Map<Integer, Long> impairedMicrosByNode = new HashMap<>();
    private final Map<Integer, Long> lastDownMicrosByNode = new HashMap<>();
    private final Map<Integer, Long> initialCrashCountsByNode = new HashMap<>();
    private final List<Event.NodeFault> outages = new ArrayList<>();

    OutageTracker(RunContext context) {
        this.context = context;
    }

    /** Notes a probe that has failed or is late. A local node whose process runs is not down, but unresponsive. */
    synchronized void onSilence(int nodeId, boolean probeFailed) {
        LocalCluster cluster = context.target.localCluster();
        boolean down = cluster == null
                ? probeFailed
                : cluster.getProcess(nodeId)
                        .findProcess()
                        .map(ProcessMeter::isPaused)
                        .orElse(true);
        if (down) {
            lastDownMicrosByNode.put(nodeId, context.clock.getMicros());
        }
    }

    /** Precedes {@link #onAnswer} for the same report. */
    synchronized void onReport(StatusReport report) {
        if (context.target.localCluster() == null && isImpaired(report)) {
            impairedMicrosByNode.putIfAbsent(report.node(), lastAnswerMicrosByNode.getOrDefault(report.node(), 0L));
        } else {
            endImpairment(report.node());
        }
    }

    synchronized void onAnswer(int nodeId) {
        initialCrashCountsByNode.computeIfAbsent(nodeId, this::countCrashes);
        long nowMicros = context.clock.getMicros();
        long beginMicros = Objects.requireNonNullElse(lastAnswerMicrosByNode.put(nodeId, nowMicros), 0L);
        Long lastDownMicros = lastDownMicrosByNode.remove(nodeId);
        if (lastDownMicros != null) {
            // The start of a remote process is not observable.
            long startMicros = context.target.localCluster() == null ? nowMicros : lastDownMicros;
            outages.add(
                    new Event.NodeFault(nodeId, FaultEffect.DOWN, beginMicros, startMicros, startMicros, nowMicros));
        }
    }

    /**
     * Records the outages as faults and returns them. A run that injects faults assumes that nobody else does, so there
     * a node that exits by itself stays a violation, and only a node that was down from the start is exempt.
     * A local node that has logged a crash during the run is treated so in any run.
     */
    synchronized List<BenchResult.FaultSpan> recordOutages(boolean faultsInjected) {
        List.copyOf(lastDownMicrosByNode.keySet()).forEach(this::onAnswer);
        List.copyOf(impairedMicrosByNode.keySet()).forEach(this::endImpairment);
        outages.removeIf(outage -> (faultsInjected || hasCrashed(outage.nodeId())) && outage.beginMicros() > 0);
        outages.forEach(context.recorder::recordEvent);
        return outages.stream()
                .map(outage -> new BenchResult.FaultSpan(
                        LABEL,
                        List.of(outage.nodeId()),
                        Math.max(0, context.clock.toSecond(outage.beginMicros())),
                        context.clock.toSecond(outage.endMicros())))
                .toList();
    }

    private boolean hasCrashed(int nodeId) {
        return countCrashes(nodeId) > initialCrashCountsByNode.getOrDefault(nodeId, 0L);
    }

    private long countCrashes(int nodeId) {
        LocalCluster cluster = context.target.localCluster();
        return cluster == null ? 0 : cluster.getProcess(nodeId).countCrashes();
    }

    private void endImpairment(int nodeId) {
        Long beginMicros = impairedMicrosByNode.remove(nodeId);
        if (beginMicros != null) {
            long nowMicros = context.clock.getMicros();
            outages.add(
                    new Event.NodeFault(nodeId, FaultEffect.IMPAIRED, beginMicros, nowMicros, nowMicros, nowMicros));
        }
    }

    private static boolean isImpaired(StatusReport report) {
        return report.diskLagMillis() >= HUNG_DISK_MILLIS
                || report.shards().stream()
                        .anyMatch(replica -> !replica.voters().isEmpty()
                                && 2
                                                * replica.voters().stream()
                                                        .filter(report.unreachablePeers()::contains)
                                                        .count()
                                        >= replica.voters().size());
    }
}
