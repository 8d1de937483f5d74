package io.fencelog.storage.keys;

import io.fencelog.protocol.KeyTimes;
import io.fencelog.protocol.LittleEndian;
import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.file.FileBytes;
import io.fencelog.storage.file.FileName;
import io.fencelog.storage.file.StorageContext;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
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

    private final List<KeyRun> coveredRuns;
    private final @Nullable DiskFilter previous;
    private final long seed;
    private final long keyCount;

    /** Each is at its first entry that no written block holds. */
    private final List<RunCursor> cursors = new ArrayList<>();

    private FilterSpill(
            StorageContext context,
            RunSet runs,
            @Nullable DiskFilter previous,
            List<KeyRun> sources,
            long seed,
            int blockCount,
            long keyCount) {
        super(context, runs, FileName.Kind.DISK_FILTER, blockCount);
        this.previous = previous;
        this.seed = seed;
        coveredRuns = List.copyOf(runs.getRuns());
        this.keyCount = keyCount;
        sources.stream()
                .filter(run -> run.footer.untimedCount() > 0)
                .forEach(run -> cursors.add(new RunCursor(context.disk, runs, run)));
    }

    /** {@code previous} holds all keys except {@code maxNewCount} or fewer, which are in {@code newRuns}. */
    static FilterSpill create(
            StorageContext context,
            RunSet runs,
            @Nullable DiskFilter previous,
            List<KeyRun> newRuns,
            long maxNewCount,
            long newSeed) {
        long newCount = Math.min(maxNewCount, countUntimedKeys(newRuns));
        if (previous != null && previous.keyCount() + newCount <= previous.getCapacity()) {
            return new FilterSpill(
                    context,
                    runs,
                    previous,
                    newRuns,
                    previous.seed(),
                    previous.blockCount(),
                    previous.keyCount() + newCount);
        }
        long totalCount = countUntimedKeys(runs.getRuns());
        double growth = new SplittableRandom(newSeed).nextDouble(MIN_GROWTH, MAX_GROWTH);
        int blockCount = KeyFilter.countBlocks((long) (growth * totalCount), DiskFilter.BITS_PER_KEY);
        return new FilterSpill(context, runs, null, runs.getRuns(), newSeed, blockCount, totalCount);
    }

    @Override
    long produceBlocks(int firstBlock, byte[] bytes) throws IOException {
        if (previous == null) {
            Arrays.fill(bytes, (byte) 0);
        } else {
            readPreviousBlocks(previous, firstBlock, bytes);
        }
        long readBytes = 0;
        for (RunCursor cursor : List.copyOf(cursors)) {
            if (firstBlock == 0) {
                cursor.advance();
            }
            readBytes += addEntries(cursor, firstBlock, LittleEndian.wrap(bytes));
        }
        return readBytes;
    }

    @Override
    void writeTrailer(PageFileWriter output) throws IOException {
        output.addPages(DiskFilter.encodeTrailer(seed, keyCount));
    }

    @Override
    void publishFile(FileName durableName) {
        long maxTimeMillis = coveredRuns.stream()
                .mapToLong(run -> run.footer.maxTimeMillis())
                .max()
                .orElse(KeyTimes.NO_TIME);
        runs.filters.replaceDiskFilter(
                new DiskFilter(durableName, seed, blockCount, keyCount, maxTimeMillis), coveredRuns);
    }

    /** The keys without a time come first in a run. Returns the bytes of the entries that belong to {@code blocks}. */
    private long addEntries(RunCursor cursor, int firstBlock, ByteBuffer blocks) throws IOException {
        long readBytes = 0;
        while (KeyEntries.getTimeMillis(cursor.entries, cursor.index) == KeyTimes.NO_TIME) {
            int block = KeyFilter.selectOrderedBlock(KeyEntries.getHighBits(cursor.entries, cursor.index), blockCount);
            if (block - firstBlock >= blocks.limit() / KeyFilter.BLOCK_BYTES) {
                return readBytes;
            }
            KeyFilter.addHash(blocks, block - firstBlock, KeyEntries.hashId(cursor.entries, cursor.index, seed));
            readBytes += cursor.getLength();
            if (!cursor.advance()) {
                break;
            }
        }
        cursors.remove(cursor);
        return readBytes;
    }

    private void readPreviousBlocks(DiskFilter filter, int firstBlock, byte[] bytes) throws IOException {
        try (DiskFile file = FileBytes.openExisting(context.disk, filter.name())) {
            byte[] contents = RunPages.readContents(
                    file,
                    filter.name().getFileId(),
                    firstBlock / KeyFilter.BLOCKS_PER_PAGE,
                    RunPages.countPages(bytes.length));
            System.arraycopy(contents, 0, bytes, 0, bytes.length);
        } catch (DamagedFileException e) {
            runs.filters.reportDamage(filter, e);
            throw e;
        }
    }

    private static long countUntimedKeys(List<KeyRun> sources) {
        return sources.stream().mapToLong(run -> run.footer.untimedCount()).sum();
    }
}
