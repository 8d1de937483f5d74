package io.fencelog.backup;

import io.fencelog.replica.state.AbandonedRecords;
import io.fencelog.storage.segment.Extent;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The files of one shard in one generation. Thread-safe.
 *
 * <p>Invariant: the files hold only committed entries, so files that overlap agree. That makes the files of a second writer, and
 * a write that takes effect after its timeout, harmless.
 */
final class ShardFiles {
    final int shard;
    final long generation;
    final Pruning.Floor floor;
    final NavigableMap<Long, BackupFile> snapshots = new ConcurrentSkipListMap<>();

    /** By first index. No file is contained in another, so their last indexes ascend too. */
    final NavigableMap<Long, BackupFile> records = new ConcurrentSkipListMap<>();

    private final NavigableMap<Long, KeyChain> keyChains = new ConcurrentSkipListMap<>();

    /** The first indexes of the tail files in {@link #records}. */
    private final NavigableMap<Long, BackupFile> tails = new ConcurrentSkipListMap<>();

    private final RangeSet indexes = new RangeSet();
    private final RangeSet offsets = new RangeSet();
    private @Nullable Base base;

    /** The records of the files that {@link RecordWindows} has left out. */
    private volatile long unlistedRecordCount;

    /** A stored snapshot, and a count of stored keys that includes the snapshot's. */
    record Base(long snapshotIndex, long keyCount, long keyChainId) {}

    ShardFiles(int shard, long generation, Pruning.Floor floor) {
        this.shard = shard;
        this.generation = generation;
        this.floor = floor;
    }

    void addFile(BackupFile file) {
        switch (file.kind()) {
            case STATE -> snapshots.put(file.getStart(), file);
            case KEYS, KEYSET -> getKeyChain(file.getKeyChainId()).addFile(file);
            default -> addRecordFile(file);
        }
    }

    private synchronized void addRecordFile(BackupFile file) {
        Extent extent = file.getExtent();
        BackupFile container = findContainer(file);
        boolean replacesContainer = container != null
                && container.kind() == BackupFile.Kind.TAIL
                && container.getExtent().equals(extent);
        if (extent.lastIndex() <= floor.lastIndex() || (container != null && !replacesContainer)) {
            return;
        }
        records.put(extent.firstIndex(), file);
        tails.remove(extent.firstIndex());
        if (file.kind() == BackupFile.Kind.TAIL) {
            tails.put(extent.firstIndex(), file);
        }
        for (BackupFile later : records.tailMap(extent.firstIndex(), false).values()) {
            if (!file.contains(later)) {
                break;
            }
            records.remove(later.getStart());
            tails.remove(later.getStart());
        }
        indexes.addRange(extent.firstIndex(), extent.lastIndex() + 1);
        offsets.addRange(extent.firstOffset(), extent.endOffset());
    }

    /** Counts the records of merged files that no kept backup needs. */
    void addOffsets(RangeSet oldOffsets) {
        oldOffsets.getRanges().forEach(range -> offsets.addRange(range.start(), range.end()));
    }

    /** Returns the member of {@link #records} that has all entries of {@code file}, or null. */
    @Nullable
    BackupFile findContainer(BackupFile file) {
        Map.Entry<Long, BackupFile> lower = records.floorEntry(file.getStart());
        return lower != null && lower.getValue().contains(file) ? lower.getValue() : null;
    }

    Collection<BackupFile> getTailFiles() {
        return tails.values();
    }

    synchronized @Nullable Base getBase() {
        return base;
    }

    /** Keeps the later of the current base and {@code candidate}. A prune relies on neither the snapshot nor the chain going back. */
    synchronized void offerBase(Base candidate) {
        if (base == null
                || (candidate.snapshotIndex() >= base.snapshotIndex() && candidate.keyChainId() >= base.keyChainId())) {
            base = candidate;
        }
    }

    /** Returns the index from which the stored entries are consecutive. */
    long getConsecutiveIndex() {
        List<RangeSet.Range> ranges = indexes.getRanges();
        return ranges.isEmpty() ? 1 : ranges.get(ranges.size() - 1).start();
    }

    /** Returns about how many stored bytes follow {@code index}. */
    long estimateBytesAfter(long index) {
        return records.tailMap(Objects.requireNonNullElse(records.floorKey(index), index)).values().stream()
                .mapToLong(file -> estimateBytesAfter(index, file.getExtent(), file.fileBytes()))
                .sum();
    }

    static long estimateBytesAfter(long index, Extent extent, long fileBytes) {
        double share = (double) (extent.lastIndex() - index) / (extent.lastIndex() - extent.firstIndex() + 1);
        return (long) (fileBytes * Math.max(0, Math.min(1, share)));
    }

    /** Returns the files with retained records, or with entries between the snapshot and the cut. */
    List<BackupFile> selectRecordFiles(BackupManifest.ShardCut cut) {
        return records.values().stream()
                .filter(file -> isNeeded(file.getExtent(), cut))
                .toList();
    }

    private static boolean isNeeded(Extent extent, BackupManifest.ShardCut cut) {
        boolean retained = cut.trimOffset() < Math.min(cut.endOffset(), extent.endOffset())
                && extent.firstOffset() < cut.endOffset();
        return retained
                || Math.max(cut.snapshotIndex() + 1, extent.firstIndex()) <= Math.min(cut.index(), extent.lastIndex());
    }

    KeyChain getKeyChain(long id) {
        return keyChains.computeIfAbsent(id, KeyChain::new);
    }

    /** Returns the ID of the latest chain, which may be incomplete. */
    long getLastKeyChainId() {
        return keyChains.isEmpty() ? 0 : keyChains.lastKey();
    }

