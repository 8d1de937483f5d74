package io.fencelog.storage.segment;

import io.fencelog.protocol.LogEntry;
import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.file.FileBytes;
import io.fencelog.storage.file.FileHeader;
import io.fencelog.storage.file.FileName;
import io.fencelog.storage.file.ReplicaId;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/**
 * The verified segments of one replica.
 *
 * @param bytes the size of the segments and of the referenced data to which they refer
 * @param ranges the stored entries, with adjacent segments merged
 * @param damage one description per damaged segment
 */
public record HistoryReport(int segmentCount, long bytes, List<Extent> ranges, List<String> damage) {
    /** Verifies every checksum in the segments among {@code files}. Passes the intact entries from {@code fromIndex} on to {@code visitor}. Blocks, and changes nothing. */
    public static HistoryReport inspectSegments(
            Disk disk,
            FileHeader header,
            ReplicaId replica,
            List<FileName> files,
            SyncPoint syncPoint,
            long fromIndex,
            Consumer<LogEntry> visitor)
            throws IOException {
        List<DiskFile> openFiles = new ArrayList<>();
        try {
            StoredSegments stored = new StoredSegments(replica, files, syncPoint, name -> {
                DiskFile file = FileBytes.openExisting(disk, name);
                openFiles.add(file);
                return file;
            });
            HistoryView view = new HistoryView(
                    disk,
                    new ChunkPrefetcher(),
                    header,
                    replica,
                    List.copyOf(stored.segments.values()),
                    List.of(),
                    Long.MAX_VALUE);
            for (Segment segment : view.segments()) {
                try {
                    view.verifySegment(segment, 0, Long.MAX_VALUE);
                    if (fromIndex <= segment.extent().lastIndex()) {
                        view.readByIndex(
                                Math.max(fromIndex, segment.extent().firstIndex()),
                                segment.extent().lastIndex(),
                                applied -> visitor.accept(applied.entry()));
                    }
                } catch (DamagedSegmentException e) {
                    stored.markDamaged(replica, segment, e.description);
                }
            }
            return summarizeSegments(stored);
        } finally {
            for (DiskFile file : openFiles) {
                file.close();
            }
        }
    }

    /** Returns the last index up to which every entry after {@code index} is stored. */
    public long findLastConsecutiveIndex(long index) {
        for (Extent range : ranges) {
            if (range.firstIndex() <= index + 1 && range.lastIndex() > index) {
                return range.lastIndex();
            }
        }
        return index;
    }

    private static HistoryReport summarizeSegments(StoredSegments stored) {
        Deque<Extent> ranges = new ArrayDeque<>();
        long bytes = 0;
        for (Segment segment : stored.segments.values()) {
            Extent extent = segment.extent();
            boolean isAdjacent = !ranges.isEmpty() && ranges.getLast().lastIndex() + 1 == extent.firstIndex();
            ranges.add(isAdjacent ? ranges.removeLast().extendThrough(extent) : extent);
            bytes += segment.getTotalBytes();
        }
        List<String> damage = new ArrayList<>();
        stored.damageByFile.forEach((name, description) -> damage.add(name + ": " + description));
        return new HistoryReport(stored.segments.size(), bytes, List.copyOf(ranges), damage);
    }
}
