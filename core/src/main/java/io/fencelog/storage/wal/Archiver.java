package io.fencelog.storage.wal;

import io.fencelog.storage.file.ArchivedEntry;
import io.fencelog.storage.file.StorageContext;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/**
 * Decides when the log continues in archives, and reports their contents to the {@link ArchiveOwner}. Only large frames
 * are worth it: small ones are mostly padding, and an fsync takes longer in a sparse file. WAL executor only.
 */
final class Archiver {
    private static final int PREPARED_COUNT = 3;

    /** The number of frames over which their size is averaged. */
    private static final int AVERAGED_FRAMES = 64;

    /** Archiving ends at this fraction of the frame size at which it begins. */
    private static final double HYSTERESIS = 0.25;

    private final StorageContext context;
    private final ArchiveOwner owner;
    private final Queue<WalFile> preparedArchives = new ArrayDeque<>();
    private double averageFrameBytes;
    private boolean isActive;

    Archiver(StorageContext context, ArchiveOwner owner) {
        this.context = context;
        this.owner = owner;
    }

    boolean isActive() {
        return isActive;
    }

    boolean needsArchive() {
        return isActive && preparedArchives.size() < PREPARED_COUNT;
    }

    /** Empty unless {@link #isActive}. The writer removes an archive when the log continues in it. */
    Queue<WalFile> getPreparedArchives() {
        return preparedArchives;
    }

    void addArchive(WalFile archive) throws IOException {
        if (isActive) {
            preparedArchives.add(archive);
        } else {
            releaseArchive(archive);
        }
    }

    /** {@code entries} lie in the frame that was just fsynced at {@code framePosition} of {@code file}. */
    void onFrameSynced(WalFile file, int framePosition, List<RecordQueue.CopiedEntry> entries) throws IOException {
        int frameBytes = 0;
        for (RecordQueue.CopiedEntry entry : entries) {
            frameBytes += entry.record().data().length;
        }
        if (file.isArchive() && !entries.isEmpty()) {
            List<ArchivedEntry> archived = entries.stream()
                    .map(entry -> entry.locateIn(file.name().getFileId(), framePosition))
                    .toList();
            context.walWriter.postCompletion(() -> owner.onEntriesArchived(archived));
        }
        averageFrameBytes += (frameBytes - averageFrameBytes) / AVERAGED_FRAMES;
        if (averageFrameBytes >= context.options.archiveFrameBytes()) {
            isActive = true;
        } else if (isActive && averageFrameBytes < HYSTERESIS * context.options.archiveFrameBytes()) {
            deactivate();
        }
    }

    void deactivate() throws IOException {
        isActive = false;
        averageFrameBytes = 0;
        while (!preparedArchives.isEmpty()) {
            releaseArchive(preparedArchives.remove());
        }
    }

    void releaseArchive(WalFile archive) throws IOException {
        context.closeFile(archive.file());
        context.walWriter.postCompletion(
                () -> owner.onArchiveReleased(archive.name().getFileId()));
    }
}
