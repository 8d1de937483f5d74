package io.fencelog.storage.keys;

import io.fencelog.protocol.KeyTimes;
import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.file.FileBytes;
import io.fencelog.storage.file.FileName;
import io.fencelog.storage.file.StorageContext;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Writes a {@link DiskFilter} over all runs of a replica. It copies the previous filter and reads only the runs that this lacks,
 * unless their keys exceed its capacity. It then reads all runs into a larger one.
 */
final class FilterSpill extends FilterWrite {
    /**
     * The capacity of a new filter, relative to its keys. Each key is read about three times for such filters. The factor is random, or
     * all replicas of a node would read their runs at the same time.
     */
    private static final double MIN_GROWTH = 1.3;

    private static final double MAX_GROWTH = 1.7;

    /** Merges across shared tags join them for good. The filter is built again once its tags name this many times more runs than new ones. */
    private static final double MAX_TAG_SHARING = 1.5;

    private final List<KeyRun> coveredRuns;
    private final @Nullable DiskFilter previous;
    private final FilterTags tags;
    private final long seed;
    private final int pageCount;
    private final FilterPage page = new FilterPage();
    private final List<Source> sources = new ArrayList<>();

    /** {@code cursor} is at its first entry that no written page holds. */
    private record Source(RunCursor cursor, int tag) {}

    private FilterSpill(
            StorageContext context,
            RunSet runs,
            @Nullable DiskFilter previous,
            FilterTags tags,
            long seed,
            int pageCount) {
        super(context, runs, FileName.Kind.DISK_FILTER, pageCount * KeyFilter.BLOCKS_PER_PAGE);
        this.previous = previous;
        this.tags = tags;
        this.seed = seed;
        this.pageCount = pageCount;
        coveredRuns = List.copyOf(runs.getRuns());
        for (KeyRun run : coveredRuns) {
            if (run.footer.untimedCount() > 0 && (previous == null || getCopiedTags(runs, run) == 0)) {
                sources.add(new Source(new RunCursor(context.disk, runs, run), tags.getTag(run)));
            }
        }
    }

    static FilterSpill create(StorageContext context, RunSet runs, long newSeed) {
        DiskFilter previous = runs.filters.getDiskFilter();
        FilterTags tags = new FilterTags(runs.getRuns(), run -> 0, List.of());
        if (previous != null) {
            FilterTags copied = new FilterTags(runs.getRuns(), run -> getCopiedTags(runs, run), previous.keyCounts());
            if (copied.countKeys() <= previous.getCapacity()
                    && copied.computeRunsPerKey() <= MAX_TAG_SHARING * tags.computeRunsPerKey()) {
                return new FilterSpill(context, runs, previous, copied, previous.seed(), previous.pageCount());
            }
        }
        double growth = new SplittableRandom(newSeed).nextDouble(MIN_GROWTH, MAX_GROWTH);
        int pageCount = 1 + (int) (growth * tags.countKeys() / FilterPage.MAX_MEAN_KEYS);
        return new FilterSpill(context, runs, null, tags, newSeed, pageCount);
    }

    @Override
    long produceBlocks(int firstBlock, byte[] bytes) throws IOException {
        int firstPage = firstBlock / KeyFilter.BLOCKS_PER_PAGE;
        byte[] previousPages = previous == null ? null : readPreviousPages(previous, firstPage, bytes.length);
        for (int index = 0; firstPage == 0 && index < sources.size(); index++) {
            sources.get(index).cursor.advance();
        }
        long readBytes = 0;
        for (int index = 0, number = firstPage; index < bytes.length; index += RunPages.CONTENT_BYTES, number++) {
            if (previousPages != null) {
                page.addPage(previousPages, index, tags.newTags);
            }
            for (Source source : List.copyOf(sources)) {
                readBytes += addEntries(source, number);
            }
            page.writePage(bytes, index);
        }
        return readBytes;
    }

    @Override
    void writeTrailer(PageFileWriter output) throws IOException {
        output.addPages(DiskFilter.encodeTrailer(seed, tags.keyCounts));
    }

    @Override
    void publishFile(FileName durableName) {
        long maxTimeMillis = coveredRuns.stream()
                .mapToLong(run -> run.footer.maxTimeMillis())
                .max()
                .orElse(KeyTimes.NO_TIME);
        runs.filters.replaceDiskFilter(
                new DiskFilter(durableName, seed, pageCount, List.copyOf(tags.keyCounts), maxTimeMillis),
                coveredRuns,
                tags);
    }

    /** The keys without a time come first in a run. Returns the bytes of the entries that belong to {@code pageNumber}. */
    private long addEntries(Source source, int pageNumber) throws IOException {
        RunCursor cursor = source.cursor;
        long readBytes = 0;
        while (KeyEntries.getTimeMillis(cursor.entries, cursor.index) == KeyTimes.NO_TIME) {
            int bucket = DiskFilter.selectBucket(cursor.entries, cursor.index, pageCount);
            if (bucket / FilterPage.BUCKET_COUNT > pageNumber) {
                return readBytes;
            }
            page.addKey(
                    bucket % FilterPage.BUCKET_COUNT,
                    KeyEntries.hashId(cursor.entries, cursor.index, seed),
                    source.tag);
            readBytes += cursor.getLength();
            if (!cursor.advance()) {
                break;
            }
        }
        sources.remove(source);
        return readBytes;
    }

    private byte[] readPreviousPages(DiskFilter filter, int firstPage, int length) throws IOException {
        try (DiskFile file = FileBytes.openExisting(context.disk, filter.name())) {
            return RunPages.readContents(file, filter.name().getFileId(), firstPage, RunPages.countPages(length));
        } catch (DamagedFileException e) {
            runs.filters.reportDamage(filter, e);
            throw e;
        }
    }

    /** Returns 0 if the previous filter may lack a key of {@code run}. */
    private static int getCopiedTags(RunSet runs, KeyRun run) {
        Coverage coverage = runs.filters.getCoverage(run);
        return coverage.isDiskOnly() ? coverage.tagMask() : 0;
    }
}
