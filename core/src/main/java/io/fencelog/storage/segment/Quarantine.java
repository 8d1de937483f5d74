package io.fencelog.storage.segment;

import io.fencelog.storage.file.FileName;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes the damaged segment files of one replica out of service. Event loop only. */
final class Quarantine {
    private static final Logger LOGGER = LoggerFactory.getLogger(Quarantine.class);

    private final HistoryCatalog catalog;
    private final SegmentTasks tasks;

    /** Damage that recovery found, in files that are not renamed yet. */
    private List<FileName> damagedFiles = List.of();

    Quarantine(HistoryCatalog catalog, SegmentTasks tasks) {

        this.catalog = catalog;
        this.tasks = tasks;
    }

    void restore(StoredSegments stored) {
        stored.damageByFile.forEach(Quarantine::logDamage);
        damagedFiles = List.copyOf(stored.damageByFile.keySet());
    }

    /** Returns whether damaged files await {@link #cleanUpAfterRecovery}. Nothing is written until then. */
    boolean isPending() {
        return !damagedFiles.isEmpty();
    }

    /** Removes the damaged and obsolete files that recovery found.  */
    void cleanUpAfterRecovery() {
        List<FileName> names = damagedFiles;
        long generation = catalog.generation;
        tasks.changeFiles(
                () -> {
                    names.forEach(name -> tasks.writer.quarantineFile(name, generation));
                    tasks.writer.deleteUnusedFiles();
                },
                () -> damagedFiles = List.of());
    }

    void quarantineSegment(DamagedSegmentException damage, Runnable callback) {
        // Unverified segments may precede the generation of the installed snapshot.
        long generation = damage.segment.extent().lastIndex() <= catalog.unverifiedIndex ? 0 : catalog.generation;
        tasks.changeFiles(() -> tasks.writer.quarantineSegment(damage, generation), callback);
    }

    static void logDamage(FileName name, String description) {
        LOGGER.error("{} is damaged and will be fetched from a peer: {}", name, description);
    }
}
