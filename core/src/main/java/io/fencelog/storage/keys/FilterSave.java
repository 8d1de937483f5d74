package io.fencelog.storage.keys;

import io.fencelog.storage.file.FileName;
import io.fencelog.storage.file.StorageContext;
import java.io.IOException;

/** Stores a {@link MemoryFilter} and its {@link FilterManifest}, so that a restart reads only the runs that were written since. */
final class FilterSave extends FilterWrite {
    private final MemoryFilter filter;
    private final FilterManifest manifest;

    /** Flushes may add keys to {@code filter} meanwhile; {@code manifest} does not name their runs. */
    FilterSave(StorageContext context, RunSet runs, MemoryFilter filter, FilterManifest manifest) {
        super(context, runs, FileName.Kind.MEMORY_FILTER, filter.blockCount);
        this.filter = filter;
        this.manifest = manifest;
    }

    @Override
    long produceBlocks(int firstBlock, byte[] bytes) {
        filter.getBlocks(firstBlock, bytes);
        return 0;
    }

    @Override
    void writeTrailer(PageFileWriter output) throws IOException {
        manifest.writeTo(output, context.header);
    }

    @Override
    void publishFile(FileName durableName) {
        runs.filters.recordStoredManifest(durableName, manifest);
    }
}
