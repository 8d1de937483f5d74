package io.fencelog.storage.wal;

/**
 * The state of the log after an fsync.
 *
 * @param writtenBytes the length of the log at start-up plus all frames since
 * @param denseBytes the entry data that this boot wrote in large frames while {@code isDense}
 * @param headFirstWriteId this write and all later ones lie wholly in the file {@code headSequence} or after it
 * @param reserveFileCount the live and spare files that are not referable
 * @param isDense whether recent frames hold so much entry data that copying it would gain little space and locality
 * @param isHeadReferable whether the locations of the next entries will be reported
 */
public record WalProgress(
        long durableWriteId,
        long writtenBytes,
        long denseBytes,
        long headSequence,
        long headFirstWriteId,
        int liveFileCount,
        int spareFileCount,
        int reserveFileCount,
        boolean isDense,
        boolean isHeadReferable) {}
