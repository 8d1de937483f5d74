package io.fencelog.node.peer;

/** Smooths the round trips of the heartbeats to one peer. They pass both event loops, but wait behind no call. */
final class RoundTripMeter {
    private static final int MEAN_SAMPLE_COUNT = 8;

    /** A sample counts as at most twice the mean plus this, so that one pause barely changes the mean. */
    private static final double MAX_RISE_MILLIS = 10;

    private double meanMillis;

    void addSample(long roundTripMillis) {
        double sampleMillis = Math.min((double) roundTripMillis, 2 * meanMillis + MAX_RISE_MILLIS);
        meanMillis += (sampleMillis - meanMillis) / MEAN_SAMPLE_COUNT;
    }

    double getMeanMillis() {
        return meanMillis;
    }
}
