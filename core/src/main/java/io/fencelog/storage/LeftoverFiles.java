package io.fencelog.storage;

import io.fencelog.raft.DiskTrust;
import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.file.FileName;
import io.fencelog.storage.file.StorageContext;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import org.slf4j.LoggerFactory;

/**
 * The files that are newer than a backup which was restored over them. They may hold the only copy of later records, so
 * they are kept under another name until every replica is trusted again. Event loop only, after start-up.
 */
final class LeftoverFiles {
    private static final String PREFIX = "leftover_";

    private final StorageContext context;
    private final Collection<DiskShardStore> shards;
    private final Queue<String> names = new ArrayDeque<>();
    private boolean isDeleting;

    /** Durably renames {@code found}. Blocks. {@code shards} is a live view. */
    LeftoverFiles(StorageContext context, Collection<DiskShardStore> shards, List<FileName> found) throws IOException {
        this.context = context;
        this.shards = shards;
        Disk disk = context.disk;
        if (!found.isEmpty()) {
            LoggerFactory.getLogger(LeftoverFiles.class)
                    .warn(
                            "dataDirectory={} has fileCount={} newer than its restored backup; they get the prefix {}",
                            disk,
                            found.size(),
                            PREFIX);
            for (FileName name : found) {
                disk.rename(name.toString(), PREFIX + name);
            }
            disk.syncDirectory();
        }
        for (String name : disk.listFiles()) {
            if (name.startsWith(PREFIX) && FileName.parse(name.substring(PREFIX.length())) != null) {
                names.add(name);
            }
        }
    }

    void tick() {
        if (!names.isEmpty()
                && !isDeleting
                && shards.stream()
                        .allMatch(store -> store.log.getManifest().hardState().trust() == DiskTrust.INTACT)) {
            String name = names.remove();
            isDeleting = true;
            context.segmentWriter.execute(() -> context.disk.delete(name), () -> isDeleting = false);
        }
    }
}
