package io.fencelog.harness.bench.fault;

import io.fencelog.checker.history.Event;
import io.fencelog.checker.history.FaultEffect;
import io.fencelog.harness.bench.context.RunContext;
import io.fencelog.harness.bench.report.BenchResult;
import java.util.List;
import java.util.function.Supplier;

/** A fault from its injection until it is healed. Thread-safe. */
public final class ActiveFault {
    private final RunContext context;
    private final String label;
    private final FaultEffect effect;
    private final List<Integer> nodeIds;
    private final long beginMicros;

    /** The time from which the fault is certainly in effect; never, for a fault that is only declared. */
    private long activeMicros = Long.MAX_VALUE;

    private long endMicros = Long.MAX_VALUE;
    private Runnable undoAction = () -> {};

    ActiveFault(RunContext context, String label, FaultEffect effect, List<Integer> nodeIds) {
        this.context = context;
        this.label = label;
        this.effect = effect;
        this.nodeIds = List.copyOf(nodeIds);
        context.reportProgress("fault started: " + label + " on nodes " + nodeIds);
        beginMicros = context.clock.getMicros();
    }

    public List<Integer> getNodeIds() {
        return nodeIds;
    }

    /** Undoes the fault, restarting the nodes that it stopped, and records it. A second call does nothing. */
    public synchronized void heal() {
        if (endMicros != Long.MAX_VALUE) {
            return;
        }
        long healMicros = context.clock.getMicros();
        try {
            undoAction.run();
        } finally {
            endMicros = context.clock.getMicros();
            for (int nodeId : nodeIds) {
                context.recorder.recordEvent(new Event.NodeFault(
                        nodeId, effect, beginMicros, Math.min(activeMicros, healMicros), healMicros, endMicros));
            }
        }
        context.reportProgress("fault ended: " + label + " on nodes " + nodeIds);
    }

    /** Runs {@code injection}, which returns the action that undoes it. */
    synchronized void activateWith(Supplier<Runnable> injection) {
        if (endMicros == Long.MAX_VALUE) {
            undoAction = injection.get();
            activeMicros = context.clock.getMicros();
        }
    }

    synchronized BenchResult.FaultSpan getSpan() {
        return new BenchResult.FaultSpan(
                label, nodeIds, context.clock.toSecond(beginMicros), context.clock.toSecond(endMicros));
    }
}
