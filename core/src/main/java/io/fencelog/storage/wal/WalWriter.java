package io.fencelog.storage.wal;

import io.fencelog.protocol.TimeSource;
import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.file.CommitLoad;
import io.fencelog.storage.file.FileIds;
import io.fencelog.storage.file.FileName;
import io.fencelog.storage.file.StorageOptions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;

/**
 * Copies records into frames and fsyncs them. After start-up, only the WAL executor calls it, except for {@link
 * #enqueueGroup}.
 *
 * <p>{@link WalReader} relies on two invariants: at most one frame is not fsynced, and files are used in the order of
 * their IDs.
 */
public final class WalWriter {
    final WalFiles files;
    private final TimeSource time;
    private final CommitLoad load;
    private final FrameFormat format;
    private final int generation;
    private final ByteBuffer frame;
    private final RecordQueue records;
    private final NavigableMap<Long, WalFile> liveFiles = new TreeMap<>();
    private final Queue<WalFile> spareFiles = new ArrayDeque<>();
    private final List<FileName> releasedFiles = new ArrayList<>();
    private final Map<Long, Long> firstWriteIdsBySequence = new HashMap<>();
    private long lastFileId;
    private long headSequence;
    private int headPosition;
    private long headFirstWriteId = 1;
    private long writtenBytes;

    /** Continues the log that {@link WalReader} found. Blocks, and creates no file. */
    public WalWriter(
            WalFiles files,
            WalLayout layout,
            FrameFormat format,
            int generation,
            StorageOptions options,
            TimeSource time,
            CommitLoad load)
            throws IOException {
        this.files = files;
        this.format = format;
        this.generation = generation;
        this.time = time;
        this.load = load;
        frame = files.allocateBuffer(
                (int) Math.min(FrameFormat.MAX_FRAME_BYTES, Disk.alignToPage(options.walFileBytes() / 4)));
        records = new RecordQueue(layout.oldestSequence());
        // After damage the log continues beyond every sequence of an earlier boot. The skipped ones keep the damage
        // evident until its files are released, and a frame that becomes readable again can never pass as the newest.
        headSequence = layout.isIntact() ? layout.headSequence() : (long) generation << Integer.SIZE;
        headPosition = layout.isIntact() ? layout.headPosition() : 0;
        writtenBytes = layout.liveBytes();
        for (Map.Entry<Long, FileName> live : layout.liveFiles().entrySet()) {
            WalFile file = files.openFile(live.getValue());
            // A killed process may have left a complete frame without its fsync. Recovery has used that frame.
            file.file().sync();
            // A release before 1e01aa45 allocated only one page after the last frame of a sparse file. The file ends
            // with that page, so that no write can run out of space.
            boolean isSparseHead = file.isSparse() && live.getKey() == headSequence;
            liveFiles.put(live.getKey(), isSparseHead ? file.limitTo(headPosition + Disk.PAGE_BYTES) : file);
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

    void addSpareFile(WalFile file) throws IOException {
        if (file.name().getFileId() < lastFileId || file.isSparse()) {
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
        long secondSequence = liveFiles.size() < 2 ? headSequence : liveFiles.higherKey(liveFiles.firstKey());
        return new WalProgress(
                records.getCopiedWriteId(),
                writtenBytes,
                headSequence,
                headFirstWriteId,
                secondSequence,
                firstWriteIdsBySequence.getOrDefault(secondSequence, WalProgress.getReplayedWriteId(secondSequence)),
                liveFiles.size(),
                spareFiles.size(),
                reserveFileCount);
    }

    /** Returns the files that the log has released since the last call. */
    List<FileName> takeReleasedFiles() {
        List<FileName> names = List.copyOf(releasedFiles);
        releasedFiles.clear();
        return names;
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
        if (availableBytes > 0) {
            writeFrame(head, availableBytes);
        }
        return availableBytes > 0;
    }

    /** The pool prepares files off the commit path, unless it is late or does not run. */
    private void ensureSpareFile() throws IOException {
        Optional<WalFile> file =
                spareFiles.isEmpty() ? files.reuseFreeFile(FileIds.Creator.WAL_WRITER) : Optional.empty();
        if (file.isPresent()) {
            addSpareFile(file.get());
        }
    }

    private void writeFrame(WalFile head, int maxBytes) throws IOException {
        FrameFormat.Header header = encodeFrame(head, maxBytes);
        long startNanos = time.getMonotonicNanos();
        head.file().write(frame, headPosition);
        head.file().sync();
        long durationNanos = time.getMonotonicNanos() - startNanos;
        load.onFrameSynced(durationNanos, header.payloadBytes());
        advanceHead(header);
        while (liveFiles.firstKey() < records.getOldestSequence()) {
            firstWriteIdsBySequence.remove(liveFiles.firstKey());
            releaseFile(liveFiles.pollFirstEntry().getValue());
        }
    }

    private FrameFormat.Header encodeFrame(WalFile head, int maxBytes) {
        frame.clear().limit(Math.min(frame.capacity(), maxBytes)).position(FrameFormat.HEADER_BYTES);
        int continuedBytes = records.copyRecords(frame);
        int endPosition = headPosition + (int) Disk.alignToPage(frame.position());
        boolean isLastFrame = endPosition == head.fileBytes();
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
        return header;
    }

    private void advanceHead(FrameFormat.Header written) {
        headPosition = written.getEndPosition();
        writtenBytes += headPosition - written.position();
        if (written.nextFileId() != 0) {
            liveFiles.put(++headSequence, spareFiles.remove());
            headPosition = 0;
            headFirstWriteId = records.getFirstUnstartedWriteId();
            firstWriteIdsBySequence.put(headSequence, headFirstWriteId);
        }
    }

    private void releaseFile(WalFile file) throws IOException {
        files.closeFile(file);
        releasedFiles.add(file.name());
    }
}
