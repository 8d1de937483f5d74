package io.fencelog.replica;

/** A token bucket that limits the bulk transfers of all shards of a node, so that commits keep their latency. */
public final class CatchUpPacer {
    private static final int BURST_MILLIS = 10;

    /**
     * Fsyncs also stay slow for reasons that a slower transfer does not remove, such as busy processors, and the shard
     * lacks a copy meanwhile. At the default rate, this share transfers 2 GiB in 12 s.
     */
    private static final double MIN_DISK_SHARE = 0.6;

    private double availableBytes;
    private double burstBytes;
    private long refillMillis;
    private int transferCount;

    /**
     * {@code diskShare} lowers the rate but not the burst, because smaller fetches would limit the rate a second time, by
     * their round trips. {@code transferCount} is the number of replicas that fetch history.
     */
    public void refill(long nowMillis, long bytesPerSecond, double diskShare, int transferCount) {
        this.transferCount = transferCount;
        burstBytes = bytesPerSecond * BURST_MILLIS / 1000.0;
        double bytesPerMilli = Math.max(MIN_DISK_SHARE, diskShare) * bytesPerSecond / 1000;
        availableBytes = Math.min(burstBytes, availableBytes + (nowMillis - refillMillis) * bytesPerMilli);
        refillMillis = nowMillis;
    }

    /** Returns one history transfer's share of a burst, so that many transfers do not multiply the bytes in flight. */
    long getBurstShareBytes() {
        return (long) burstBytes / Math.max(1, transferCount);
    }

    /** Reserves {@code bytes}. A {@code priority} transfer may overdraw the bucket, which holds back all others. */
    boolean tryAcquire(long bytes, boolean priority) {
        if (availableBytes <= (priority ? -burstBytes : 0)) {
            return false;
        }
        availableBytes -= bytes;
        return true;
    }
}
