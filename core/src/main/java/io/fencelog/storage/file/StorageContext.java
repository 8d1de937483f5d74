package io.fencelog.storage.file;

import io.fencelog.protocol.TimeSource;
import io.fencelog.storage.StorageExecutors;
import io.fencelog.storage.StorageOptions;
import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.disk.FileSource;
import io.fencelog.storage.disk.UncachedFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The resources that all files of one open data directory share. Thread-safe unless a method says otherwise. */
public final class StorageContext {
    /** The load counts as heavy for this long after an entry was archived. */
    private static final int HEAVY_LOAD_MILLIS = 1000;

    public final Disk disk;
    public final StorageOptions options;
    public final TimeSource time;
    public final FileHeader header;
    public final TaskRunner walWriter;
    public final TaskRunner segmentWriter;
    public final TaskRunner snapshotWriter;
    public final TaskRunner reader;
    public final FileDeleter deleter;
    public final FileIds fileIds;

    /** Holds {@code ioBytes}. Snapshot writer only. */
    public final ByteBuffer snapshotBuffer;

    /** Reader only. */
    public final FileSource uncachedFiles;

    private final Set<DiskFile> openFiles = ConcurrentHashMap.newKeySet();
    private volatile long heavyLoadEndMillis;

    public StorageContext(
            Disk disk,
            StorageOptions options,
            StorageExecutors executors,
            TimeSource time,
            FileHeader header,
            int generation) {
        this.disk = disk;
        this.options = options;
        this.time = time;
        this.header = header;
        walWriter = new TaskRunner(executors.wal(), executors.eventLoop());
        segmentWriter = new TaskRunner(executors.segmentWriter(), executors.eventLoop());
        snapshotWriter = new TaskRunner(executors.snapshotWriter(), executors.eventLoop());
        reader = new TaskRunner(executors.reader(), executors.eventLoop());
        deleter = new FileDeleter(disk, reader, segmentWriter, options.ioBytes());
        snapshotBuffer = disk.allocateBuffer(options.ioBytes());
        uncachedFiles = new UncachedFiles(disk, options.ioBytes());
        fileIds = new FileIds(disk, generation);
    }

    public void markLoadHeavy() {
        heavyLoadEndMillis = time.getMonotonicMillis() + HEAVY_LOAD_MILLIS;
    }

    public boolean isLoadHeavy() {
        return time.getMonotonicMillis() < heavyLoadEndMillis;
    }

    /** Opens a file that outlives the current task. It is closed by {@link #closeFile} or with the storage. */
    public DiskFile openFile(FileName name, Disk.Mode mode) throws IOException {
        DiskFile file = disk.open(name.toString(), mode);
        openFiles.add(file);
        return file;
    }

    public void closeFile(DiskFile file) throws IOException {
        openFiles.remove(file);
        file.close();
    }

    /** Called once no task runs any more. */
    public void closeAllFiles() throws IOException {
        for (DiskFile file : openFiles) {
            closeFile(file);
        }
    }
}
