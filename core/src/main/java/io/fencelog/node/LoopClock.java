package io.fencelog.node;

import io.fencelog.protocol.TimeSource;
import java.util.function.LongSupplier;

/**
 * The time for all timeouts of a node. It advances at ticks, and by a bounded step, so a node that was paused itself
 * reads its sockets before it concludes that its peers are silent.
 */
final class LoopClock implements LongSupplier {
    private static final long MAX_STEP_MILLIS = 40;

    private final TimeSource time;
    private long lastTickMillis;
    private long nowMillis;

    LoopClock(TimeSource time) {
        this.time = time;
        lastTickMillis = time.getMonotonicMillis();
    }

    void advance() {
        long tickMillis = time.getMonotonicMillis();
        nowMillis += Math.min(tickMillis - lastTickMillis, MAX_STEP_MILLIS);
        lastTickMillis = tickMillis;
    }

    /** Leaves the time since the last tick out of the next step. */
    void skipElapsedTime() {
        lastTickMillis = time.getMonotonicMillis();
    }

    long getNowMillis() {
        return nowMillis;
    }

    @Override
    public long getAsLong() {
        return nowMillis;
    }
}
