package io.fencelog.simulator;

import io.fencelog.protocol.TimeSource;

/** The clocks of one machine: simulated time plus the jumps injected so far, and the work of the current event. */
final class SimulatedClock implements TimeSource {
    static final long YEAR_MILLIS = 365 * 86_400_000L;

    private static final long START_WALL_MILLIS = 1_700_000_000_000L;

    private final EventQueue events;
    private long monotonicOffsetMicros;
    private long wallOffsetMillis;
    private boolean shifted;
    private long busyUntilMicros;
    private long chargedMicros;
    private long blockedMicros;

    SimulatedClock(EventQueue events) {
        this.events = events;
    }

    void advanceMonotonicClock(long millis) {
        monotonicOffsetMicros += millis * EventQueue.MICROS_PER_MILLI;
    }

    /** Advances the monotonic clock within an event. Simulated time catches up before the event loop runs again. */
    void chargeMicros(long micros) {
        busyUntilMicros = events.getNowMicros() + getBusyMicros() + micros;
        chargedMicros += micros;
    }

    /** Returns how far the work so far has taken the event loop ahead of simulated time. */
    long getBusyMicros() {
        return Math.max(0, busyUntilMicros - events.getNowMicros());
    }

    /** Advances the monotonic clock by the time for which the current storage task has waited, until that is set to 0. */
    void setBlockedMicros(long micros) {
        blockedMicros = micros;
    }

    void shiftWallClock(long millis) {
        wallOffsetMillis += millis;
        shifted = true;
    }

    /** Returns whether the wall clock was ever wrong. */
    boolean wasShifted() {
        return shifted;
    }

    static long getTrueWallMillis(EventQueue events) {
        return START_WALL_MILLIS + events.getNowMillis();
    }

    @Override
    public long getMonotonicNanos() {
        return (events.getNowMicros() + getBusyMicros() + blockedMicros + monotonicOffsetMicros) * 1000;
    }

    @Override
    public long getThreadCpuNanos() {
        return chargedMicros * 1000;
    }

    @Override
    public long getWallMillis() {
        return getTrueWallMillis(events) + wallOffsetMillis;
    }
}
