package io.fencelog.storage.segment;

import io.fencelog.protocol.AppliedEntry;
import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.disk.DiskFullException;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.file.FileBytes;
import io.fencelog.storage.file.FileIds;
import io.fencelog.storage.file.FileName;
import io.fencelog.storage.file.ReplicaId;
import io.fencelog.storage.file.StorageContext;
import io.fencelog.storage.file.TaskRunner;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Owns the segment files of one replica. After start-up only the segment writer calls it. Every operation skips entries
 * that are already stored, so it may be repeated after a {@link DiskFullException} or a restart.
 */
final class HistoryWriter {
    private final SegmentResources resources;
    private final StorageContext context;
    private final ReplicaId replica;
    private final NavigableMap<Long, Segment> segments = new TreeMap<>();
    private final Map<Source, SegmentWriter> writers = new EnumMap<>(Source.class);
    private final List<DiskFile> unusedHandles = new ArrayList<>();
    private final List<FileName> unusedFiles = new ArrayList<>();

    /** These precede any further entry, so that start-up never prefers a file that is out of service. */
    private final Queue<TaskRunner.IoTask> pendingRenames = new ArrayDeque<>();

    private boolean isDirectoryDirty;

    /** Whether this boot has applied an entry, so that no entries remain beyond the recovered log. */
    private boolean hasAppended;

    private enum Source {
        APPLIED,
        IMPORTED
    }

    /** The current segments, and what may be closed and deleted once readers have switched to them. */
    record Update(List<Segment> segments, List<DiskFile> unusedHandles, List<FileName> unusedFiles) {}

    HistoryWriter(SegmentResources resources, ReplicaId replica) {
        this.resources = resources;
        this.replica = replica;
        context = resources.context;
    }

    void restore(StoredSegments stored, SyncPoint syncPoint) {
        segments.putAll(stored.segments);
        unusedFiles.addAll(stored.obsoleteFiles);
        stored.writersByFileId.forEach((fileId, writer) ->
                writers.put(fileId == syncPoint.appended().fileId() ? Source.APPLIED : Source.IMPORTED, writer));
    }

    Update takeUpdate() {
        Update update =
                new Update(List.copyOf(segments.values()), List.copyOf(unusedHandles), List.copyOf(unusedFiles));
        unusedHandles.clear();
        unusedFiles.clear();
        return update;
    }

    Collection<Segment> getSegments() {
        return segments.values();
    }

    void appendApplied(List<MemoryBlock> blocks) throws IOException {
        for (MemoryBlock block : blocks) {
            hasAppended = true;
            if (hasEntryBetween(block.extent().firstIndex(), block.extent().lastIndex())) {
                writeEntries(Source.APPLIED, block.decodeEntries());
            } else {
                writeBlock(Source.APPLIED, block);
            }
        }
    }

    /** See {@link SegmentWriter#writeBackBlocks}. */
    void writeBackBlocks() throws IOException {
        SegmentWriter writer = writers.get(Source.APPLIED);
        if (writer != null) {
            writer.writeBackBlocks(context.options.ioBytes());
        }
    }

    /** Keeps later entries out of the stored segments. */
    void sealSegments() throws IOException {
        sealSegment(Source.APPLIED);
        sealSegment(Source.IMPORTED);
        syncDirectory();
    }

    /** Deletes at once, and durably, the files that could otherwise displace later segments at start-up. */
    void deleteUnusedFiles() throws IOException {
        finishRenames();
        for (FileName name : unusedFiles) {
            context.disk.delete(name.toString());
            isDirectoryDirty = true;
        }
        unusedFiles.clear();
        syncDirectory();
    }

    HistoryView createView() {
        return new HistoryView(
                context.disk, resources.prefetcher, context.header, replica, List.of(), List.of(), Long.MAX_VALUE);
    }

    /** A read that still uses the old name reports damage, which {@link #quarantineSegment} ignores, and is repeated. */
    void renameSegment(Segment source, Segment target) throws IOException {
        try {
            context.disk.rename(
                    source.getFileName(replica).toString(),
                    target.getFileName(replica).toString());
        } catch (NoSuchFileException e) {
            throw new DamagedSegmentException(source, new DamagedFileException("the file is missing", e));
        }
        isDirectoryDirty = true;
        removeSegment(source);
        putSegment(target);
    }

    Segment sealIfOpen(Segment segment) throws IOException {
        for (Source source : Source.values()) {
            SegmentWriter writer = writers.get(source);
            if (writer != null && writer.getFileId() == segment.fileId()) {
                sealSegment(source);
            }
        }
        return Objects.requireNonNull(findCurrent(segment));
    }

    /** The copy is durable under its sealed name before its source is deleted. */
    void replaceSegment(Segment source, SegmentWriter copy) throws IOException {
        Segment sealed = sealFile(copy);
        removeSegment(source);
        putSegment(sealed);
        syncDirectory();
        unusedFiles.add(source.getFileName(replica));
    }

