package io.fencelog.storage.wal;

import io.fencelog.protocol.TimeSource;
import io.fencelog.storage.disk.DiskFullException;
import io.fencelog.storage.file.FileIds;
import io.fencelog.storage.file.FileName;
import io.fencelog.storage.file.StorageContext;
import io.fencelog.storage.file.TaskRunner;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;

/** The event loop's side of the log: it numbers writes, hands them over by reference and tracks their durability. */
public final class WriteAheadLog {

    /** After this long without a write, a marker makes damage to the last frame distinguishable from a torn write. */
    private static final int MARKER_DELAY_MILLIS = 100;

    /** The heap size of the objects that hold one queued entry, beyond its encoded size. */
    private static final int RECORD_OVERHEAD_BYTES = 144;

    private static final WalRecord MARKER = WalRecord.ofNumber(WalRecord.Type.MARKER, 0, 0);

    private final WalWriter writer;
    private final TaskRunner runner;
    private final TimeSource time;
    private final Consumer<FileName> releaseListener;
    private final AtomicBoolean isWriteScheduled = new AtomicBoolean();
    private final Queue<SubmittedGroup> submittedGroups = new ArrayDeque<>();
    private final Queue<Waiter> waiters = new ArrayDeque<>();
    private List<WalRecord> group = new ArrayList<>();
    private long groupBytes;
    private long submittedBytes;
    private long lastWriteId;
    private long lastReplicaWriteId;
    private long markerWriteId;
    private long lastFlushMillis;
    private long lastFrameMillis = Long.MIN_VALUE;
    private WalProgress progress;

    private record SubmittedGroup(long lastWriteId, long bytes, long submitMillis) {}

    private record Waiter(long writeId, Runnable callback) {}

    /** {@code releaseListener} receives each file that recovery no longer needs. */
    public WriteAheadLog(WalWriter writer, TaskRunner runner, TimeSource time, Consumer<FileName> releaseListener) {
        this.writer = writer;
        this.runner = runner;
        this.time = time;
        this.releaseListener = releaseListener;
        progress = writer.getProgress();
    }

    /** Adds {@code record} to the current group and returns its write ID. */
    public long append(WalRecord record) {
        group.add(record);
        groupBytes += record.getEncodedBytes() + RECORD_OVERHEAD_BYTES;
        lastWriteId++;
        lastReplicaWriteId = switch (record.type()) {
            case ENTRY, REWRITTEN_ENTRY, MANIFEST, RESET, DELETE_SHARD -> lastWriteId;
            case MARKER, NODE_VALUE, BOOT, RELEASE, MARKER_FILE -> lastReplicaWriteId;
        };
        return lastWriteId;
    }

    public long getLastReplicaWriteId() {
        return lastReplicaWriteId;
    }

    /** Runs {@code callback} once the write that was just appended, and so every earlier one, is durable. */
    public void runWhenDurable(Runnable callback) {
        waiters.add(new Waiter(lastWriteId, callback));
    }

    public void flush() {
        if (submitGroup()) {
            scheduleWrite();
        }
    }

    /**
     * Writes the first records on the calling thread, and returns whether they are durable. On a full disk they stay
     * queued, ahead of all later writes.
     *
     * @throws IOException if the write of a frame fails, also for lack of space: its records have left the queue
     */
    public boolean flushAtStartup() throws IOException {
        submitGroup();
        writeQueuedFrames();
        writer.takeReleasedFiles().forEach(releaseListener);
        onProgress(writer.getProgress());
        return !writer.hasQueuedRecords();
    }

    /** Drops the writes since the last flush, as a crash would. Only {@link #stop} may follow. */
    public void dropUnflushedWrites() {
        group.clear();
    }

    /** Completes once all writes are durable. */
    public CompletableFuture<Void> stop() {

        submitGroup();
        return runner.stop(() -> {
            if (!writeQueuedFrames()) {
                throw new DiskFullException("the next WAL file", null);
            }
            writer.enqueueGroup(List.of(MARKER));
            writer.writeFrame();
        });
    }

