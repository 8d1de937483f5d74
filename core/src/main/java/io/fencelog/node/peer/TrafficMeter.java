package io.fencelog.node.peer;

import io.fencelog.node.core.LoopClock;

/** Tracks whether a peer sends in nearly every tick, so that its silence is evidence before heartbeats are missed. */
final class TrafficMeter {
    /** A longer tick means that this node was idle or stalled, and may not have read its sockets. */
    private static final long MAX_STEP_MILLIS = 2L * LoopClock.TICK_MILLIS;

    private static final long MAX_CONTINUOUS_GAP_MILLIS = 20;
    private static final long MIN_CONTINUOUS_MILLIS = 250;

    private boolean messageReceived;
    private long silenceMillis;
    /** Rises with the time between close messages, and falls twice as fast with longer gaps. */
    private long continuousMillis;

    void onMessage() {
        messageReceived = true;
    }

    void onDisconnected() {
        continuousMillis = 0;
    }

    /** Returns the length of the silence that has ended in this tick, or 0. */
    long tick(long stepMillis) {
        if (!messageReceived) {
            silenceMillis += Math.min(stepMillis, MAX_STEP_MILLIS);
            return 0;
        }
        messageReceived = false;
        long endedSilenceMillis = silenceMillis;
        long gapMillis = silenceMillis + stepMillis;
        continuousMillis = gapMillis < MAX_CONTINUOUS_GAP_MILLIS
                ? Math.min(continuousMillis + gapMillis, 2 * MIN_CONTINUOUS_MILLIS)
                : Math.max(continuousMillis - 2 * gapMillis, 0);
        silenceMillis = 0;
        return endedSilenceMillis;
    }

    /** Returns the present silence if it follows continuous traffic, and else 0. */
    long getInterruptionMillis() {
        return !messageReceived && continuousMillis >= MIN_CONTINUOUS_MILLIS ? silenceMillis : 0;
    }
}
