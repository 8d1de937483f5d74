package io.fencelog.storage.segment;

import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.file.FileName;
import io.fencelog.storage.file.ReplicaId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An immutable description of a segment file.
 *
 * @param extent the entries that count. A sealed file may hold others, which a rename has cut off
 * @param open the file and indexes of a segment that still grows; a sealed segment keeps nothing else in memory
 */
record Segment(
        long fileId,
        Extent extent,
        long fileBytes,
        ArchiveUsage archiveUsage,
        @Nullable OpenState open) {
    /** Readers share the writer's file, because sealing renames it. */
    record OpenState(DiskFile file, BlockTable blocks, SequenceTable sequences, long syncedLength) {}

    static Segment ofSealed(FileName name) {
        List<Long> fields = name.fields();
        return new Segment(
                name.getFileId(),
                Extent.ofSegment(name),
                fields.get(7),
                fields.size() > 8 ? new ArchiveUsage(fields.get(8), fields.get(9), fields.get(10)) : ArchiveUsage.NONE,
                null);
    }

    /** Returns this segment with {@code file} in place of its writer's file, if it is open. */
    Segment withOpenFile(DiskFile file) {
        return open == null
                ? this
                : new Segment(
                        fileId,
                        extent,
                        fileBytes,
                        archiveUsage,
                        new OpenState(file, open.blocks, open.sequences, open.syncedLength));
    }

    /** Returns the size of the file and of the data to which it refers. */
    long getTotalBytes() {
        return fileBytes + archiveUsage.bytes();
    }

    FileName getFileName(ReplicaId replica) {
        if (open != null) {
            return replica.getFileName(FileName.Kind.OPEN, fileId);
        }
        List<Long> fields = new ArrayList<>(List.of((long) replica.shard(), replica.incarnation(), fileId));
        Collections.addAll(
                fields, extent.firstIndex(), extent.lastIndex(), extent.firstOffset(), extent.endOffset(), fileBytes);
        if (!archiveUsage.isEmpty()) {
            Collections.addAll(fields, archiveUsage.firstId(), archiveUsage.lastId(), archiveUsage.bytes());
        }
        return new FileName(FileName.Kind.SEGMENT, List.copyOf(fields));
    }
}