    public void tick(long nowMillis) {
        if (getLagMillis() >= StorageContext.RETRY_MILLIS) {
            scheduleWrite();
        }
        if (lastWriteId != markerWriteId
                && lastWriteId == progress.durableWriteId()
                && nowMillis - lastFlushMillis >= MARKER_DELAY_MILLIS) {
            markerWriteId = append(MARKER);
        }
    }

    public WalProgress getProgress() {
        return progress;
    }

    public long getBacklogBytes() {
        return groupBytes + submittedBytes;
    }

    public long getLagMillis() {
        SubmittedGroup oldest = submittedGroups.peek();
        return oldest == null ? 0 : time.getMonotonicMillis() - oldest.submitMillis;
    }

    /** Returns the part of {@link #getLagMillis} in which no frame became durable. */
    public long getStallMillis() {
        SubmittedGroup oldest = submittedGroups.peek();
        return oldest == null ? 0 : time.getMonotonicMillis() - Math.max(oldest.submitMillis, lastFrameMillis);
    }

    /** Returns whether no file can follow the head until one is released or allocated. */
    public boolean isOutOfFiles() {
        return countAvailableFiles() <= 0;
    }

    /** Returns the number of files that can follow the head without an allocation. */
    public int countAvailableFiles() {
        return progress.spareFileCount() + writer.files.getFreeCount();
    }

    void addSpareFile(WalFile file, Runnable callback) {
        runner.execute(
                () -> {
                    writer.addSpareFile(file);
                    publishProgress();
                    scheduleWrite();
                },
                callback);
    }

    /** Thread-safe. */
    private void scheduleWrite() {
        if (!isWriteScheduled.getAndSet(true)) {
            runner.execute(this::writeNextFrame);
        }
    }

    /** Runs on the WAL executor. */
    private void publishProgress() {
        WalProgress latest = writer.getProgress();
        List<FileName> releasedFiles = writer.takeReleasedFiles();
        runner.postCompletion(() -> {
            releasedFiles.forEach(releaseListener);
            onProgress(latest);
        });
    }

    /** Runs on the WAL executor. One frame per task, so that constant load cannot starve the delivery of a new file. */
    private void writeNextFrame() throws IOException {
        isWriteScheduled.set(false);
        if (writer.hasQueuedRecords()) {
            boolean isWritten = writer.writeFrame();
            publishProgress();
            if (isWritten && writer.hasQueuedRecords()) {
                scheduleWrite();
            }
        }
    }

    /** Returns false if records remain queued, because there is no space for another file. */
    private boolean writeQueuedFrames() throws IOException {
        while (writer.hasQueuedRecords()) {
            if (!writer.writeFrame() && !tryAllocateFile()) {
                return false;
            }
        }
        return true;
    }

    private boolean tryAllocateFile() throws IOException {
        WalFiles.Allocation allocation = writer.files.new Allocation(FileIds.Creator.WAL_WRITER);
        try {
            for (boolean isComplete = false; !isComplete; ) {
                isComplete = allocation.extendFile();
            }
            return true;
        } catch (DiskFullException e) {
            LoggerFactory.getLogger(WriteAheadLog.class).warn("writes wait for free space: {}", e.getMessage());
            return false;
        }
    }

    private boolean submitGroup() {
        if (group.isEmpty()) {
            return false;
        }
        lastFlushMillis = time.getMonotonicMillis();
        submittedGroups.add(new SubmittedGroup(lastWriteId, groupBytes, lastFlushMillis));
        submittedBytes += groupBytes;
        writer.enqueueGroup(group);
        group = new ArrayList<>();
        groupBytes = 0;
        return true;
    }

    private void onProgress(WalProgress latest) {
        if (latest.writtenBytes() != progress.writtenBytes()) {
            lastFrameMillis = time.getMonotonicMillis();
        }
        progress = latest;
        while (!submittedGroups.isEmpty() && submittedGroups.element().lastWriteId <= latest.durableWriteId()) {
            submittedBytes -= submittedGroups.remove().bytes;
        }
        while (!waiters.isEmpty() && waiters.element().writeId <= latest.durableWriteId()) {
            waiters.remove().callback.run();
        }
    }
}
