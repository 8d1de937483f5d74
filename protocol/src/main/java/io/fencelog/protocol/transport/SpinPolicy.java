package io.fencelog.protocol.transport;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/**
 * Decides how long an event loop polls before it sleeps. Waking a sleeping processor costs the sender an interrupt and
 * the receiver up to milliseconds on a virtual machine, so a loop polls while its inputs arrive in quick succession. An
 * idle or lightly loaded loop never polls.
 */
public final class SpinPolicy {
    private static final long MAX_SPIN_NANOS = 500_000;
    /** Polling starts when iterations are this frequent, at which point the loop is mostly busy anyway. */
    private static final long BUSY_PERIOD_NANOS = MAX_SPIN_NANOS / 2;

    private static final int AVERAGING_SHIFT = 6;

    /**
     * Polling on nodes and clients takes about 0.25 ms off the median commit at peak. It wastes a shared
     * processor, so by default only a node with its own polls. Turn it on elsewhere with {@code -Dfencelog.busyPoll=true}
     * if the event loop has a core to itself. See journal/packets-per-transfer.md and journal/bundles.md.
     */
    private final boolean isForced = Boolean.getBoolean("fencelog.busyPoll");

    private volatile BooleanSupplier hasOwnProcessor = () -> false;
    private final AtomicLong spinNanos = new AtomicLong();
    private long iterationStartNanos;
    private long averagePeriodNanos = MAX_SPIN_NANOS;

    /** Allows polling while {@code condition} holds. Called from any thread. */
    public void allowPollingWhile(BooleanSupplier condition) {
        hasOwnProcessor = condition;
    }

    /** Returns the total duration of the polls that found no work. Called from any thread. */
    public long getSpinNanos() {
        return spinNanos.get();
    }

    /** Returns whether the loop currently polls before it sleeps. Called on its thread. */
    public boolean isPolling() {
        return averagePeriodNanos < BUSY_PERIOD_NANOS && (isForced || hasOwnProcessor.getAsBoolean());
    }

    /** Calls {@code poller} until it finds work. Returns false if the loop should sleep instead. */
    public boolean pollForWork(BooleanSupplier poller) {
        long startNanos = System.nanoTime();
        long periodNanos = Math.min(startNanos - iterationStartNanos, MAX_SPIN_NANOS);
        iterationStartNanos = startNanos;
        averagePeriodNanos += (periodNanos - averagePeriodNanos) >> AVERAGING_SHIFT;
        if (!isPolling()) {
            return false;
        }
        long initialSpinNanos = spinNanos.getPlain();
        while (!poller.getAsBoolean()) {
            long elapsedNanos = System.nanoTime() - startNanos;
            spinNanos.setOpaque(initialSpinNanos + elapsedNanos);
            if (elapsedNanos >= MAX_SPIN_NANOS) {
                return false;
            }
            yieldProcessor();
        }
        return true;
    }

    /** The scheduler may have woken the WAL thread or another node on this processor. */
    @SuppressWarnings("ThreadPriorityCheck")
    private static void yieldProcessor() {
        Thread.yield();
    }
}
