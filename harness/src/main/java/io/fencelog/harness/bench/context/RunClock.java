package io.fencelog.harness.bench.context;

import io.fencelog.harness.bench.workload.Workload;
import java.util.concurrent.locks.LockSupport;

/** The monotonic clock of one run, in microseconds, with the instants at which its load starts and stops. */
public final class RunClock {
    private static final long MAX_PARK_MICROS = 20_000;

    private final long originNanos = System.nanoTime();
    private volatile long startMicros;
    private volatile long measureMicros = Long.MAX_VALUE;
    private volatile long stopMicros = Long.MAX_VALUE;

    public long getMicros() {
        return (System.nanoTime() - originNanos) / 1000;
    }

    /** Makes the present second 0 of the run. */
    public void startLoad(Workload workload) {
        startMicros = getMicros();
        measureMicros = toMicros(workload.warmupSeconds());
        stopMicros = toMicros(workload.durationSeconds());
    }

    /** Ends the load now, unless it has ended already. */
    public void stopLoad() {
        long scheduledMicros = stopMicros;
        stopMicros = Math.min(scheduledMicros, getMicros());
    }

    public long getStopMicros() {
        return stopMicros;
    }

    /** Returns whether {@code micros} is after the warm-up and before the end of the load. */
    boolean isMeasured(long micros) {
        return micros >= measureMicros && micros < stopMicros;
    }

    public long toMicros(double second) {
        return startMicros + (long) (Math.min(second, 2.0 * Workload.MAX_SECONDS) * 1e6);
    }

    public double toSecond(long micros) {
        return (micros - startMicros) / 1e6;
    }

    /** Blocks until {@code micros} or the end of the load, and returns whether {@code micros} came first. */
    public boolean awaitMicros(long micros) {
        return awaitMicros(micros, Workload.SenderWait.PARK);
    }

    public boolean awaitMicros(long micros, Workload.SenderWait wait) {
        for (long remaining; (remaining = Math.min(micros, stopMicros) - getMicros()) > 0; ) {
            if (wait == Workload.SenderWait.SPIN) {
                Thread.onSpinWait();
            } else {
                LockSupport.parkNanos(Math.min(remaining, MAX_PARK_MICROS) * 1000);
            }
        }
        return micros < stopMicros;
    }
}