    /** Returns the ID of the chain that backups extend. */
    synchronized long getCurrentKeyChainId() {
        return base == null ? getLastKeyChainId() : base.keyChainId();
    }

    Deque<BackupFile> selectKeyFiles(BackupManifest.ShardCut cut) {
        return getKeyChain(cut.keyChainId()).selectFiles(cut.keyCount());
    }

    /** Drops the names that neither {@code cut} nor a later backup needs, so that a follower's heap does not grow. The counts stay. */
    synchronized void forgetFilesBefore(BackupManifest.ShardCut cut) {
        snapshots.headMap(cut.snapshotIndex()).clear();
        keyChains.headMap(cut.keyChainId()).clear();
        records.values().stream()
                .takeWhile(file -> file.kind() != BackupFile.Kind.TAIL && isExpendable(file, cut))
                .toList()
                .forEach(file -> records.remove(file.getStart()));
    }

    /** Returns whether {@code cut} needs nothing of {@code file}, which is not the last: the next backup continues after that. */
    boolean isExpendable(BackupFile file, BackupManifest.ShardCut cut) {
        return file.getExtent().endOffset() <= cut.trimOffset()
                && file.getExtent().lastIndex() <= cut.snapshotIndex()
                && records.higherKey(file.getStart()) != null;
    }

    /** Takes the number of records before the listed files from {@code cut}. */
    void adoptRecordCount(BackupManifest.ShardCut cut) {
        unlistedRecordCount = Math.max(0, cut.archivedRecordCount() - countRecords(cut.endOffset()));
    }

    /** Returns the first index from {@code fromIndex} on whose entry is not stored. */
    long findMissingIndex(long fromIndex) {
        return indexes.findMissing(fromIndex);
    }

    /** Returns whether the files hold the entries after {@code previousIndex} through {@code cut}, as its backup left them. */
    boolean hasEntries(long previousIndex, BackupManifest.ShardCut cut) {
        Map.Entry<Long, BackupFile> last = records.floorEntry(cut.index());
        return previousIndex == cut.index()
                || (last != null
                        && findMissingIndex(previousIndex + 1) > cut.index()
                        && (!cut.hasFixedFiles() || last.getValue().getExtent().lastIndex() == cut.index()));
    }

    /** Returns the offsets whose records are neither stored, pruned nor {@code abandoned}, in order. The last range has no end. */
    List<RangeSet.Range> findOffsetGaps(AbandonedRecords abandoned) {
        RangeSet covered = findCoveredOffsets(abandoned);
        covered.addRange(0, floor.endOffset());
        List<RangeSet.Range> gaps = new ArrayList<>();
        long offset = 0;
        for (RangeSet.Range range : covered.getRanges()) {
            if (range.start() > offset) {
                gaps.add(new RangeSet.Range(offset, range.start()));
            }
            offset = range.end();
        }
        gaps.add(new RangeSet.Range(offset, Long.MAX_VALUE));
        return gaps;
    }

    private RangeSet findCoveredOffsets(AbandonedRecords abandoned) {
        RangeSet covered = new RangeSet();
        offsets.getRanges().forEach(range -> covered.addRange(range.start(), range.end()));
        abandoned.gaps().forEach(gap -> covered.addRange(gap.fromOffset(), gap.endOffset()));
        return covered;
    }

    /** Counts the records below {@code endOffset} that are stored, and all that were pruned. */
    long countRecords(long endOffset) {
        return floor.recordCount() + unlistedRecordCount + offsets.countBetween(floor.endOffset(), endOffset);
    }

    /** Requires the snapshot of {@code cut}. */
    long computeChecksum(BackupManifest.ShardCut cut) {
        CRC32C checksum = new CRC32C();
        selectRestoredFiles(cut).forEach(file -> checksum.update(file.toString().getBytes(StandardCharsets.US_ASCII)));
        return checksum.getValue();
    }

    List<BackupFile> selectRestoredFiles(BackupManifest.ShardCut cut) {
        return Stream.of(List.of(getSnapshot(cut.snapshotIndex())), selectKeyFiles(cut), selectRecordFiles(cut))
                .flatMap(Collection::stream)
                .toList();
    }

    BackupFile getSnapshot(long snapshotIndex) {
        return Objects.requireNonNull(snapshots.get(snapshotIndex));
    }

    /** Returns why these files cannot restore {@code cut}, or null. It reads no file. */
    @Nullable
    String findDefect(BackupManifest.ShardCut cut) {
        String defect = findLogDefect(cut);
        if (defect != null) {
            return defect;
        }
        RangeSet.Range missingOrdinals = getKeyChain(cut.keyChainId()).findMissingOrdinals(cut.keyCount());
        if (missingOrdinals.getLength() > 0) {
            return "the file with the idempotency key at ordinal=" + missingOrdinals.start() + " is missing";
        }
        return !cut.hasFixedFiles() || computeChecksum(cut) == cut.filesChecksum()
                ? null
                : "the files are not those whose checksum the manifest holds";
    }

    /** The part of {@link #findDefect} whose time does not depend on the number of files. */
    @Nullable
    String findLogDefect(BackupManifest.ShardCut cut) {
        return snapshots.containsKey(cut.snapshotIndex())
                ? findEntryDefect(cut)
                : "the snapshot at index=" + cut.snapshotIndex() + " is missing";
    }

    @Nullable
    String findEntryDefect(BackupManifest.ShardCut cut) {
        long missingOffset = findCoveredOffsets(cut.abandoned()).findMissing(cut.trimOffset());
        if (missingOffset < cut.endOffset()) {
            return "the file with the record at offset=" + missingOffset + " is missing";
        }
        long missingIndex = findMissingIndex(cut.snapshotIndex() + 1);
        return missingIndex <= cut.index() ? "the file with the entry at index=" + missingIndex + " is missing" : null;
    }
}