    /** Closes {@code copy}, and deletes it unless it is sealed. */
    void releaseCopy(SegmentWriter copy) {
        unusedHandles.add(copy.getFile());
        unusedFiles.add(replica.getFileName(FileName.Kind.OPEN, copy.getFileId()));
    }

    SegmentWriter createWriter() throws IOException {
        long fileId = context.fileIds.allocateStoredId(FileIds.Creator.SEGMENT_WRITER);
        return new SegmentWriter(
                fileId, context.openFiles.openFile(replica.getFileName(FileName.Kind.OPEN, fileId), Disk.Mode.WRITE));
    }

    boolean hasAppended() {
        return hasAppended;
    }

    /** Returns the last segment that passes {@code filter}. */
    Optional<Segment> findLastSegment(Predicate<Extent> filter) {
        return segments.descendingMap().values().stream()
                .filter(segment -> filter.test(segment.extent()))
                .findFirst();
    }

    /** Stores the entries that fall into {@code gaps}. An import that reaches the end of a gap is made durable. */
    void importEntries(List<AppliedEntry> entries, List<HistoryGap> gaps) throws IOException {
        for (HistoryGap gap : gaps) {
            List<AppliedEntry> missing = new ArrayList<>(entries);
            missing.removeIf(applied ->
                    applied.entry().index() < gap.fromIndex() || applied.entry().index() > gap.toIndex());
            writeEntries(Source.IMPORTED, missing);
            // The gap counts as closed after its last record, so the entries that follow may never be imported.
            if (!missing.isEmpty() && missing.get(missing.size() - 1).getEndOffset() == gap.endOffset()) {
                sealImport();
            }
        }
    }

    /**
     * Without space for the seal, the open segment is dropped, because it would close the gap without being durable. No
     * majority has counted on that import yet.
     */
    void sealImport() throws IOException {
        try {
            sealSegment(Source.IMPORTED);
        } catch (DiskFullException e) {
            deleteSegments(Objects.requireNonNull(writers.get(Source.IMPORTED))
                    .createView()
                    .extent()::equals);
            throw e;
        }
        syncDirectory();
    }

    /** Makes everything written so far durable. */
    SyncPoint sync(long index) throws IOException {
        SyncPoint syncPoint = new SyncPoint(index, syncSegment(Source.APPLIED), syncSegment(Source.IMPORTED));
        syncDirectory();
        return syncPoint;
    }

    /** Needs no free space, so that a trim helps on a full disk. */
    void deleteSegments(Predicate<Extent> filter) {
        for (Segment segment : List.copyOf(segments.values())) {
            if (filter.test(segment.extent())) {
                removeSegment(segment);
                unusedFiles.add(segment.getFileName(replica));
            }
        }
    }

    /** Like {@link #deleteSegments}, for segments of {@code generation} that may be the only copy of their entries. */
    void setAsideSegments(Predicate<Extent> filter, long generation) throws IOException {
        List<Segment> removed = segments.values().stream()
                .filter(segment -> filter.test(segment.extent()))
                .toList();
        removed.forEach(this::removeSegment);
        List<FileName> names =
                removed.stream().map(segment -> segment.getFileName(replica)).toList();
        pendingRenames.add(() -> context.preservedFiles.setAside(names, generation));
        finishRenames();
    }

    /** Deletes every file of the replica, snapshots included. The draft of a key run is left to its job, which may still write it. */
    void deleteAllFiles() throws IOException {
        List.copyOf(segments.values()).forEach(this::removeSegment);
        FileName.listFiles(context.disk).stream()
                .filter(name -> replica.isOwnerOf(name) && name.kind() != FileName.Kind.KEYDRAFT)
                .forEach(unusedFiles::add);
    }

    /** Quarantines a file, unless it was cut or removed since it was read. */
    void quarantineSegment(DamagedSegmentException damage, long generation) throws IOException {
        Segment current = findCurrent(damage.segment);
        if (current != null) {
            Quarantine.logDamage(current.getFileName(replica), damage.description);
            Segment removed = trySealSegment(current);
            removeSegment(removed);
            quarantineFile(removed.getFileName(replica), generation);
            finishRenames();
        }
    }

    /** Only a sealed file can be read again after a transient error. Returns {@code segment} if it cannot be sealed. */
    private Segment trySealSegment(Segment segment) throws IOException {
        try {
            return sealIfOpen(segment);
        } catch (DiskFullException | DamagedFileException e) {
            return segment;
        }
    }

    void quarantineFile(FileName name, long generation) {
        pendingRenames.add(() -> context.preservedFiles.setAsideDamaged(name, generation));
    }

    private void finishRenames() throws IOException {
        while (!pendingRenames.isEmpty()) {
            pendingRenames.element().run();
            pendingRenames.remove();
        }
    }

