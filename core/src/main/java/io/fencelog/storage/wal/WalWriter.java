package io.fencelog.storage.wal;

import io.fencelog.protocol.TimeSource;
import io.fencelog.storage.StorageOptions;
import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.DiskFullException;
import io.fencelog.storage.file.DiskPacer;
import io.fencelog.storage.file.EntryLocation;
import io.fencelog.storage.file.FileIds;
import io.fencelog.storage.file.FileName;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Copies records into frames and fsyncs them. After start-up, only the WAL executor calls it, except for {@link
 * #enqueueGroup}.
 *
 * <p>{@link WalReader} relies on two invariants: at most one frame is not fsynced, and files are used in the order of
 * their IDs.
 *
 * <p>Each write to a sparse file also allocates the page after its frame. When space runs out, that page takes the file's
 * last frame, and the log continues in a file of the reserve.
 */
public final class WalWriter {
    /** The number of frames over which their entry data is averaged. */
    private static final int AVERAGED_FRAMES = 64;

    /** Frames stop being dense at this fraction of {@code denseFrameBytes}. */
    private static final double HYSTERESIS = 0.25;

    final WalFiles files;
    private final StorageOptions options;
    private final TimeSource time;
    private final DiskPacer pacer;
    private final FrameFormat format;
    private final int generation;
    private final ByteBuffer frame;
    private final RecordQueue records;
    private final NavigableMap<Long, WalFile> liveFiles = new TreeMap<>();
    private final Queue<WalFile> spareFiles = new ArrayDeque<>();
    private final List<EntryLocation> locations = new ArrayList<>();
    private final List<FileName> releasedFiles = new ArrayList<>();
    private long lastFileId;
    private long headSequence;
    private int headPosition;
    private long headFirstWriteId = 1;
    private long writtenBytes;
    private long denseBytes;
    private double averageEntryBytes;
    private boolean isDense;

    /** Continues the log that {@link WalReader} found. Blocks, and creates no file. */
    public WalWriter(
            WalFiles files,
            WalLayout layout,
            FrameFormat format,
            int generation,
            StorageOptions options,
            TimeSource time,
            DiskPacer pacer)
            throws IOException {
        this.files = files;
        this.format = format;
        this.generation = generation;
        this.options = options;
        this.time = time;
        this.pacer = pacer;
        frame = files.allocateBuffer(
                (int) Math.min(FrameFormat.MAX_FRAME_BYTES, Disk.alignToPage(options.walFileBytes() / 4))
                        + Disk.PAGE_BYTES);
        records = new RecordQueue(layout.oldestSequence(), options.getMinReferencedBytes());
        // After damage the log continues beyond every sequence of an earlier boot. The skipped ones keep the damage
        // evident until its files are released, and a frame that becomes readable again can never pass as the newest.
        headSequence = layout.isIntact() ? layout.headSequence() : (long) generation << Integer.SIZE;
        headPosition = layout.isIntact() ? layout.headPosition() : 0;
        writtenBytes = layout.liveBytes();
        for (Map.Entry<Long, FileName> live : layout.liveFiles().entrySet()) {
            WalFile file = files.openFile(live.getValue());
            // A killed process may have left a complete frame without its fsync. Recovery has used that frame.
            file.file().sync();
            liveFiles.put(live.getKey(), file);
        }
        for (FileName name : layout.spareFiles()) {
            if (name.kind() == FileName.Kind.FREE || name.kind() == FileName.Kind.RECYCLED_WAL) {
                files.addFreeFile(name);
            } else {
                addSpareFile(files.openFile(name));
            }
        }
    }

    /** Queues a non-empty group. Thread-safe. */
    void enqueueGroup(List<WalRecord> group) {
        records.addGroup(group);
    }

    boolean hasQueuedRecords() {
        return !records.isEmpty();
    }

    /** An fsync takes longer in a sparse file, so only dense frames are written to one. */
    void addSpareFile(WalFile file) throws IOException {
        if (file.name().getFileId() < lastFileId || (file.isSparse() && !isDense)) {
            releaseFile(file);
            return;
        }
        lastFileId = file.name().getFileId();
        if (liveFiles.putIfAbsent(headSequence, file) != null) {
            spareFiles.add(file);
        }
    }

    WalProgress getProgress() {
        int reserveFileCount = 0;
        for (WalFile file : liveFiles.values()) {
            reserveFileCount += file.isReferable() ? 0 : 1;
        }
        for (WalFile file : spareFiles) {
            reserveFileCount += file.isReferable() ? 0 : 1;
        }
        WalFile head = liveFiles.get(headSequence);
        return new WalProgress(
                records.getCopiedWriteId(),
                writtenBytes,
                denseBytes,
                headSequence,
                headFirstWriteId,
                liveFiles.size(),
                spareFiles.size(),
                reserveFileCount,
                isDense,
                isDense && head != null && head.isReferable());
    }

    /** Returns a task for the event loop that reports the entries and files since the last call. */
    Consumer<WalListener> takeEvents() {
        List<EntryLocation> located = drainList(locations);
        List<FileName> released = drainList(releasedFiles);
        return listener -> {
            for (EntryLocation location : located) {
                listener.onEntryLocated(location);
            }
            for (FileName name : released) {
                listener.onFileReleased(name);
            }
        };
    }

    /** Writes and fsyncs as many queued records as fit in one frame; returns false if there is no record or no space. */
    boolean writeFrame() throws IOException {
        if (records.isEmpty()) {
            return false;
        }
        WalFile head = liveFiles.get(headSequence);
        if (head == null || head.fileBytes() - headPosition <= Disk.PAGE_BYTES) {
            ensureSpareFile();
            head = liveFiles.get(headSequence);
        }
        if (head == null) {
            return false;
        }
        // The frame that fills a file names its successor, so that a missing newest file is detected.
        int availableBytes = head.fileBytes() - headPosition - (spareFiles.isEmpty() ? Disk.PAGE_BYTES : 0);
        return availableBytes > 0 && (tryWriteFrame(head, availableBytes) || tryWriteFrame(head, Disk.PAGE_BYTES));
    }

    /** The pool prepares files off the commit path, unless it is late or does not run. */
    private void ensureSpareFile() throws IOException {
        Optional<WalFile> file =
                spareFiles.isEmpty() ? files.reuseFreeFile(FileIds.Creator.WAL_WRITER, false) : Optional.empty();
        if (file.isPresent()) {
            addSpareFile(file.get());
        }
    }

    /** Returns false if {@code head} is sparse and space ran out. */
    private boolean tryWriteFrame(WalFile head, int maxBytes) throws IOException {
        FrameFormat.Header header = encodeFrame(head, maxBytes);
        long startNanos = time.getMonotonicNanos();
        try {
            head.file().write(frame, headPosition);
        } catch (DiskFullException e) {
            if (!head.isSparse()) {
                throw e;
            }
            records.undoCopy();
            endDenseFrames();
            ensureSpareFile();
            return false;
        }
        head.file().sync();
        long durationNanos = time.getMonotonicNanos() - startNanos;
        options.syncNanosListener().accept(durationNanos);
        pacer.onFrameSynced(durationNanos, header.payloadBytes());
        advanceHead(head, header);
        locateEntries(head, header.position());
        records.commitCopy();
        while (liveFiles.firstKey() < records.getOldestSequence()) {
            releaseFile(liveFiles.pollFirstEntry().getValue());
        }
        return true;
    }

    private FrameFormat.Header encodeFrame(WalFile head, int maxBytes) {
        frame.clear()
                .limit(Math.min(frame.capacity() - Disk.PAGE_BYTES, maxBytes))
                .position(FrameFormat.HEADER_BYTES);
        int continuedBytes = records.copyRecords(frame);
        int endPosition = headPosition + (int) Disk.alignToPage(frame.position());
        boolean isLastFrame = endPosition == head.fileBytes() || (head.isSparse() && !isDense && !spareFiles.isEmpty());
        FrameFormat.Header header = new FrameFormat.Header(
                generation,
                headPosition,
                headSequence,
                records.getOldestSequence(),
                isLastFrame ? spareFiles.element().name().getFileId() : 0,
                isLastFrame ? endPosition : head.fileBytes(),
                frame.position() - FrameFormat.HEADER_BYTES,
                continuedBytes);
        format.forFile(head.name()).encode(header, frame);
        if (head.isSparse() && !isLastFrame) {
            frame.limit(frame.limit() + Disk.PAGE_BYTES);
        }
        return header;
    }

    /** Handles the entries of the frame that was just fsynced. */
    private void locateEntries(WalFile head, int framePosition) throws IOException {
        int entryBytes = 0;
        for (RecordQueue.CopiedEntry entry : records.getCopiedEntries()) {
            entryBytes += entry.record().data().length;
            if (isDense && head.isReferable()) {
                locations.add(entry.locateIn(head.name().getFileId(), framePosition));
            }
        }
        averageEntryBytes += (entryBytes - averageEntryBytes) / AVERAGED_FRAMES;
        double minBytes = HYSTERESIS * options.denseFrameBytes();
        if (averageEntryBytes >= options.denseFrameBytes()) {
            isDense = true;
        } else if (isDense && averageEntryBytes < minBytes) {
            endDenseFrames();
        }
        denseBytes += isDense && entryBytes >= minBytes ? entryBytes : 0;
    }

    private void endDenseFrames() throws IOException {
        isDense = false;
        averageEntryBytes = 0;
        for (WalFile file : List.copyOf(spareFiles)) {
            if (file.isSparse()) {
                spareFiles.remove(file);
                releaseFile(file);
            }
        }
    }

    private void advanceHead(WalFile head, FrameFormat.Header written) throws IOException {
        headPosition = written.getEndPosition();
        writtenBytes += headPosition - written.position();
        if (head.isSparse() && headPosition == head.fileBytes()) {
            // Every page is allocated now.
            head.file().truncate(headPosition);
        }
        if (written.nextFileId() != 0) {
            liveFiles.put(++headSequence, spareFiles.remove());
            headPosition = 0;
            headFirstWriteId = records.getFirstUnstartedWriteId();
        }
    }

    private void releaseFile(WalFile file) throws IOException {
        files.closeFile(file);
        releasedFiles.add(file.name());
    }

    private static <T> List<T> drainList(List<T> list) {
        List<T> elements = list.isEmpty() ? List.of() : List.copyOf(list);
        list.clear();
        return elements;
    }
}
