package io.fencelog.harness.bench.fault;

import io.fencelog.harness.bench.workload.Fault;
import io.fencelog.harness.cluster.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Combines the overlapping process and disk faults of one node, which runs again only when the last of them ends. */
final class NodeFaults {
    private final LocalCluster cluster;
    private final int nodeId;
    private final Queue<Integer> diskDelaysMillis = new PriorityQueue<>(Comparator.reverseOrder());
    private int processFaultCount;
    private boolean terminated;
    private boolean wiped;
    private boolean removed;

    NodeFaults(LocalCluster cluster, int nodeId) {
        this.cluster = cluster;
        this.nodeId = nodeId;
    }

    /** Pauses, stops, kills or wipes the node, and returns the action that ends the fault. */
    synchronized Runnable injectProcessFault(Fault.Action action) {
        boolean running = processFaultCount == 0;
        if (action == Fault.Action.PAUSE) {
            if (running) {
                cluster.getProcess(nodeId).sendSignal("STOP");
            }
        } else if (!terminated) {
            // A paused process cannot handle SIGTERM.
            if (action == Fault.Action.STOP && running) {
                cluster.getProcess(nodeId).stop();
            } else {
                cluster.getProcess(nodeId).kill();
            }
            terminated = true;
        }
        if (action == Fault.Action.WIPE && !wiped) {
            try {
                cluster.wipeNode(nodeId);
            } catch (IOException e) {
                throw new UncheckedIOException("cannot wipe node=" + nodeId + ": " + e, e);
            }
            wiped = true;
        }
        processFaultCount++;
        return this::endProcessFault;
    }

    /** Delays the node's disk by at least {@code delayMillis}, and returns the action that ends the fault. */
    synchronized Runnable injectDiskDelay(int delayMillis) {
        diskDelaysMillis.add(delayMillis);
        applyDiskDelay();
        return () -> endDiskDelay(delayMillis);
    }

    /** Stops the process for {@code stopMillis} of each period, and blocks until {@code isHealed}. */
    void throttleProcess(int stopMillis, BooleanSupplier isHealed) {
        while (!isHealed.getAsBoolean()) {
            long startNanos = System.nanoTime();
            signalUnlessFaulty("STOP");
            parkUntil(startNanos + TimeUnit.MILLISECONDS.toNanos(stopMillis));
            signalUnlessFaulty("CONT");
            parkUntil(startNanos + TimeUnit.MILLISECONDS.toNanos(Fault.SLOW_CPU_PERIOD_MILLIS));
        }
    }

    /** Stops and wipes the node for good, as by a fault that never ends. Its other faults then have no effect. */
    synchronized void removeNode() {
        injectProcessFault(Fault.Action.STOP);
        injectProcessFault(Fault.Action.WIPE);
        removed = true;
    }

    /** SIGCONT would end an overlapping pause. */
    private synchronized void signalUnlessFaulty(String signal) {
        if (processFaultCount == 0) {
            cluster.getProcess(nodeId).sendSignal(signal);
        }
    }

    private static void parkUntil(long deadlineNanos) {
        for (long remainingNanos; (remainingNanos = deadlineNanos - System.nanoTime()) > 0; ) {
            LockSupport.parkNanos(remainingNanos);
        }
    }

    private synchronized void endProcessFault() {
        if (--processFaultCount > 0) {
            return;
        }
        if (terminated) {
            terminated = false;
            wiped = false;
            cluster.startNode(nodeId);
        } else {
            cluster.getProcess(nodeId).sendSignal("CONT");
        }
    }

    private synchronized void endDiskDelay(int delayMillis) {
        diskDelaysMillis.remove(delayMillis);
        applyDiskDelay();
    }

    private void applyDiskDelay() {
        if (removed) {
            return;
        }
        try {
            cluster.setDiskDelay(nodeId, Objects.requireNonNullElse(diskDelaysMillis.peek(), 0));
        } catch (IOException e) {
            throw new UncheckedIOException("cannot set the disk delay of node=" + nodeId + ": " + e, e);
        }
    }
}
