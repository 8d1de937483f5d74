package io.fencelog.storage.wal;

/**
 * The state of the log after an fsync.
 *
 * @param writtenBytes the length of the log at start-up plus all frames since
 * @param headFirstWriteId this write and all later ones lie wholly in the file {@code headSequence} or after it
 * @param secondFirstWriteId this write and all later ones lie wholly in the file {@code secondSequence} or after it
 * @param secondSequence the file after the oldest one, or the head if there is none
 * @param reserveFileCount the live and spare files that are not referable
 */
public record WalProgress(
        long durableWriteId,
        long writtenBytes,
        long headSequence,
        long headFirstWriteId,
        long secondSequence,
        long secondFirstWriteId,
        int liveFileCount,
        int spareFileCount,
        int reserveFileCount) {
    /** Returns the write ID that stands for all records which earlier boots began in the file {@code sequence}. It is negative. */
    public static long getReplayedWriteId(long sequence) {
        return Long.MIN_VALUE + sequence;
    }
}
