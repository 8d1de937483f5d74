package io.fencelog.storage.segment;

import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.file.FileName;
import io.fencelog.storage.file.ReplicaId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** The segments of one replica as found in a directory. Loading them changes nothing on disk. */
final class StoredSegments {
    /** Invariant: segments are disjoint. The key is the first index. */
    final NavigableMap<Long, Segment> segments = new TreeMap<>();

    final Map<Long, SegmentWriter> writersByFileId = new TreeMap<>();
    final List<FileName> obsoleteFiles = new ArrayList<>();

    final Map<FileName, String> damageByFile = new LinkedHashMap<>();

    /** Opens an existing file. Its provider closes it. */
    @FunctionalInterface
    interface FileOpener {
        DiskFile open(FileName name) throws IOException;
    }

    StoredSegments(ReplicaId replica, List<FileName> files, SyncPoint syncPoint, FileOpener opener) throws IOException {
        List<Segment> found = new ArrayList<>();
        for (FileName name : files) {
            if (name.kind() == FileName.Kind.SEGMENT) {
                found.add(Segment.ofSealed(name));
            } else if (name.kind() == FileName.Kind.DAMAGED) {
                damageByFile.put(name, "directory format 4 has quarantined it");
            } else if (name.kind() == FileName.Kind.OPEN) {
                loadOpenSegment(name, syncPoint, opener).ifPresent(found::add);
            }
        }
        // Segments overlap only if a crash undid a compaction. Whichever ends first is then below the trim offset.
        // A rewritten segment ends with its source, and is preferred unless it has fewer entries.
        found.sort(
                Comparator.<Segment>comparingLong(segment -> -segment.extent().lastIndex())
                        .thenComparingLong(segment -> segment.extent().firstIndex())
                        .thenComparingLong(segment -> segment.walUsage().bytes()));
        for (Segment segment : found) {
            if (segments.isEmpty() || segment.extent().lastIndex() < segments.firstKey()) {
                segments.put(segment.extent().firstIndex(), segment);
            } else {
                writersByFileId.remove(segment.fileId());
                obsoleteFiles.add(segment.getFileName(replica));
            }
        }
    }

    void markDamaged(ReplicaId replica, Segment segment, String description) {
        segments.remove(segment.extent().firstIndex());
        writersByFileId.remove(segment.fileId());
        damageByFile.put(segment.getFileName(replica), description);
    }

    private Optional<Segment> loadOpenSegment(FileName name, SyncPoint syncPoint, FileOpener opener)
            throws IOException {
        SyncPoint.FilePrefix prefix = syncPoint.findPrefix(name.getFileId()).orElse(null);
        // What no sync point covers is also in the WAL, in the source of a rewrite, or on the donor of an unfinished
        // import.
        if (prefix == null) {
            obsoleteFiles.add(name);
            return Optional.empty();
        }
        try {
            SegmentWriter writer = new SegmentWriter(prefix.fileId(), opener.open(name));
            writer.restoreIndexes(prefix.length());
            writersByFileId.put(prefix.fileId(), writer);
            return Optional.of(writer.createView());
        } catch (DamagedFileException e) {
            damageByFile.put(name, String.valueOf(e.getMessage()));
            return Optional.empty();
        }
    }
}
