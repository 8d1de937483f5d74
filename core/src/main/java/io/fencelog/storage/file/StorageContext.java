package io.fencelog.storage.file;

import io.fencelog.protocol.TimeSource;
import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.FileSource;
import io.fencelog.storage.disk.ObservedDisk;
import io.fencelog.storage.disk.QuotaDisk;
import io.fencelog.storage.disk.UncachedFiles;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The resources that all files of one open data directory share. Thread-safe unless a method says otherwise. */
public final class StorageContext {

    /** The delay before a write that ran out of space is attempted again. */
    public static final int RETRY_MILLIS = 200;

    public final QuotaDisk disk;
    public final StorageOptions options;
    public final TimeSource time;
    public final FileHeader header;
    public final TaskRunner walWriter;
    public final TaskRunner segmentWriter;
    public final TaskRunner snapshotWriter;
    public final TaskRunner stateWriter;
    public final TaskRunner reader;
    public final List<TaskRunner> keyReaders;
    public final FileDeleter deleter;
    public final PreservedFiles preservedFiles;
    public final WriteBarrier writeBarrier;
    public final FileIds fileIds;
    public final OpenFiles openFiles;
    public final DiskScheduler scheduler;
    public final WritePacer snapshotPacer;
    public final WritePacer keyFlushPacer;
    public final DiskMeter meter;

    /** Holds {@code ioBytes}. Snapshot writer only. */
    public final ByteBuffer snapshotBuffer;

    /** Holds {@code ioBytes}. State writer only. */
    public final ByteBuffer stateBuffer;

    /** Reader only. */
    public final FileSource uncachedFiles;

    public StorageContext(
            Disk volume,
            StorageOptions options,
            StorageExecutors executors,
            TimeSource time,
            FileHeader header,
            int generation) {
        scheduler = new DiskScheduler(time, options.ioBytes(), options.diskNodeCount());
        meter = new DiskMeter(scheduler::onBytesWritten);
        disk = new QuotaDisk(new ObservedDisk(volume, meter::createListener), options.walRetainedBytes());
        this.options = options;
        this.time = time;
        this.header = header;
        walWriter = new TaskRunner(executors.wal(), executors.eventLoop());
        segmentWriter = new TaskRunner(executors.segmentWriter(), executors.eventLoop());
        snapshotWriter = new TaskRunner(executors.snapshotWriter().executor(), executors.eventLoop());
        stateWriter = new TaskRunner(executors.stateWriter().executor(), executors.eventLoop());
        snapshotPacer =
                new WritePacer(time, executors.stateWriter().sleeper(), () -> scheduler.claimRate(DiskWork.SNAPSHOT));
        keyFlushPacer = new WritePacer(
                time, executors.snapshotWriter().sleeper(), () -> scheduler.claimRate(DiskWork.KEY_FLUSH));
        reader = new TaskRunner(executors.reader(), executors.eventLoop());
        keyReaders = executors.keyReaders().stream()
                .map(executor -> new TaskRunner(executor, executors.eventLoop()))
                .toList();
        deleter = new FileDeleter(disk, reader, segmentWriter, scheduler, options.ioBytes());
        snapshotBuffer = disk.allocateBuffer(options.ioBytes());
        stateBuffer = disk.allocateBuffer(options.ioBytes());
        uncachedFiles = new UncachedFiles(disk, options.ioBytes());
        openFiles = new OpenFiles(disk);
        preservedFiles = new PreservedFiles(disk);
        writeBarrier = new WriteBarrier(time);
        fileIds = new FileIds(disk, generation);
    }

    /** Cancels the queued tasks of all executors but the WAL's, and completes once their running tasks have ended. Event loop only. */
    public CompletableFuture<Void> stopBackgroundWork() {
        snapshotPacer.stop();
        keyFlushPacer.stop();
        return CompletableFuture.allOf(
                Stream.concat(Stream.of(segmentWriter, snapshotWriter, stateWriter, reader), keyReaders.stream())
                        .map(runner -> runner.stop(() -> {}))
                        .toArray(CompletableFuture<?>[]::new));
    }
}