    /** Returns the present state of {@code earlier}, or null if it was cut or removed. */
    @Nullable
    Segment findCurrent(Segment earlier) {
        Segment current = segments.get(earlier.extent().firstIndex());
        return current != null
                        && current.fileId() == earlier.fileId()
                        && current.extent().lastIndex() >= earlier.extent().lastIndex()
                ? current
                : null;
    }

    private void writeEntries(Source source, List<AppliedEntry> entries) throws IOException {
        int position = 0;
        while (position < entries.size()) {
            long index = entries.get(position).entry().index();
            if (hasEntryBetween(index, index)) {
                position++;
                continue;
            }
            long nextStoredIndex = Objects.requireNonNullElse(segments.higherKey(index), Long.MAX_VALUE);
            List<AppliedEntry> block = EntryBlocks.selectBlock(
                    entries.subList(position, entries.size()), nextStoredIndex, context.options.blockBytes());
            writeBlock(source, MemoryBlock.of(replica.shard(), block));
            position += block.size();
        }
    }

    private boolean hasEntryBetween(long firstIndex, long lastIndex) {
        Map.Entry<Long, Segment> previous = segments.floorEntry(lastIndex);
        return previous != null && previous.getValue().extent().lastIndex() >= firstIndex;
    }

    private void writeBlock(Source source, MemoryBlock block) throws IOException {
        finishRenames();
        SegmentWriter writer = prepareWriter(source, block.extent().firstIndex());
        writer.appendBlock(context.header, block, resources.getBlockBuffer(block));
        putSegment(writer.createView());
    }

    private SegmentWriter prepareWriter(Source source, long index) throws IOException {
        SegmentWriter writer = writers.get(source);
        if (writer == null || !writer.canAppend(index, context.options.segmentBytes(), resources.getMaxIndexBytes())) {
            sealSegment(source);
            writer = createWriter();
            writers.put(source, writer);
            isDirectoryDirty = true;
        }
        return writer;
    }

    private void sealSegment(Source source) throws IOException {
        SegmentWriter writer = writers.get(source);
        if (writer == null || writer.isEmpty()) {
            return;
        }
        Segment sealed = sealFile(writer);
        removeSegment(writer.createView());
        putSegment(sealed);
    }

    /** Creates the files of open segments again that another process has deleted. Their descriptors still hold the bytes. */
    void restoreMissingFiles() throws IOException {
        for (SegmentWriter writer : writers.values()) {
            restoreIfMissing(writer);
        }
    }

    private void restoreIfMissing(SegmentWriter writer) throws IOException {
        FileName name = replica.getFileName(FileName.Kind.OPEN, writer.getFileId());
        try {
            context.disk.openForReading(name.toString()).close();
        } catch (NoSuchFileException e) {
            LoggerFactory.getLogger(HistoryWriter.class)
                    .error("{} was deleted while it was open, and is written again", name);
            restoreFile(writer, name);
        }
    }

    private void restoreFile(SegmentWriter writer, FileName name) throws IOException {
        try (DiskFile copy = context.disk.open(name.toString(), Disk.Mode.WRITE)) {
            FileBytes.copyBytes(writer.getFile(), 0, copy);
        } catch (DiskFullException e) {
            context.disk.delete(name.toString());
            throw e;
        }
        context.disk.syncDirectory();
        unusedHandles.add(writer.getFile());
        writer.replaceFile(context.openFiles.openFile(name, Disk.Mode.WRITE));
        if (writers.containsValue(writer) && !writer.isEmpty()) {
            putSegment(writer.createView());
        }
    }

    /** The fsync precedes the rename, so a file with a sealed name is complete after any crash. */
    private Segment sealFile(SegmentWriter writer) throws IOException {
        restoreIfMissing(writer);
        Segment sealed = writer.seal();
        context.disk.rename(
                replica.getFileName(FileName.Kind.OPEN, writer.getFileId()).toString(),
                sealed.getFileName(replica).toString());
        isDirectoryDirty = true;
        return sealed;
    }

    private SyncPoint.FilePrefix syncSegment(Source source) throws IOException {
        SegmentWriter writer = writers.get(source);
        return writer == null ? SyncPoint.FilePrefix.NONE : writer.sync();
    }

    private void syncDirectory() throws IOException {
        if (isDirectoryDirty) {
            context.disk.syncDirectory();
            isDirectoryDirty = false;
        }
    }

    private void putSegment(Segment segment) {
        segments.put(segment.extent().firstIndex(), segment);
    }

    private void removeSegment(Segment segment) {
        segments.remove(segment.extent().firstIndex());
        Segment.OpenState open = segment.open();
        if (open != null) {
            writers.values().removeIf(writer -> writer.getFileId() == segment.fileId());
            unusedHandles.add(open.file());
        }
    }
}
