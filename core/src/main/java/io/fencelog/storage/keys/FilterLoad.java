package io.fencelog.storage.keys;

import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.file.FileBytes;
import io.fencelog.storage.file.FileName;
import io.fencelog.storage.file.StorageContext;
import java.io.IOException;

/** Reads the blocks that a {@link FilterSave} has stored. */
final class FilterLoad implements FilterJob {
    private final StorageContext context;
    private final RunSet runs;
    private final FileName name;
    private final FilterManifest manifest;
    private final MemoryFilter filter;

    FilterLoad(StorageContext context, RunSet runs, FileName name, FilterManifest manifest, FilterMemory memory) {
        this.context = context;
        this.runs = runs;
        this.name = name;
        this.manifest = manifest;
        filter = new MemoryFilter(memory, manifest.seed(), manifest.blockCount());
        filter.keyCount = manifest.keyCount();
    }

    /** Takes one step, because lookups search each recent run until it ends. */
    @Override
    public long runStep() throws IOException {
        filter.clearBlocks();
        try (DiskFile file = FileBytes.openExisting(context.disk, name)) {
            for (int block = 0; block < filter.blockCount; ) {
                int count = FilterWrite.countStepBlocks(context, filter.blockCount - block);
                int pageCount = RunPages.countPages(count * KeyFilter.BLOCK_BYTES);
                filter.putBlocks(
                        block,
                        RunPages.readContents(file, name.getFileId(), block / KeyFilter.BLOCKS_PER_PAGE, pageCount));
                block += count;
            }
        }
        return FINISHED;
    }

    @Override
    public boolean writesFile() {
        return false;
    }

    @Override
    public void publishResult() {
        runs.filters.adoptLoadedFilter(filter, manifest);
    }

    @Override
    public void discardResult() {
        filter.releaseMemory();
        runs.filters.skipLoad();
    }
}
