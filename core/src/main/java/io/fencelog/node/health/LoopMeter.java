package io.fencelog.node.health;

import io.fencelog.node.core.LoopClock;
import io.fencelog.protocol.TimeSource;

/** Measures how late the ticks of an event loop run, and whether the loop's own work is the cause. */
public final class LoopMeter {
    private final TimeSource time;
    private long tickNanos = -1;
    private long tickCpuNanos;
    private long intervalNanos = LoopClock.TICK_MILLIS * 1_000_000L;
    private long lastDelayMicros;
    private long maxDelayMicros;
    private long previousMaxDelayMicros;
    private boolean busy;

    public LoopMeter(TimeSource time) {
        this.time = time;
    }

    public void onTickScheduled(int delayMillis) {
        intervalNanos = delayMillis * 1_000_000L;
    }

    public void onTick() {
        long nowNanos = time.getMonotonicNanos();
        long cpuNanos = time.getThreadCpuNanos();
        lastDelayMicros = tickNanos < 0 ? 0 : (nowNanos - tickNanos - intervalNanos) / 1000;
        if (lastDelayMicros > maxDelayMicros) {
            maxDelayMicros = lastDelayMicros;
            busy = 5 * (cpuNanos - tickCpuNanos) >= 2 * (nowNanos - tickNanos);
        }
        tickNanos = nowNanos;
        tickCpuNanos = cpuNanos;
    }

    void startPeriod() {
        previousMaxDelayMicros = maxDelayMicros;
        maxDelayMicros = 0;
    }

    public long getLastDelayMicros() {
        return lastDelayMicros;
    }

    /** Returns the longest delay of a tick in this period. */
    long getMaxDelayMicros() {
        return maxDelayMicros;
    }

    /** Returns {@link #getMaxDelayMicros} if the loop ran for at least 40% of that tick's interval, and else 0. */
    long getBusyDelayMicros() {
        return busy ? maxDelayMicros : 0;
    }

    /** Returns the longest delay since the start of the previous period, that of an overdue tick included. */
    long getRecentDelayMicros(long nowMicros) {
        return Math.max(
                Math.max(previousMaxDelayMicros, maxDelayMicros), nowMicros - (tickNanos + intervalNanos) / 1000);
    }
}
