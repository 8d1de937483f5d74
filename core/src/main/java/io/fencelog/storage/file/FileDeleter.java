package io.fencelog.storage.file;

import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.DiskFile;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Deletes files one at a time, because a burst of unlinks and discards delays the WAL. Event loop only. */
public final class FileDeleter {
    /** The pause before the only queued file; a longer queue shortens it, so deletion keeps up with any write rate. */
    private static final int INTERVAL_MILLIS = 200;

    private static final int STEP_INTERVAL_MILLIS = 50;

    /** The most of a snapshot that one step frees, in units of {@code ioBytes}. No other file can be as large. */
    private static final int STEP_WRITES = 32;

    private final Disk disk;
    private final TaskRunner reader;
    private final TaskRunner writer;
    private final long stepBytes;
    private final Queue<FileName> queue = new ArrayDeque<>();
    private final Queue<Waiter> waiters = new ArrayDeque<>();
    private long queuedTotal;

    /** A file that has left the queue and is partly freed. */
    private @Nullable FileName unfinishedFile;

    private boolean isDeleting;
    private long lastStartMillis;

    private record Waiter(long queuedTotal, Runnable callback) {}

    FileDeleter(Disk disk, TaskRunner reader, TaskRunner writer, int ioBytes) {
        this.disk = disk;
        this.reader = reader;
        this.writer = writer;
        stepBytes = (long) STEP_WRITES * ioBytes;
    }

    /** Queues a file that no later read will use. Reads that are already submitted still find it. */
    public void deleteLater(FileName name) {
        queue.add(name);
        queuedTotal++;
    }

    /** Runs {@code callback} once the files queued so far are durably deleted, and the reads submitted so far have ended. */
    public void runAfterDeletions(Runnable callback) {
        waiters.add(new Waiter(queuedTotal, callback));
    }

    /** Deletes the queued files durably. Blocks; for offline tools only. */
    public void deleteQueuedFiles() throws IOException {
        while (!queue.isEmpty()) {
            disk.delete(queue.remove().toString());
        }
        disk.syncDirectory();
    }

    public void tick(long nowMillis) {
        if (isDeleting) {
            return;
        }
        if (unfinishedFile != null) {
            if (nowMillis - lastStartMillis >= STEP_INTERVAL_MILLIS) {
                startStep(unfinishedFile, nowMillis);
            }
        } else if (!waiters.isEmpty() && waiters.element().queuedTotal <= queuedTotal - queue.size()) {
            Runnable callback = waiters.remove().callback;
            runAfterReads(
                    () -> {
                        disk.syncDirectory();
                        return true;
                    },
                    isSynced -> callback.run());
        } else if (!queue.isEmpty() && nowMillis - lastStartMillis >= INTERVAL_MILLIS / queue.size()) {
            startStep(queue.remove(), nowMillis);
        }
    }

    private void startStep(FileName name, long nowMillis) {
        lastStartMillis = nowMillis;
        runAfterReads(() -> shrinkOrDelete(name), isDeleted -> unfinishedFile = isDeleted ? null : name);
    }

    /** Returns whether the file is deleted. */
    private boolean shrinkOrDelete(FileName name) throws IOException {
        long fileBytes = name.kind() == FileName.Kind.SNAPSHOT ? getFileBytes(name) : 0;
        if (fileBytes <= stepBytes) {
            disk.delete(name.toString());
            return true;
        }
        try (DiskFile file = disk.open(name.toString(), Disk.Mode.WRITE)) {
            file.truncate(fileBytes - stepBytes);
        }
        return false;
    }

    private long getFileBytes(FileName name) throws IOException {
        try (DiskFile file = disk.open(name.toString(), Disk.Mode.READ)) {
            return file.getSize();
        } catch (NoSuchFileException e) {
            return 0;
        }
    }

    /** The reader is serial, so passing through its queue waits for every read that refers to a queued file. */
    private <T> void runAfterReads(TaskRunner.IoSupplier<T> task, Consumer<T> callback) {
        isDeleting = true;
        reader.execute(() -> writer.submit(task, result -> {
            isDeleting = false;
            callback.accept(result);
        }));
    }
}
