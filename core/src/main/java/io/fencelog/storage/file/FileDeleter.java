package io.fencelog.storage.file;

import io.fencelog.storage.disk.Disk;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;

/** Deletes files one at a time, because a burst of unlinks and discards delays the WAL. Event loop only. */
public final class FileDeleter {
    /** The pause before the only queued file; a longer queue shortens it, so deletion keeps up with any write rate. */
    private static final int INTERVAL_MILLIS = 200;

    private final Disk disk;
    private final TaskRunner reader;
    private final TaskRunner writer;
    private final Queue<FileName> queue = new ArrayDeque<>();
    private final Queue<Waiter> waiters = new ArrayDeque<>();
    private long queuedTotal;
    private boolean isDeleting;
    private long lastStartMillis;

    private record Waiter(long queuedTotal, Runnable callback) {}

    FileDeleter(Disk disk, TaskRunner reader, TaskRunner writer) {
        this.disk = disk;
        this.reader = reader;
        this.writer = writer;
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
        if (!waiters.isEmpty() && waiters.element().queuedTotal <= queuedTotal - queue.size()) {
            runAfterReads(disk::syncDirectory, waiters.remove().callback);
        } else if (!queue.isEmpty() && nowMillis - lastStartMillis >= INTERVAL_MILLIS / queue.size()) {
            lastStartMillis = nowMillis;
            FileName name = queue.remove();
            runAfterReads(() -> disk.delete(name.toString()), () -> {});
        }
    }

    /** The reader is serial, so passing through its queue waits for every read that refers to a queued file. */
    private void runAfterReads(TaskRunner.IoTask task, Runnable callback) {
        isDeleting = true;
        reader.execute(() -> writer.execute(task, () -> {
            isDeleting = false;
            callback.run();
        }));
    }
}
