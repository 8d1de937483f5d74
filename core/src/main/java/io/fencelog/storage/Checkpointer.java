package io.fencelog.storage;

import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.file.StorageOptions;
import io.fencelog.storage.wal.WalProgress;
import io.fencelog.storage.wal.WriteAheadLog;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Queue;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Frees old WAL files. A checkpoint visits each shard to move its entries out of the files before the current head,
 * then rewrites all manifests and node values and releases those files. Visits are spread over the growth of the WAL,
 * because each one fsyncs a segment. Event loop only.
 */
final class Checkpointer {
    /** A checkpoint ends within this time even if the WAL stops growing. */
    private static final int MAX_DURATION_MILLIS = 10_000;

    private final WriteAheadLog wal;
    private final Collection<DiskShardStore> shards;
    private final LongConsumer releaseFilesBefore;
    private final long intervalBytes;
    private final IncrementalCheckpointer incremental;
    private final Queue<DiskShardStore> unvisitedShards = new ArrayDeque<>();

    /** The WAL when the running checkpoint began. */
    private @Nullable WalProgress start;

    private long startMillis;
    private int shardCount;
    private int runningVisitCount;
    private long nextStartBytes;

    /** {@code shards} is a live view. {@code releaseFilesBefore} receives the oldest file sequence to keep. */
    Checkpointer(
            WriteAheadLog wal,
            StorageOptions options,
            Collection<DiskShardStore> shards,
            LongConsumer releaseFilesBefore) {
        this.wal = wal;
        this.shards = shards;
        this.releaseFilesBefore = releaseFilesBefore;
        intervalBytes = options.walRetainedBytes() / 2;
        nextStartBytes = intervalBytes;
        incremental = new IncrementalCheckpointer(wal, options, shards, releaseFilesBefore);
    }

    void tick(long nowMillis, boolean canPoolGrow) {
        if (canPoolGrow && !incremental.isReleasing()) {
            advanceCheckpoint(nowMillis);
        } else if (runningVisitCount == 0) {
            start = null;
            unvisitedShards.clear();
            incremental.tick();
        }
    }

    private void advanceCheckpoint(long nowMillis) {
        WalProgress progress = wal.getProgress();
        if (start == null) {
            if (progress.writtenBytes() < nextStartBytes || progress.liveFileCount() < 2) {
                return;
            }
            start = progress;
            startMillis = nowMillis;
            nextStartBytes = progress.writtenBytes() + intervalBytes;
            unvisitedShards.addAll(shards);
            shardCount = shards.size();
        }
        WalProgress boundary = start;
        double dueShare = Math.max(
                (double) (progress.writtenBytes() - boundary.writtenBytes()) / intervalBytes,
                (double) (nowMillis - startMillis) / MAX_DURATION_MILLIS);
        double deferredCount = wal.isOutOfFiles() ? 0 : Math.max(0, 1 - dueShare) * shardCount;
        while (unvisitedShards.size() > deferredCount) {
            runningVisitCount++;
            unvisitedShards.remove().evacuateEntriesBefore(boundary.headFirstWriteId(), this::onShardVisited);
        }
        if (unvisitedShards.isEmpty() && runningVisitCount == 0) {
            start = null;
            releaseFilesBefore.accept(boundary.headSequence());
        }
    }

    /** Rewrites postpone the next checkpoint, so that a long uncommitted tail is not copied in an endless loop. */
    private void onShardVisited(long rewrittenBytes) {
        runningVisitCount--;
        nextStartBytes += 2 * Disk.alignToPage(rewrittenBytes);
    }
}
