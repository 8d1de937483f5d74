package io.fencelog.node.peer;

/**
 * The longest silence after which a peer continued. The history covers a quarter to a half of this node's uptime, up
 * to an hour: the stalls of a start are soon forgotten, and those that a machine keeps having are not.
 */
final class StallHistory {
    private static final long MIN_PERIOD_MILLIS = 2000;
    private static final long MAX_PERIOD_MILLIS = 30 * 60_000;

    private long periodEndMillis;
    private long currentMaxMillis;
    private long previousMaxMillis;

    void addStall(long stallMillis) {
        currentMaxMillis = Math.max(currentMaxMillis, stallMillis);
    }

    void expireStalls(long uptimeMillis) {
        if (uptimeMillis >= periodEndMillis) {
            periodEndMillis = uptimeMillis + Math.max(MIN_PERIOD_MILLIS, Math.min(uptimeMillis / 3, MAX_PERIOD_MILLIS));
            previousMaxMillis = currentMaxMillis;
            currentMaxMillis = 0;
        }
    }

    long getMaxStallMillis() {
        return Math.max(currentMaxMillis, previousMaxMillis);
    }
}
