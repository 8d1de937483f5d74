package io.fencelog.storage.wal;

import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.DiskFullException;
import io.fencelog.storage.file.FileName;
import io.fencelog.storage.file.StorageContext;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;

/**
 * Copies records into frames and fsyncs them. After start-up, only the WAL executor calls it, except for {@link
 * #enqueueGroup}.
 *
 * <p>Invariant: at most one frame is not fsynced. {@link WalReader} relies on it to tell damage from a torn write.
 *
 * <p>An archive may be sparse, so each write to one also allocates the page after its frame. When space runs out, that
 * page takes the archive's last frame, and the log continues in a spare file.
 */
final class WalWriter {
    private final StorageContext context;
    private final FrameFormat format;
    private final int generation;
    private final ByteBuffer frame;
    private final RecordQueue records;
    private final Archiver archiver;
    private final NavigableMap<Long, WalFile> liveFiles = new TreeMap<>();
    private final Queue<WalFile> spareFiles = new ArrayDeque<>();
    private long headSequence;
    private int headPosition;
    private long headFirstWriteId = 1;
    private long writtenBytes;

    WalWriter(StorageContext context, FrameFormat format, int generation, WalLayout layout, Archiver archiver)
            throws IOException {
        this.context = context;
        this.format = format;
        this.generation = generation;
        this.archiver = archiver;
        frame = context.disk.allocateBuffer(
                (int) Math.min(FrameFormat.MAX_FRAME_BYTES, Disk.alignToPage(context.options.walFileBytes() / 4))
                        + Disk.PAGE_BYTES);
        records = new RecordQueue(layout.oldestSequence(), context.options.getMinReferencedBytes());
        // After damage the log continues beyond every sequence of an earlier boot. The skipped ones keep the damage
        // evident until its files are released, and a frame that becomes readable again can never pass as the newest.
        headSequence = layout.isIntact() ? layout.headSequence() : (long) generation << Integer.SIZE;
        headPosition = layout.isIntact() ? layout.headPosition() : 0;
        writtenBytes = layout.liveBytes();
        for (Map.Entry<Long, FileName> live : layout.liveFiles().entrySet()) {
            WalFile file = WalFile.open(context, live.getValue());
            // A killed process may have left a complete frame without its fsync. Recovery has used that frame.
            file.file().sync();
            liveFiles.put(live.getKey(), file);
        }
        for (FileName name : layout.spareFiles()) {
            addFile(WalFile.open(context, name));
        }
    }

    /** Queues a non-empty group. Thread-safe. */
    void enqueueGroup(List<WalRecord> group) {
        records.addGroup(group);
    }

    boolean hasQueuedRecords() {
        return !records.isEmpty();
    }

    void addFile(WalFile file) {
        if (liveFiles.putIfAbsent(headSequence, file) != null) {
            spareFiles.add(file);
        }
    }

    void addArchive(WalFile archive) throws IOException {
        archiver.addArchive(archive);
    }

    /** Closes and returns the spare files beyond {@code keptCount}. */
    List<FileName> removeSpareFiles(int keptCount) throws IOException {
        List<FileName> names = new ArrayList<>();
        while (spareFiles.size() > keptCount) {
            WalFile file = spareFiles.remove();
            context.closeFile(file.file());
            names.add(file.name());
        }
        return names;
    }

    WalProgress getProgress() {
        int pooledFileCount = spareFiles.size();
        for (WalFile file : liveFiles.values()) {
            pooledFileCount += file.isArchive() ? 0 : 1;
        }
        WalFile head = liveFiles.get(headSequence);
        return new WalProgress(
                records.getCopiedWriteId(),
                writtenBytes,
                headSequence,
                headFirstWriteId,
                liveFiles.size(),
                spareFiles.size(),
                pooledFileCount,
                head != null && head.isArchive(),
                archiver.needsArchive());
    }

    /** Writes and fsyncs as many queued records as fit in one frame; returns false if there is no record or no space. */
    boolean writeFrame() throws IOException {
        WalFile head = liveFiles.get(headSequence);
        if (head == null || records.isEmpty()) {
            return false;
        }
        // The frame that fills a file names its successor, so that a missing newest file is detected.
        int availableBytes = head.fileBytes() - headPosition - (spareFiles.isEmpty() ? Disk.PAGE_BYTES : 0);
        return availableBytes > 0 && (tryWriteFrame(head, availableBytes) || tryWriteFrame(head, Disk.PAGE_BYTES));
    }

    /** Returns false, and ends archiving, if {@code head} is an archive and space ran out. */
    private boolean tryWriteFrame(WalFile head, int maxBytes) throws IOException {
        Queue<WalFile> successors =
                archiver.getPreparedArchives().isEmpty() ? spareFiles : archiver.getPreparedArchives();
        FrameFormat.Header header = encodeFrame(head, maxBytes, successors);
        long startNanos = context.time.getMonotonicNanos();
        try {
            head.file().write(frame, headPosition);
        } catch (DiskFullException e) {
            if (!head.isArchive()) {
                throw e;
            }
            records.undoCopy();
            archiver.deactivate();
            return false;
        }
        head.file().sync();
        context.options.syncNanosListener().accept(context.time.getMonotonicNanos() - startNanos);

        advanceHead(header, successors);
        archiver.onFrameSynced(head, header.position(), records.getCopiedEntries());
        records.commitCopy();
        releaseOldFiles();
        return true;
    }

    private FrameFormat.Header encodeFrame(WalFile head, int maxBytes, Queue<WalFile> successors) {
        frame.clear()
                .limit(Math.min(frame.capacity() - Disk.PAGE_BYTES, maxBytes))
                .position(FrameFormat.HEADER_BYTES);
        int continuedBytes = records.copyRecords(frame);
        int endPosition = headPosition + (int) Disk.alignToPage(frame.position());
        boolean isLastFrame =
                endPosition == head.fileBytes() || (head.isArchive() && !archiver.isActive() && !spareFiles.isEmpty());
        FrameFormat.Header header = new FrameFormat.Header(
                generation,
                headPosition,
                headSequence,
                records.getOldestSequence(),
                isLastFrame ? successors.element().name().getFileId() : 0,
                isLastFrame ? endPosition : head.fileBytes(),
                frame.position() - FrameFormat.HEADER_BYTES,
                continuedBytes);
        format.forFile(head.name()).encode(header, frame);
        if (head.isArchive() && !isLastFrame) {
            frame.limit(frame.limit() + Disk.PAGE_BYTES);
        }
        return header;
    }

    private void advanceHead(FrameFormat.Header written, Queue<WalFile> successors) {
        headPosition = written.getEndPosition();
        writtenBytes += headPosition - written.position();
        if (written.nextFileId() != 0) {
            liveFiles.put(++headSequence, successors.remove());
            headPosition = 0;
            headFirstWriteId = records.getFirstUnstartedWriteId();
        }
    }

    private void releaseOldFiles() throws IOException {
        while (liveFiles.firstKey() < records.getOldestSequence()) {
            WalFile file = liveFiles.pollFirstEntry().getValue();
            if (file.isArchive()) {
                archiver.releaseArchive(file);
            } else {
                spareFiles.add(file);
            }
        }
    }
}
