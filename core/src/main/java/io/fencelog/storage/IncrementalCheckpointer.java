package io.fencelog.storage;

import io.fencelog.storage.file.StorageOptions;
import io.fencelog.storage.wal.WalFilePool;
import io.fencelog.storage.wal.WalProgress;
import io.fencelog.storage.wal.WriteAheadLog;
import java.util.Collection;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Frees the oldest WAL file while the pool cannot grow. Segments cannot grow either, so entries move to the head of the WAL,
 * where a copy of all of them might not fit. Event loop only.
 */
final class IncrementalCheckpointer {

    private final WriteAheadLog wal;
    private final Collection<DiskShardStore> shards;
    private final LongConsumer releaseFilesBefore;
    private final int passIntervalBytes;
    private boolean isReleasing;
    private int runningVisitCount;

    /** The head when the running pass began, or 0. A pass visits each file once, so entries that fill the pool do not move forever. */
    private long endSequence;

    private long nextPassBytes;

    /** See {@link Checkpointer#Checkpointer}. */
    IncrementalCheckpointer(
            WriteAheadLog wal,
            StorageOptions options,
            Collection<DiskShardStore> shards,
            LongConsumer releaseFilesBefore) {
        this.wal = wal;
        this.shards = shards;
        this.releaseFilesBefore = releaseFilesBefore;
        passIntervalBytes = options.walFileBytes() / 2;
    }

    boolean isReleasing() {
        return isReleasing;
    }

    void tick() {
        if (isReleasing) {
            return;
        }
        WalProgress progress = wal.getProgress();
        if (wal.countAvailableFiles() > WalFilePool.MIN_AVAILABLE_FILES || progress.liveFileCount() < 2) {
            endSequence = 0;
        } else if (endSequence != 0 && progress.secondSequence() > endSequence) {
            endSequence = 0;
            nextPassBytes = progress.writtenBytes() + passIntervalBytes;
        } else if (progress.writtenBytes() >= nextPassBytes) {
            endSequence = endSequence == 0 ? progress.headSequence() : endSequence;
            releaseOldestFile(progress);
        }
    }

    private void releaseOldestFile(WalProgress progress) {
        isReleasing = true;
        runningVisitCount = shards.size() + 1;
        for (DiskShardStore store : List.copyOf(shards)) {
            store.evacuateEntriesBefore(progress.secondFirstWriteId(), rewrittenBytes -> finishVisit(progress));
        }
        finishVisit(progress);
    }

    private void finishVisit(WalProgress progress) {
        if (--runningVisitCount == 0) {
            releaseFilesBefore.accept(progress.secondSequence());
            wal.runWhenDurable(() -> isReleasing = false);
        }
    }
}
