package io.fencelog.storage.wal;

import io.fencelog.storage.disk.DiskFullException;
import io.fencelog.storage.file.FileIds;
import io.fencelog.storage.file.FileName;
import io.fencelog.storage.file.StorageContext;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** Decides when WAL files are allocated and when surplus ones are deleted. Event loop only. */
final class WalFilePool {
    /** Beyond the retained bytes: the partly released oldest file, the partly written head, and one spare. */
    private static final int EXTRA_FILES = 3;

    private static final int STEP_INTERVAL_MILLIS = 5;
    private static final int RETRY_MILLIS = 200;

    private final StorageContext context;
    private final WalWriter writer;
    private final WriteAheadLog log;
    private final WalAllocator allocator;
    private final int targetFileCount;
    private boolean isBusy;
    private long nextStepMillis;

    WalFilePool(StorageContext context, WalWriter writer, WriteAheadLog log) {
        this.context = context;
        this.writer = writer;
        this.log = log;
        allocator = new WalAllocator(context, context.options.walFileBytes(), FileIds.Creator.READER);
        targetFileCount = (int) (context.options.walRetainedBytes() / context.options.walFileBytes()) + EXTRA_FILES;
    }

    void tick(long nowMillis) {
        if (isBusy || nowMillis < nextStepMillis) {
            return;
        }
        WalProgress progress = log.getProgress();
        if (progress.spareFileCount() == 0 || progress.pooledFileCount() < targetFileCount) {
            isBusy = true;
            context.reader.execute(this::extendFile);
        } else if (progress.spareFileCount() > targetFileCount) {
            isBusy = true;
            context.walWriter.submit(this::removeSurplusFiles, names -> {
                names.forEach(context.deleter::deleteLater);
                finishStep(STEP_INTERVAL_MILLIS);
            });
        }
    }

    /** Runs on the WAL executor. */
    private List<FileName> removeSurplusFiles() throws IOException {
        List<FileName> names = writer.removeSpareFiles(targetFileCount);
        log.publishProgress();
        return names;
    }

    /**
     * Runs on the reader, whose tasks are short: behind a backlog of segment writes, the WAL would run out of files.
     * Steps are not paced while there is no spare file.
     */
    private void extendFile() throws IOException {
        Optional<WalFile> file;
        try {
            file = allocator.extendFile();
        } catch (DiskFullException e) {
            context.reader.postCompletion(() -> finishStep(RETRY_MILLIS));
            return;
        }
        Runnable completion = () -> finishStep(log.getProgress().spareFileCount() == 0 ? 0 : STEP_INTERVAL_MILLIS);
        if (file.isEmpty()) {
            context.reader.postCompletion(completion);
            return;
        }
        context.walWriter.execute(
                () -> {
                    writer.addFile(file.get());
                    log.publishProgress();
                    log.scheduleWrite();
                },
                completion);
    }

    private void finishStep(int delayMillis) {
        long nowMillis = context.time.getMonotonicMillis();
        isBusy = false;
        nextStepMillis = nowMillis + delayMillis;
        tick(nowMillis);
    }
}
