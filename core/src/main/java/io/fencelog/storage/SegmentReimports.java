package io.fencelog.storage;

import io.fencelog.storage.file.FileName;
import io.fencelog.storage.file.PreservedFiles;
import io.fencelog.storage.file.Reverification;
import io.fencelog.storage.file.StorageContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Fills the gaps of replicas from their own damaged segments that verify again, since no peer may have those records. Event loop only. */
final class SegmentReimports {
    private final StorageContext context;
    private final Map<Integer, DiskShardStore> shards;
    private final Map<PreservedFiles.Leftover, Reimport> reimportsByFile = new HashMap<>();

    private record Reimport(Reverification verification, PrefixImporter importer) {}

    /** {@code shards} is a live view. */
    SegmentReimports(StorageContext context, Map<Integer, DiskShardStore> shards) {
        this.context = context;
        this.shards = shards;
    }

    void startImports(List<PreservedFiles.Leftover> leftovers) {
        reimportsByFile.keySet().retainAll(Set.copyOf(leftovers));
        for (PreservedFiles.Leftover file : leftovers) {
            FileName original = FileName.parse(file.originalName());
            if (file.isDamaged() && original != null && original.kind() == FileName.Kind.SEGMENT) {
                DiskShardStore store = shards.get(original.getShard());
                if (store != null && continuesHistory(store, file.generation())) {
                    startImport(store, file, original);
                }
            }
        }
    }

    /** An untrusted replica may hold segments of another history, and a later generation may reuse their indexes. */
    private static boolean continuesHistory(DiskShardStore store, long generation) {
        return store.log.getManifest().hardState().trust().isTrusted()
                && store.history.getUnverifiedIndex() == 0
                && store.lifecycle.isInGeneration(generation);
    }

    private void startImport(DiskShardStore store, PreservedFiles.Leftover file, FileName original) {
        Reimport reimport = reimportsByFile.get(file);
        if (reimport == null) {
            store.history
                    .findQuarantinedSegment(original, file.name())
                    .ifPresent(segment -> reimportsByFile.put(
                            file,
                            new Reimport(
                                    new Reverification(context, segment),
                                    new PrefixImporter(segment.toPrefix(), file.generation()))));
        } else if (reimport.verification().pollResult()) {
            reimport.importer().startImport(store, Map.of(file.originalName(), file.name()));
        }
    }
}
