package io.fencelog.node.core;

import io.fencelog.protocol.TimeSource;
import java.util.function.LongSupplier;

/**
 * The time for all timeouts of a node. It advances at ticks, and by a bounded step, so a node that was paused itself
 * reads its sockets before it concludes that its peers are silent.
 */
public final class LoopClock implements LongSupplier {
    /** The interval between the ticks of a node that is not idle. */
    public static final int TICK_MILLIS = 5;

    private static final long MAX_STEP_MILLIS = 40;

    /** After a longer pause, peers may have closed their connections. */
    private static final long MIN_PAUSE_MILLIS = 1000;

    private final TimeSource time;
    private long lastTickMillis;
    private long nowMillis;
    private long resumeMillis = Long.MIN_VALUE;

    public LoopClock(TimeSource time) {
        this.time = time;
        lastTickMillis = time.getMonotonicMillis();
    }

    public void advance() {
        long tickMillis = time.getMonotonicMillis();
        nowMillis += Math.min(tickMillis - lastTickMillis, MAX_STEP_MILLIS);
        resumeMillis = tickMillis - lastTickMillis > MIN_PAUSE_MILLIS ? nowMillis : resumeMillis;
        lastTickMillis = tickMillis;
    }

    /** Returns whether a pause of this node ended within the last {@code durationMillis}, also if no tick has followed yet. */
    public boolean hasPausedWithin(long durationMillis) {
        return time.getMonotonicMillis() - lastTickMillis > MIN_PAUSE_MILLIS
                || nowMillis - durationMillis < resumeMillis;
    }

    /** Leaves the time since the last tick out of the next step. */
    public void skipElapsedTime() {
        lastTickMillis = time.getMonotonicMillis();
    }

    public long getNowMillis() {
        return nowMillis;
    }

    @Override
    public long getAsLong() {
        return nowMillis;
    }
}
