package io.fencelog.storage.segment;

import io.fencelog.protocol.AppliedEntry;
import io.fencelog.raft.InvariantViolationError;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What the event loop knows about a replica's history, and the decisions that need no I/O. */
final class HistoryCatalog {
    /** The blocks that wait for the segment writer, in log order. */
    final Deque<MemoryBlock> closedBlocks = new ArrayDeque<>();

    /** The applied entries after those blocks. */
    @Nullable
    BlockBuilder openBlock;

    /** A reader may hold the blocks that start at or before this index. */
    long sharedIndex;

    List<Segment> segments = List.of();
    long appliedIndex;
    long appliedEndOffset;
    long trimOffset;

    /** The segments are of this generation or a later one. */
    long generation;

    /** Entries after this index are needed for replay. */
    long snapshotIndex;

    /** Lags {@link #snapshotIndex} until the manifest that names the snapshot is durable. */
    long durableSnapshotIndex;

    /** Stored entries after this index are beyond the recovered log. Others may take their indexes, so reads skip them. */
    long lastReadableIndex = Long.MAX_VALUE;

    /** The segments through this index precede an installed snapshot, and no log ties them to it. Reads skip them. */
    long unverifiedIndex;

    List<HistoryGap> abandonedGaps = List.of();
    private List<HistoryGap> gaps = List.of();

    List<HistoryGap> getGaps() {
        return gaps;
    }

    List<Segment> getReadableSegments() {
        return lastReadableIndex == Long.MAX_VALUE && unverifiedIndex == 0
                ? segments
                : segments.stream()
                        .filter(segment -> segment.extent().lastIndex() > unverifiedIndex
                                && segment.extent().firstIndex() <= lastReadableIndex)
                        .toList();
    }

    /** Returns the unwritten blocks for another thread, which may read them at any later time. */
    List<MemoryBlock> shareUnwrittenBlocks() {
        sharedIndex = Math.max(sharedIndex, appliedIndex);
        return getUnwrittenBlocks();
    }

    private List<MemoryBlock> getUnwrittenBlocks() {
        List<MemoryBlock> blocks = new ArrayList<>(closedBlocks);
        if (openBlock != null) {
            blocks.add(openBlock.createView());
        }
        return blocks;
    }

    /** Lists the missing ranges that hold untrimmed records or are needed for replay. */
    void updateGaps() {
        List<Extent> extents = new ArrayList<>();
        segments.forEach(segment -> extents.add(segment.extent()));
        Optional<Extent> lastUnverified = findComparedExtent();
        // Unverified entries that are never compared close no gap.
        extents.removeIf(extent -> lastUnverified.isEmpty() && extent.lastIndex() <= unverifiedIndex);
        getUnwrittenBlocks().forEach(block -> extents.add(block.extent()));
        abandonedGaps.stream()
                .filter(gap -> gap.toIndex() <= snapshotIndex)
                .forEach(gap ->
                        extents.add(new Extent(gap.fromIndex(), gap.toIndex(), gap.fromOffset(), gap.endOffset())));
        extents.add(new Extent(appliedIndex + 1, Long.MAX_VALUE - 1, appliedEndOffset, appliedEndOffset));
        extents.sort(Comparator.comparingLong(Extent::firstIndex));
        List<HistoryGap> found = new ArrayList<>();
        long nextIndex = 1;
        long nextOffset = 0;
        for (Extent extent : extents) {
            long toIndex = extent.firstIndex() - 1;
            boolean isNeededForReplay = toIndex > snapshotIndex;
            long fromOffset = isNeededForReplay ? nextOffset : Math.max(nextOffset, trimOffset);
            if (toIndex >= nextIndex && (isNeededForReplay || fromOffset < extent.firstOffset())) {
                found.add(new HistoryGap(nextIndex, toIndex, fromOffset, extent.firstOffset()));
            }
            nextIndex = Math.max(nextIndex, extent.lastIndex() + 1);
            nextOffset = Math.max(nextOffset, extent.endOffset());
        }
        // Equal entries have equal predecessors, so a peer's copy of the last unverified entry decides for all of them.
        lastUnverified.ifPresent(
                last -> found.add(0, new HistoryGap(last.lastIndex(), last.lastIndex(), trimOffset, last.endOffset())));
        gaps = List.copyOf(found);
    }

    /**
     * Returns an immutable test for segments that may be deleted. A committed trim covers their records, so no replica
     * need hold them. A durable snapshot covers their indexes, so fsynced runs hold their keys.
     */
    Predicate<Extent> createCompactionFilter() {
        // An import may start with entries that end at the trim offset. Deleting them would restart it forever.
        long maxEndOffset = gaps.isEmpty() ? trimOffset : trimOffset - 1;
        long maxIndex = durableSnapshotIndex;
        return extent -> extent.endOffset() <= maxEndOffset && extent.lastIndex() <= maxIndex;
    }

    /** Returns the last unverified segment, unless its last entry is trimmed or abandoned, so that no peer need have it. */
    Optional<Extent> findComparedExtent() {
        return segments.stream()
                .map(Segment::extent)
                .takeWhile(extent -> extent.lastIndex() <= unverifiedIndex)
                .reduce((earlier, later) -> later)
                .filter(last -> last.endOffset() > trimOffset
                        && abandonedGaps.stream()
                                .noneMatch(gap ->
                                        gap.fromIndex() <= last.lastIndex() && last.lastIndex() <= gap.toIndex()));
    }

    /** Rounds down to the start of a block, or to that of a segment for which {@code findTable} returns nothing. */
    long findRetentionOffset(long retentionBytes, Function<Segment, Optional<BlockTable>> findTable) {
        long remainingBytes = retentionBytes;
        for (int position = segments.size() - 1; position >= 0; position--) {
            Segment segment = segments.get(position);
            Extent extent = segment.extent();
            // The size of a cut segment is an estimate.
            if (extent.lastIndex() > appliedIndex || segment.cutBytes() > 0) {
                continue;
            }
            if (remainingBytes == 0) {
                return extent.endOffset();
            }
            if (segment.getTotalBytes() >= remainingBytes) {
                long retainedBytes = remainingBytes;
                return Math.max(
                        extent.firstOffset(),
                        findTable
                                .apply(segment)
                                .map(table -> table.findRetentionOffset(retainedBytes))
                                .orElse(0L));
            }
            remainingBytes -= segment.getTotalBytes();
        }
        return 0;
    }

    /** Assumes entries of equal size within a segment. */
    long estimateLogBytes(long previousIndex, long toIndex) {
        long byteCount = 0;
        for (int position = segments.size() - 1; position >= 0; position--) {
            Segment segment = segments.get(position);
            Extent extent = segment.extent();
            if (extent.lastIndex() <= previousIndex) {
                break;
            }
            long entryCount = Math.min(toIndex, extent.lastIndex()) - Math.max(previousIndex, extent.firstIndex() - 1);
            byteCount +=
                    segment.getTotalBytes() * Math.max(0, entryCount) / (extent.lastIndex() - extent.firstIndex() + 1);
        }
        return byteCount;
    }

    void advanceApplied(int shard, AppliedEntry applied) {
        if (applied.entry().index() != appliedIndex + 1 || applied.firstOffset() != appliedEndOffset) {
            throw new InvariantViolationError("shard=%d: applied entry has index=%d, firstOffset=%d; expected %d and %d"
                    .formatted(
                            shard, applied.entry().index(), applied.firstOffset(), appliedIndex + 1, appliedEndOffset));
        }
        appliedIndex++;
        appliedEndOffset = applied.getEndOffset();
    }
}
