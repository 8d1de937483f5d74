package io.fencelog.storage.segment;

import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.Generation;
import io.fencelog.storage.file.PreservedFiles;
import io.fencelog.storage.file.ReplicaId;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;

/** Removes entries from a replica's history, by renaming and deleting segments. Segment writer only. */
final class SegmentCutter {
    private final HistoryWriter history;
    private final ReplicaId replica;
    private final PreservedFiles preservedFiles;

    /** The generation of the entries beyond the recovered log, if the WAL lacks some of them. */
    private OptionalLong unloggedGeneration = OptionalLong.empty();

    SegmentCutter(HistoryWriter history, ReplicaId replica, PreservedFiles preservedFiles) {
        this.preservedFiles = preservedFiles;
        this.history = history;
        this.replica = replica;
    }

    /** Makes {@link #removeEntriesAfter} set entries aside. Called during recovery. */
    void markUnloggedEntries(long generation) {
        unloggedGeneration = OptionalLong.of(generation);
    }

    /**
     * Durably removes the entries after {@code lastIndex} that an earlier boot stored. They follow the sync point, so the
     * WAL still holds all of them that the replica has acknowledged, except after {@link #markUnloggedEntries}.
     */
    void removeEntriesAfter(long lastIndex) throws IOException {
        if (history.hasAppended()) {
            return;
        }
        Predicate<Extent> isLater = extent -> extent.firstIndex() > lastIndex;
        if (unloggedGeneration.isPresent()) {
            history.setAsideSegments(isLater, unloggedGeneration.getAsLong());
        } else {
            history.deleteSegments(isLater);
        }
        Optional<Segment> longer = history.findLastSegment(extent -> extent.lastIndex() > lastIndex);
        if (longer.isPresent()) {
            cutSegment(history.sealIfOpen(longer.get()), lastIndex);
        }
        history.deleteUnusedFiles();
    }

    private void cutSegment(Segment segment, long lastIndex) throws IOException {
        HistoryView view = history.createView();
        try {
            Extent extent = segment.extent().extendThrough(Extent.of(view.readEntry(segment, lastIndex, false)));
            if (unloggedGeneration.isPresent()) {
                view.readSegment(segment, reader -> {
                    BlockTable table = reader.readBlockTable();
                    preservedFiles.setAsideSuffix(
                            segment.getFileName(replica),
                            table.getPosition(table.findBlock(lastIndex + 1, 0)),
                            unloggedGeneration.getAsLong());
                    return table;
                });
            }
            history.renameSegment(segment, segment.cutTo(extent));
        } catch (DamagedSegmentException e) {
            history.quarantineSegment(e, unloggedGeneration.orElse(0));
        }
    }

    /**
     * Removes the segments through {@code lastIndex}, which end by the trim offset of {@code trimGeneration}. Those of an earlier
     * generation may hold other records than that trim covers, so they are set aside.
     */
    void removeTrimmedPrefix(long lastIndex, long trimGeneration) throws IOException {
        Predicate<Extent> isPrefix = extent -> extent.lastIndex() <= lastIndex;
        Optional<Segment> last = history.findLastSegment(isPrefix);
        if (last.isEmpty()) {
            return;
        }
        long generation = readMinGeneration(last.get());
        if (generation == trimGeneration) {
            history.deleteSegments(isPrefix);
            history.deleteUnusedFiles();
        } else {
            history.setAsideSegments(isPrefix, generation);
        }
    }

    private long readMinGeneration(Segment segment) throws IOException {
        try {
            return Generation.of(history.createView()
                    .readEntry(segment, segment.extent().lastIndex(), false)
                    .entry()
                    .term());
        } catch (DamagedSegmentException e) {
            return 0;
        }
    }

    /**
     * Compares the last stored entry through {@code unverifiedIndex} with a peer's, and removes all segments
     * through that index if they differ, or end by {@code trimOffset}, before which no peer need keep entries. Returns
     * false if {@code peerEntries} lacks the entry to compare. Only a replica that has lost its log has such segments,
     * and it stays untrusted until it has fetched what they lack.
     */
    boolean verifyPrefix(long unverifiedIndex, long trimOffset, long trimGeneration, List<AppliedEntry> peerEntries)
            throws IOException {
        Segment last = history.findLastSegment(extent -> extent.lastIndex() <= unverifiedIndex)
                .orElse(null);
        if (last == null) {
            return true;
        }
        long index = last.extent().lastIndex();
        if (last.extent().endOffset() <= trimOffset) {
            removeTrimmedPrefix(index, trimGeneration);
            return true;
        }
        List<AppliedEntry> expected = peerEntries.stream()
                .filter(applied -> applied.entry().index() == index)
                .toList();
        if (expected.isEmpty()) {
            return false;
        }
        try {
            List<AppliedEntry> stored = List.of(history.createView().readEntry(last, index, true));
            if (!EntryBlocks.encode(replica.shard(), stored).equals(EntryBlocks.encode(replica.shard(), expected))) {
                history.setAsideSegments(extent -> extent.lastIndex() <= index, readMinGeneration(last));
            }
            return true;
        } catch (DamagedSegmentException e) {
            history.quarantineSegment(e, 0);
            return false;
        }
    }
}
