package io.fencelog.storage;

import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.file.TaskRunner;
import io.fencelog.storage.segment.Compactor;
import io.fencelog.storage.segment.RewritePolicy;
import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Watches the free space, and decides how eagerly segments are rewritten. Event loop only. */
final class SpaceManager {
    private static final Logger LOGGER = LoggerFactory.getLogger(SpaceManager.class);
    private static final int CHECK_INTERVAL_MILLIS = 100;

    private final Disk disk;
    private final TaskRunner reader;
    private final StorageOptions options;
    private final Compactor compactor;
    private final IntSupplier shardCount;
    private boolean isFull;
    private boolean isSpaceLow;
    private long nextCheckMillis;

    SpaceManager(Disk disk, TaskRunner reader, StorageOptions options, Compactor compactor, IntSupplier shardCount) {
        this.disk = disk;
        this.reader = reader;
        this.options = options;
        this.compactor = compactor;
        this.shardCount = shardCount;
    }

    boolean isFull() {
        return isFull;
    }

    boolean isSpaceLow() {
        return isSpaceLow;
    }

    RewritePolicy selectPolicy(boolean isLoadHeavy) {
        if (isSpaceLow) {
            return isFull ? RewritePolicy.FULL : RewritePolicy.LOW_SPACE;
        }
        return isLoadHeavy ? RewritePolicy.HEAVY_LOAD : RewritePolicy.DEFAULT;
    }

    void tick(long nowMillis) {
        if (nowMillis >= nextCheckMillis) {
            nextCheckMillis = Long.MAX_VALUE;
            reader.submit(disk::getFreeBytes, freeBytes -> {
                setFreeBytes(freeBytes);
                nextCheckMillis = nowMillis + CHECK_INTERVAL_MILLIS;
            });
        }
    }

    /** The reserve includes the headroom of rewrites, or a trim could not free WAL files on a full disk. */
    void setFreeBytes(long freeBytes) {
        long reserveBytes = options.reserveBytes() + compactor.getHeadroomBytes();
        if (isFull != (freeBytes < reserveBytes)) {
            isFull = !isFull;
            LOGGER.warn(
                    "dataDirectory={} has freeBytes={}, {} reserveBytes={}",
                    disk,
                    freeBytes,
                    isFull ? "below" : "again above",
                    reserveBytes);
        }
        // Up to two segments of each shard pin one WAL file, which bounds the headroom.
        isSpaceLow = isFull
                || freeBytes / 2 < options.reserveBytes() + (long) shardCount.getAsInt() * options.segmentBytes();
    }
}
