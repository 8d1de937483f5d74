package io.fencelog.server;

import io.fencelog.node.Node;
import io.fencelog.replica.core.Tuning;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs a node's ticks on its event loop. They would be half of an idle node's wake-ups, so an interval without work is
 * followed by a longer one, which ends as soon as work arrives. Under load, a tick delays every request behind it, and
 * inputs end the short waits anyway, so it runs half as often. See journal/io-threads.md.
 */
final class TickScheduler {
    private static final int TICKS_PER_HEARTBEAT = 5;

    /** The node's clock advances only at ticks, so a peer's silence is overestimated by up to one interval. */
    private static final int IDLE_TICKS_PER_FAILURE_TIMEOUT = 6;

    /** Below the largest step of the node's clock, which would otherwise run slow. */
    private static final int MAX_INTERVAL_MILLIS = 25;

    /** From this many inputs per millisecond on, a node is loaded. */
    private static final int LOADED_INPUTS_PER_MILLI = 10;

    private final ScheduledExecutorService loop;
    private final Target target;
    private final int busyIntervalMillis;
    private final int idleIntervalMillis;
    private @Nullable Future<?> idleTick;
    private int intervalMillis;
    private int inputCount;
    private boolean isLoaded;

    /** The node that is ticked. */
    interface Target {
        /** Runs the timeouts, and returns the milliseconds until the next heartbeat is due. */
        long tick();

        /** Returns whether calls queue, whose flow control needs every tick. */
        boolean hasBacklog();

        void onTickScheduled(int delayMillis);
    }

    TickScheduler(ScheduledExecutorService loop, Tuning tuning, Target target) {
        this.loop = loop;
        this.target = target;
        busyIntervalMillis = Math.max(
                Node.TICK_MILLIS, Math.min(MAX_INTERVAL_MILLIS, tuning.heartbeatMillis() / TICKS_PER_HEARTBEAT));
        idleIntervalMillis =
                Math.min(MAX_INTERVAL_MILLIS, tuning.failureTimeoutMillis() / IDLE_TICKS_PER_FAILURE_TIMEOUT);
    }

    void start() {
        scheduleTick(busyIntervalMillis);
    }

    /** Called before the node receives work. After an idle interval it ticks first, so that its clock is current. */
    void recordWork() {
        inputCount++;
        if (idleTick != null) {
            idleTick.cancel(false);
            runTick();
        }
    }

    /** Returns whether the node was loaded before the last tick. */
    boolean isLoaded() {
        return isLoaded;
    }

    /** Each tick schedules the next, so that a stall or SIGSTOP is not followed by a burst of them. */
    private void runTick() {
        idleTick = null;
        long heartbeatDelayMillis = target.tick();
        int idleDelayMillis = inputCount > 0 ? 0 : (int) Math.min(idleIntervalMillis, heartbeatDelayMillis);
        boolean hasBacklog = target.hasBacklog();
        isLoaded = hasBacklog || inputCount >= LOADED_INPUTS_PER_MILLI * intervalMillis;
        inputCount = 0;
        int loadedDelayMillis = hasBacklog ? 0 : 2 * Node.TICK_MILLIS;
        scheduleTick(Math.max(busyIntervalMillis, isLoaded ? loadedDelayMillis : idleDelayMillis));
    }

    private void scheduleTick(int delayMillis) {
        Future<?> tick = loop.schedule(this::runTick, delayMillis, TimeUnit.MILLISECONDS);
        intervalMillis = delayMillis;
        idleTick = !isLoaded && delayMillis > busyIntervalMillis ? tick : null;
        target.onTickScheduled(delayMillis);
    }
}
