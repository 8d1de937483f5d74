package io.fencelog.storage;

import io.fencelog.storage.segment.HistoryGap;
import io.fencelog.storage.segment.SharedPrefix;
import java.util.List;
import java.util.Map;

/** Fills the gaps of a replica from the {@link SharedPrefix} of its predecessor, since no peer may have those records. Event loop only. */
final class PrefixImporter {
    private final SharedPrefix prefix;
    private final long generation;
    private boolean isImporting;

    /** A leader of {@code generation} has matched {@code prefix}. */
    PrefixImporter(SharedPrefix prefix, long generation) {
        this.prefix = prefix;
        this.generation = generation;
    }

    /** Imports chunks until one changes no gap of {@code successor}. */
    void startImport(DiskShardStore successor, Map<String, String> currentNames) {
        List<HistoryGap> gaps = successor.getGaps();
        if (isImporting || gaps.isEmpty() || !successor.lifecycle.isInGeneration(generation)) {
            return;
        }
        isImporting = true;
        prefix.exportChunk(gaps, currentNames, chunk -> {
            if (successor.lifecycle.isInGeneration(generation)) {
                successor.importHistory(chunk, () -> {
                    isImporting = false;
                    if (!successor.getGaps().equals(gaps)) {
                        startImport(successor, currentNames);
                    }
                });
            }
        });
    }
}
