package io.fencelog.server.net;

import io.fencelog.protocol.TimeSource;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Flushes a connection to a distant peer at most once per interval, so that the output of several iterations shares a packet. Intervals start at their
 * multiples, so that one iteration flushes all waiting connections. See journal/packets-per-transfer.md.
 */
final class FlushPacer {
    /** This much output fills its packets by itself. */
    static final int MAX_DELAYED_BYTES = 128 << 10;

    /** A shorter round trip may consist of the loops' own delays. */
    private static final int MIN_ROUND_TRIP_MILLIS = 2;

    private static final long INTERVAL_NANOS =
            TimeUnit.MICROSECONDS.toNanos(Integer.getInteger("fencelog.peerFlushMicros", 250));

    private final ScheduledExecutorService loop;
    private final TimeSource time;
    private final Runnable flushRequest;
    private long nextFlushNanos = Long.MIN_VALUE;
    private boolean isTimerSet;

    FlushPacer(ScheduledExecutorService loop, TimeSource time, Runnable flushRequest) {
        this.loop = loop;
        this.time = time;
        this.flushRequest = flushRequest;
    }

    /** Returns the interval for a peer at that distance, which is 0 for a near one. */
    static long selectIntervalNanos(double roundTripMillis) {
        return roundTripMillis < MIN_ROUND_TRIP_MILLIS ? 0 : INTERVAL_NANOS;
    }

    /** Returns whether to flush now. If not, {@code flushRequest} runs when the interval has ended. */
    boolean tryStartFlush(long intervalNanos, long outboundBytes) {
        long nowNanos = time.getMonotonicNanos();
        if (nowNanos >= nextFlushNanos || outboundBytes >= MAX_DELAYED_BYTES) {
            nextFlushNanos = nowNanos - Math.floorMod(nowNanos, intervalNanos) + intervalNanos;
            return true;
        }
        if (!isTimerSet) {
            isTimerSet = true;
            loop.schedule(this::requestFlush, nextFlushNanos - nowNanos, TimeUnit.NANOSECONDS);
        }
        return false;
    }

    private void requestFlush() {
        isTimerSet = false;
        flushRequest.run();
    }
}
