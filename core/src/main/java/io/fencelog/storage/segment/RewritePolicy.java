package io.fencelog.storage.segment;

/** When segments are rewritten in order to free the archives that they pin. */
public enum RewritePolicy {
    LOW_SPACE(1.25, 0),
    DEFAULT(2, 0),
    /** A rewrite would compete with the write-ahead log, and retention often deletes the segment within the delay. */
    HEAVY_LOAD(4, 60_000);

    /** See {@link ArchivePlan#create}. */
    final double maxAmplification;

    /** How long the amplification may exceed its limit before rewrites begin. */
    final int delayMillis;

    RewritePolicy(double maxAmplification, int delayMillis) {
        this.maxAmplification = maxAmplification;
        this.delayMillis = delayMillis;
    }
}
