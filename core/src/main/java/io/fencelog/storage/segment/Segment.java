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
 * @param cutBytes the estimated part of {@code fileBytes} that holds those others
 * @param open the file and indexes of a segment that still grows; a sealed segment keeps nothing else in memory
 */
record Segment(
        long fileId,
        Extent extent,
        long fileBytes,
        long cutBytes,
        WalUsage walUsage,
        @Nullable OpenState open) {
    /** Readers share the writer's file, because sealing renames it. */
    record OpenState(DiskFile file, BlockTable blocks, SequenceTable sequences, long syncedLength) {}

    static Segment ofSealed(FileName name) {
        List<Long> fields = name.fields();
        return new Segment(
                name.getFileId(),
                Extent.ofSegment(name),
                fields.get(7),
                fields.size() > 11 ? fields.get(11) : 0,
                fields.size() > 8 ? new WalUsage(fields.get(8), fields.get(9), fields.get(10)) : WalUsage.NONE,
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
                        cutBytes,
                        walUsage,
                        new OpenState(file, open.blocks, open.sequences, open.syncedLength));
    }

    /** Returns this sealed segment with fewer entries. Assumes records of equal size. */
    Segment cutTo(Extent kept) {
        double keptShare =
                (kept.endOffset() - kept.firstOffset() + 1.0) / (extent.endOffset() - extent.firstOffset() + 1);
        WalUsage usage =
                new WalUsage(walUsage.firstId(), walUsage.lastId(), (long) Math.ceil(keptShare * walUsage.bytes()));
        return new Segment(
                fileId, kept, fileBytes, fileBytes - (long) Math.ceil(keptShare * (fileBytes - cutBytes)), usage, null);
    }

    /** Returns the size of the entries, in the file and in the WAL. */
    long getTotalBytes() {
        return fileBytes - cutBytes + walUsage.bytes();
    }

    FileName getFileName(ReplicaId replica) {
        if (open != null) {
            return replica.getFileName(FileName.Kind.OPEN, fileId);
        }
        List<Long> fields = new ArrayList<>(List.of((long) replica.shard(), replica.incarnation(), fileId));
        Collections.addAll(
                fields, extent.firstIndex(), extent.lastIndex(), extent.firstOffset(), extent.endOffset(), fileBytes);
        if (!walUsage.isEmpty() || cutBytes > 0) {
            Collections.addAll(fields, walUsage.firstId(), walUsage.lastId(), walUsage.bytes());
        }
        if (cutBytes > 0) {
            fields.add(cutBytes);
        }
        return new FileName(FileName.Kind.SEGMENT, List.copyOf(fields));
    }
}
