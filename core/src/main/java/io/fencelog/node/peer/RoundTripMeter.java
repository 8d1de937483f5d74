package io.fencelog.node.peer;

/** Smooths the round trips of the heartbeats to one peer. They pass both event loops, but wait behind no call. */
final class RoundTripMeter {
    private static final int MEAN_SAMPLE_COUNT = 8;

    /** A sample counts as at most twice the mean plus this, so that one pause barely changes the mean. */
    private static final double MAX_RISE_MILLIS = 10;

    /** The minimum follows a longer distance within about this many samples. */
    private static final int MIN_SAMPLE_COUNT = 32;

    /** The base follows a longer distance within about a minute. */
    private static final int BASE_SAMPLE_COUNT = 2400;

    private double meanMillis;
    private double baseMillis;
    private double minMillis;

    void addSample(long roundTripMillis) {
        double sampleMillis = Math.min((double) roundTripMillis, 2 * meanMillis + MAX_RISE_MILLIS);
        meanMillis += (sampleMillis - meanMillis) / MEAN_SAMPLE_COUNT;
        minMillis = Math.min(sampleMillis, minMillis + (sampleMillis - minMillis) / MIN_SAMPLE_COUNT);
        // A link that is not measured yet has a round trip of 0.
        if (roundTripMillis > 0) {
            double stepMillis = (roundTripMillis - baseMillis) / (baseMillis == 0 ? 1 : BASE_SAMPLE_COUNT);
            baseMillis = Math.min((double) roundTripMillis, baseMillis + stepMillis);
        }
    }

    /** Returns the shortest round trip of about the last minute. */
    double getBaseMillis() {
        return Math.min(baseMillis, minMillis);
    }

    double getMinMillis() {
        return minMillis;
    }

    double getMeanMillis() {
        return meanMillis;
    }
}
