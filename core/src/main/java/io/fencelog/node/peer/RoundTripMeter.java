package io.fencelog.node.peer;

/** Smooths the round trips of the heartbeats to one peer. They pass both event loops, but wait behind no call. */
final class RoundTripMeter {
    private static final int MEAN_SAMPLE_COUNT = 8;

    /** A sample counts as at most twice the mean plus this, so that one pause barely changes the mean. */
    private static final double MAX_RISE_MILLIS = 10;

    /** The minimum follows a longer distance within about this many samples. */
    private static final int MIN_SAMPLE_COUNT = 32;

    private double meanMillis;
    private double minMillis;

    void addSample(long roundTripMillis) {
        double sampleMillis = Math.min((double) roundTripMillis, 2 * meanMillis + MAX_RISE_MILLIS);
        meanMillis += (sampleMillis - meanMillis) / MEAN_SAMPLE_COUNT;
        minMillis = Math.min(sampleMillis, minMillis + (sampleMillis - minMillis) / MIN_SAMPLE_COUNT);
    }

    double getMinMillis() {
        return minMillis;
    }

    double getMeanMillis() {
        return meanMillis;
    }
}
