package io.fencelog.storage;

import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.file.StorageOptions;
import io.fencelog.storage.file.TaskRunner;
import io.fencelog.storage.segment.Compactor;
import io.fencelog.storage.segment.RewritePolicy;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Watches the free space, and decides which {@link ReserveLevel}s have some and how eagerly segments are rewritten. Event loop only. */
final class SpaceManager {
    private static final Logger LOGGER = LoggerFactory.getLogger(SpaceManager.class);
    private static final int CHECK_INTERVAL_MILLIS = 100;

    private final Disk disk;
    private final TaskRunner reader;
    private final StorageOptions options;
    private final Compactor compactor;
    private final Collection<DiskShardStore> shards;
    /** The bytes that {@link #freeBytes} does not reflect yet. A burst could otherwise pass several levels between two measurements. */
    private long unmeasuredBytes;

    private long freeBytes;
    private long headroomBytes;
    private List<ReserveLevel> loggedLevels = List.of();
    private boolean isSpaceLow;
    private long nextCheckMillis;

    SpaceManager(
            Disk disk,
            TaskRunner reader,
            StorageOptions options,
            Compactor compactor,
            Collection<DiskShardStore> shards) {
        this.disk = disk;
        this.reader = reader;
        this.options = options;
        this.compactor = compactor;
        this.shards = shards;
    }

    boolean isFull() {
        return !hasSpaceFor(ReserveLevel.APPENDS, 0);
    }

    /** The other nodes on the disk are assumed to need as much headroom, and to have written as much since the last measurement. */
    boolean hasSpaceFor(ReserveLevel level, long bytes) {
        return level == ReserveLevel.ALWAYS
                || freeBytes - options.diskNodeCount() * (headroomBytes + unmeasuredBytes) - bytes
                        >= level.computeMinFreeBytes(options.reserveBytes());
    }

    void addUnmeasuredBytes(long bytes) {
        unmeasuredBytes += bytes;
    }

    long getSpareBytes() {
        return freeBytes - headroomBytes - unmeasuredBytes - options.reserveBytes();
    }

    long getFreeBytes() {
        return freeBytes;
    }

    boolean isSpaceLow() {
        return isSpaceLow;
    }

    RewritePolicy selectPolicy() {
        if (isSpaceLow) {
            return isFull() ? RewritePolicy.FULL : RewritePolicy.LOW_SPACE;
        }
        return RewritePolicy.DEFAULT;
    }

    /** {@code backlogBytes} are still in memory, so a measurement misses them. */
    void tick(long nowMillis, long backlogBytes) {
        if (nowMillis >= nextCheckMillis) {
            nextCheckMillis = Long.MAX_VALUE;
            long measuredBytes = Math.max(0, unmeasuredBytes - backlogBytes);
            reader.submit(disk::getFreeBytes, freeBytes -> {
                unmeasuredBytes -= measuredBytes;
                setFreeBytes(freeBytes);
                nextCheckMillis = nowMillis + CHECK_INTERVAL_MILLIS;
            });
        }
    }

    void setFreeBytes(long freeBytes) {
        this.freeBytes = freeBytes;
        headroomBytes = computeHeadroomBytes();
        List<ReserveLevel> refusedLevels = Stream.of(ReserveLevel.values())
                .filter(level -> !hasSpaceFor(level, 0))
                .toList();
        if (!refusedLevels.equals(loggedLevels)) {
            loggedLevels = refusedLevels;
            LOGGER.warn(
                    "dataDirectory={} has freeBytes={}, with reserveBytes={} and headroomBytes={}; refusedLevels={}",
                    disk,
                    freeBytes,
                    options.reserveBytes(),
                    headroomBytes,
                    refusedLevels);
        }
        // Up to two segments of each shard pin one WAL file, which bounds the headroom of rewrites.
        isSpaceLow = isFull() || freeBytes / 2 < options.reserveBytes() + (long) shards.size() * options.segmentBytes();
    }

    /** Returns what trims and key expiry write before they free anything: the segments that pin a WAL file, a run and a snapshot. */
    private long computeHeadroomBytes() {
        return compactor.getHeadroomBytes()
                + shards.stream()
                        .mapToLong(shard -> shard.getKeyIndex().computeExpiryBytes())
                        .max()
                        .orElse(0)
                + shards.stream()
                        .map(DiskShardStore::getSnapshot)
                        .mapToLong(snapshot -> snapshot == null ? 0 : snapshot.fileBytes())
                        .max()
                        .orElse(0);
    }
}
