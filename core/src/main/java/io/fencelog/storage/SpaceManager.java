package io.fencelog.storage;

import io.fencelog.storage.file.ArchivedEntry;
import io.fencelog.storage.file.FileName;
import io.fencelog.storage.file.StorageContext;
import io.fencelog.storage.segment.ArchiveReclaimer;
import io.fencelog.storage.segment.RewritePolicy;
import io.fencelog.storage.segment.SegmentResources;
import io.fencelog.storage.segment.ShardHistory;
import io.fencelog.storage.wal.ArchiveOwner;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Watches the free space, and decides how much of it archives may use. Event loop only. */
final class SpaceManager implements ArchiveOwner {
    private static final Logger LOGGER = LoggerFactory.getLogger(SpaceManager.class);
    private static final int CHECK_INTERVAL_MILLIS = 100;

    /** How long an unused archive waits for reuse under heavy load. Overwriting is faster than filling a new file. */
    private static final int REUSE_TIMEOUT_MILLIS = 30_000;

    /** The trimmed share from which a segment is rewritten: below the reserve, and while space is only low. */
    private static final double FULL_TRIMMED_SHARE = 0.05;

    private static final double LOW_TRIMMED_SHARE = 0.5;

    private final StorageContext context;
    private final Map<Integer, DiskShardStore> shards;
    private final ArchiveReclaimer reclaimer;
    private final Queue<ReusableArchive> reusableArchives = new ArrayDeque<>();
    private boolean isFull;
    private boolean isSpaceLow;
    private boolean isRewriting;
    private long nextCheckMillis;

    private record ReusableArchive(FileName name, long deadlineMillis) {}

    /** {@code shards} is a live view. */
    SpaceManager(StorageContext context, SegmentResources resources, Map<Integer, DiskShardStore> shards) {
        this.context = context;
        this.shards = shards;
        reclaimer = new ArchiveReclaimer(
                resources,
                name -> reusableArchives.add(
                        new ReusableArchive(name, context.time.getMonotonicMillis() + REUSE_TIMEOUT_MILLIS)));
    }

    boolean isFull() {
        return isFull;
    }

    /** Compaction deletes whole segments, and each shard may have only one, so a trim alone may free nothing. */
    boolean isWorthRewriting(ShardHistory history) {
        return isSpaceLow && history.getTrimmedShare() >= (isFull ? FULL_TRIMMED_SHARE : LOW_TRIMMED_SHARE);
    }

    /** Takes over the archives that an earlier boot released. */
    void addStoredArchives(List<Long> archiveIds) {
        reclaimer.addStoredArchives(archiveIds);
    }

    @Override
    public boolean canAddArchive() {
        return !isSpaceLow;
    }

    @Override
    public @Nullable FileName takeReusableArchive() {
        return reusableArchives.isEmpty() ? null : reusableArchives.remove().name;
    }

    @Override
    public void onEntriesArchived(List<ArchivedEntry> entries) {
        context.markLoadHeavy();
        for (ArchivedEntry entry : entries) {
            DiskShardStore store = shards.get(entry.shard());
            if (store != null) {
                store.history.appender.addArchivedEntry(entry);
            }
        }
    }

    @Override
    public void onArchiveReleased(long archiveId) {
        reclaimer.addArchive(archiveId);
    }

    void tick(long nowMillis) {
        boolean isArchiving = !isSpaceLow && context.isLoadHeavy();
        while (!reusableArchives.isEmpty()
                && (!isArchiving || nowMillis >= reusableArchives.element().deadlineMillis)) {
            context.deleter.deleteLater(reusableArchives.remove().name);
        }
        RewritePolicy idlePolicy = isSpaceLow ? RewritePolicy.LOW_SPACE : RewritePolicy.DEFAULT;
        reclaimer.tick(nowMillis, isArchiving ? RewritePolicy.HEAVY_LOAD : idlePolicy);
        if (nowMillis >= nextCheckMillis) {
            nextCheckMillis = Long.MAX_VALUE;
            context.reader.submit(context.disk::getFreeBytes, this::setFreeBytes);
            rewriteTrimmedSegment();
        }
    }

    /** Starts a copy only once the source of the previous one is deleted, so that copies cannot use up the reserve. */
    private void rewriteTrimmedSegment() {
        for (DiskShardStore store : shards.values()) {
            if (!isRewriting && isWorthRewriting(store.history) && !store.needsSnapshot()) {
                isRewriting = true;
                store.history.removeTrimmedEntries(() -> context.deleter.runAfterDeletions(() -> isRewriting = false));
            }
        }
    }

    /** The reserve includes the headroom of rewrites, or a trim could not free archives on a full disk. */
    void setFreeBytes(long freeBytes) {
        StorageOptions options = context.options;
        long reserveBytes = options.reserveBytes() + reclaimer.getHeadroomBytes();
        if (isFull != (freeBytes < reserveBytes)) {
            isFull = !isFull;
            LOGGER.warn(
                    "dataDirectory={} has freeBytes={}, {} reserveBytes={}",
                    context.disk,
                    freeBytes,
                    isFull ? "below" : "again above",
                    reserveBytes);
        }
        // Up to two segments of each shard pin one archive, which bounds the headroom.
        isSpaceLow = isFull || freeBytes / 2 < options.reserveBytes() + (long) shards.size() * options.segmentBytes();
        nextCheckMillis = context.time.getMonotonicMillis() + CHECK_INTERVAL_MILLIS;
    }
}
