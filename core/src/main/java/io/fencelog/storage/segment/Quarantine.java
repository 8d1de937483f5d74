package io.fencelog.storage.segment;

import io.fencelog.storage.file.FileName;
import io.fencelog.storage.file.ReplicaId;
import io.fencelog.storage.file.StorageContext;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the damaged segment files of one replica until their entries have been fetched again. Event loop only. */
final class Quarantine {
    private static final Logger LOGGER = LoggerFactory.getLogger(Quarantine.class);

    private final StorageContext context;
    private final ReplicaId replica;
    private final HistoryCatalog catalog;
    private final SegmentTasks tasks;
    private final List<FileName> quarantinedFiles = new ArrayList<>();

    /** Damage that recovery found, in files that are not renamed yet. */
    private List<FileName> damagedFiles = List.of();

    Quarantine(StorageContext context, ReplicaId replica, HistoryCatalog catalog, SegmentTasks tasks) {
        this.context = context;
        this.replica = replica;
        this.catalog = catalog;
        this.tasks = tasks;
    }

    void restore(StoredSegments stored) {
        stored.damageByFile.forEach(Quarantine::logDamage);
        damagedFiles = List.copyOf(stored.damageByFile.keySet());
        quarantinedFiles.addAll(stored.quarantinedFiles);
    }

    /** Returns whether damaged files await {@link #cleanUpAfterRecovery}. Nothing is written until then. */
    boolean isPending() {
        return !damagedFiles.isEmpty();
    }

    /** Removes the damaged and obsolete files that recovery found. Any loss must be durably recorded by now. */
    void cleanUpAfterRecovery() {
        List<FileName> names = damagedFiles;
        tasks.changeFiles(
                () -> {
                    for (FileName name : names) {
                        tasks.writer.quarantineFile(name);
                    }
                    tasks.writer.deleteUnusedFiles();
                },
                () -> {
                    names.forEach(
                            name -> quarantinedFiles.add(replica.getFileName(FileName.Kind.DAMAGED, name.getFileId())));
                    damagedFiles = List.of();
                });
    }

    void quarantineSegment(DamagedSegmentException damage, Runnable callback) {
        tasks.changeFiles(() -> tasks.writer.quarantineSegment(damage), () -> {
            quarantinedFiles.add(replica.getFileName(FileName.Kind.DAMAGED, damage.segment.fileId()));
            callback.run();
        });
    }

    void deleteRepairedFiles() {
        if (catalog.getGaps().isEmpty()) {
            quarantinedFiles.forEach(context.deleter::deleteLater);
            quarantinedFiles.clear();
        }
    }

    static void logDamage(FileName name, String description) {
        LOGGER.error("{} is damaged and will be fetched from a peer: {}", name, description);
    }
}
