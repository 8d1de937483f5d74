package io.fencelog.replica;

/**
 * Spaces the reads for a backup of one shard by that shard's rate of records, so an idle shard is copied at full speed. Unlike
 * catch-up, a backup restores no redundancy, so it yields before commits slow down. journal/backup.md has the measurements.
 */
final class BackupPacer {
    private static final long RATE_INTERVAL_MILLIS = 250;
    private static final double MAX_PAUSE_MILLIS_PER_BYTE = 160.0 / (1 << 20);

    /** The pauses grow in proportion to the records per second, up to this rate. */
    private static final double BUSY_RECORDS_PER_SECOND = 1000;

    /** A pause ends when the shard has grown by this fraction of the last read, so a backup outruns any load. */
    private static final int MIN_READ_TO_GROWTH_RATIO = 16;

    private long rateStartMillis;
    private long rateStartOffset;
    private double pauseMillisPerByte;
    private long resumeMillis;
    private long resumeAppliedBytes;

    BackupPacer(long nowMillis, long endOffset) {
        rateStartMillis = nowMillis;
        rateStartOffset = endOffset;
    }

    void tick(long nowMillis, long endOffset) {
        if (nowMillis - rateStartMillis >= RATE_INTERVAL_MILLIS) {
            double recordsPerSecond = 1000.0 * (endOffset - rateStartOffset) / (nowMillis - rateStartMillis);
            pauseMillisPerByte = MAX_PAUSE_MILLIS_PER_BYTE * Math.min(1, recordsPerSecond / BUSY_RECORDS_PER_SECOND);
            rateStartMillis = nowMillis;
            rateStartOffset = endOffset;
        }
    }

    /** {@code appliedBytes} is the size of all entries that the shard has applied. */
    boolean isReadDue(long nowMillis, long appliedBytes) {
        return nowMillis >= resumeMillis || appliedBytes >= resumeAppliedBytes;
    }

    void recordRead(long nowMillis, long appliedBytes, int readBytes) {
        resumeMillis = nowMillis + (long) (pauseMillisPerByte * readBytes);
        resumeAppliedBytes = appliedBytes + readBytes / MIN_READ_TO_GROWTH_RATIO;
    }
}
