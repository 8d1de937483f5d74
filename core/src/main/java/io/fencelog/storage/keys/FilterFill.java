package io.fencelog.storage.keys;

import io.fencelog.storage.file.StorageContext;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Adds the keys of runs to a replica's {@link MemoryFilter}, or to a new one that replaces it. */
final class FilterFill implements FilterJob {
    /** The entries that a step reads, in units of {@code ioBytes}. */
    private static final int STEP_READS = 8;

    private final StorageContext context;
    private final RunSet runs;
    private final MemoryFilter filter;
    private final boolean isNewFilter;
    private final List<KeyRun> sources;
    private final Iterator<KeyRun> unopenedSources;
    private boolean isStarted;
    private @Nullable RunCursor cursor;

    FilterFill(StorageContext context, RunSet runs, MemoryFilter filter, boolean isNewFilter, List<KeyRun> sources) {
        this.context = context;
        this.runs = runs;
        this.filter = filter;
        this.isNewFilter = isNewFilter;
        this.sources = sources;
        unopenedSources = sources.iterator();
    }

    @Override
    public long runStep() throws IOException {
        if (isNewFilter && !isStarted) {
            filter.clearBlocks();
        }
        isStarted = true;
        long readBytes = 0;
        while (readBytes < (long) STEP_READS * context.options.ioBytes()) {
            if (cursor != null && cursor.advance()) {
                filter.addEntry(cursor.entries, cursor.index);
                readBytes += cursor.getLength();
            } else if (unopenedSources.hasNext()) {
                cursor = new RunCursor(context.disk, runs, unopenedSources.next());
            } else {
                return FINISHED;
            }
        }
        return readBytes;
    }

    @Override
    public boolean writesFile() {
        return false;
    }

    @Override
    public void publishResult() {
        if (isNewFilter) {
            runs.filters.replaceMemoryFilter(filter, sources);
        } else {
            sources.forEach(run -> runs.filters.recordAddedRun(filter, run));
        }
    }

    @Override
    public void discardResult() {
        if (isNewFilter) {
            filter.releaseMemory();
        }
    }
}
