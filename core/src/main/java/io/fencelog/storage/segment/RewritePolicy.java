package io.fencelog.storage.segment;

/** When segments are rewritten, in order to drop their trimmed entries and free the WAL files that they pin. */
public enum RewritePolicy {
    FULL(1.25, 0, 0.05),
    LOW_SPACE(1.25, 0, 0.5),
    DEFAULT(2, 0, Double.POSITIVE_INFINITY),
    /** A rewrite would compete with the write-ahead log, and retention often deletes the segment within the delay. */
    HEAVY_LOAD(4, 60_000, Double.POSITIVE_INFINITY);

    /** See {@link CompactionPlan#create}. */
    final double maxAmplification;

    /** How long the amplification may exceed its limit before rewrites begin. */
    final int delayMillis;

    /** The trimmed share from which a shard's first segment is rewritten. It may be the shard's only one. */
    final double minTrimmedShare;

    RewritePolicy(double maxAmplification, int delayMillis, double minTrimmedShare) {
        this.maxAmplification = maxAmplification;
        this.delayMillis = delayMillis;
        this.minTrimmedShare = minTrimmedShare;
    }
}
