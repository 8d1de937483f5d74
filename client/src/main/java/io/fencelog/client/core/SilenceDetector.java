package io.fencelog.client.core;

/** Decides when to ping a node that owes replies, and when it has been quiet for too long. */
final class SilenceDetector {
    static final int PING_INTERVAL_MILLIS = 50;
    static final int MIN_SILENCE_MILLIS = 150;

    private static final int MIN_SUSPICION_MILLIS = 20;
    private static final int DEAD_CONNECTION_MILLIS = 4000;
    private static final int MAX_ROUND_TRIP_MILLIS = 1000;
    private static final int AVERAGED_SAMPLE_COUNT = 8;

    private long quietMillis;
    private double roundTripMillis;
    private long unansweredPingMillis = -1;

    /** Adds time in which the node owed a reply and sent nothing. Returns whether a ping is due. */
    boolean addQuietTime(long elapsedMillis, long nowMillis) {
        boolean pingDue = quietMillis % PING_INTERVAL_MILLIS + elapsedMillis >= PING_INTERVAL_MILLIS;
        quietMillis += elapsedMillis;
        if (pingDue && quietMillis < 2 * PING_INTERVAL_MILLIS) {
            unansweredPingMillis = nowMillis;
        }
        return pingDue;
    }

    void clearQuietTime() {
        quietMillis = 0;
    }

    void onPingEchoed(long nowMillis) {
        if (unansweredPingMillis >= 0) {
            addRoundTrip(nowMillis - unansweredPingMillis);
            unansweredPingMillis = -1;
        }
    }

    /** A round trip includes the wait in the node's queue, so an overloaded node is given more time. */
    void addRoundTrip(long sampleMillis) {
        roundTripMillis += (Math.min(sampleMillis, MAX_ROUND_TRIP_MILLIS) - roundTripMillis) / AVERAGED_SAMPLE_COUNT;
    }

    double getRoundTripMillis() {
        return roundTripMillis;
    }

    /** Returns whether the calls that this node would forward are better sent to another. */
    boolean isSuspected() {
        return quietMillis >= MIN_SUSPICION_MILLIS + 2 * roundTripMillis;
    }

    boolean isSilent() {
        return quietMillis >= MIN_SILENCE_MILLIS + 2 * roundTripMillis;
    }

    /** Returns whether a new connection is likely to answer sooner than TCP's next retransmission on this one. */
    boolean isDead() {
        return quietMillis >= DEAD_CONNECTION_MILLIS;
    }
}
