package io.fencelog.storage.keys;

import io.fencelog.protocol.LittleEndian;
import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.disk.FileSource;
import io.fencelog.storage.file.FileBytes;
import io.fencelog.storage.file.FileHeader;
import io.fencelog.storage.file.FileName;
import io.fencelog.storage.file.ReplicaId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What follows the blocks in the file of a {@link MemoryFilter}. It names each run whose keys the filters hold, so a run that
 * appears later, by whatever way, is never skipped.
 *
 * <pre>
 * the pages of the runs: per run int64 fingerprint, int64 coverage
 * one page: header, int64 seed, int32 blockCount, int64 keyCount, int32 runCount,
 *     and for a disk filter int64 fileId, int64 seed, int32 pageCount, int64 maxTimeMillis, and per tag int64 keyCount
 * </pre>
 *
 * @param coverage by {@link KeyRun#fingerprint}
 */
record FilterManifest(
        long seed, int blockCount, long keyCount, @Nullable DiskFilter diskFilter, Map<Long, Coverage> coverage) {
    private static final int RUN_BYTES = 2 * Long.BYTES;

    /** Blocks. */
    static FilterManifest load(FileSource source, FileHeader header, FileName name) throws IOException {
        try (DiskFile file = FileBytes.openExisting(source, name)) {
            int lastPage = (int) (file.getSize() / Disk.PAGE_BYTES) - 1;
            ByteBuffer input = LittleEndian.wrap(RunPages.readContents(file, name.getFileId(), lastPage, 1));
            header.checkPrefixOf(input);
            long seed = input.position(FileHeader.BYTES).getLong();
            int blockCount = input.getInt();
            long keyCount = input.getLong();
            int pageCount = RunPages.countPages(input.getInt() * RUN_BYTES);
            ByteBuffer runs =
                    LittleEndian.wrap(RunPages.readContents(file, name.getFileId(), lastPage - pageCount, pageCount));
            Map<Long, Coverage> coverage = new TreeMap<>();
            while (runs.hasRemaining()) {
                coverage.put(runs.getLong(), Coverage.decode(runs.getLong()));
            }
            DiskFilter diskFilter = input.hasRemaining()
                    ? decodeDiskFilter(new ReplicaId(name.getShard(), name.getIncarnation()), input)
                    : null;
            return new FilterManifest(seed, blockCount, keyCount, diskFilter, coverage);
        }
    }

    private static DiskFilter decodeDiskFilter(ReplicaId replica, ByteBuffer input) {
        FileName name = replica.getFileName(FileName.Kind.DISK_FILTER, input.getLong());
        long seed = input.getLong();
        int pageCount = input.getInt();
        long maxTimeMillis = input.getLong();
        List<Long> keyCounts = new ArrayList<>();
        while (input.hasRemaining()) {
            keyCounts.add(input.getLong());
        }
        return new DiskFilter(name, seed, pageCount, keyCounts, maxTimeMillis);
    }

    void writeTo(PageFileWriter writer, FileHeader header) throws IOException {
        ByteBuffer runs = LittleEndian.wrap(new byte[coverage.size() * RUN_BYTES]);
        coverage.forEach((fingerprint, value) -> runs.putLong(fingerprint).putLong(value.encode()));
        writer.addPages(runs);
        ByteBuffer output = LittleEndian.wrap(new byte[RunPages.CONTENT_BYTES]).put(header.encode());
        output.putLong(seed).putInt(blockCount).putLong(keyCount).putInt(coverage.size());
        if (diskFilter != null) {
            output.putLong(diskFilter.name().getFileId()).putLong(diskFilter.seed());
            output.putInt(diskFilter.pageCount()).putLong(diskFilter.maxTimeMillis());
            diskFilter.keyCounts().forEach(output::putLong);
        }
        writer.addPages(output.flip());
    }
}
