package io.fencelog.storage.wal;

import io.fencelog.storage.file.DiskScheduler;
import io.fencelog.storage.file.DiskWork;
import io.fencelog.storage.file.FileDeleter;
import io.fencelog.storage.file.FileIds;
import io.fencelog.storage.file.FileName;
import io.fencelog.storage.file.StorageContext;
import io.fencelog.storage.file.StorageOptions;
import io.fencelog.storage.file.TaskRunner;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Decides when files are prepared for the log, freed, allocated and deleted. Event loop only.
 *
 * <p>Invariant: the pool keeps a reserve of files, in which the log can circulate on a full disk.
 */
public final class WalFilePool {
    /** Beyond the retained bytes: the partly released oldest file, the partly written head, and one spare. */
    private static final int EXTRA_FILES = 3;

    /** One file receives the entries that move to the head of the log, and one the concurrent writes. */
    public static final int MIN_AVAILABLE_FILES = 2;

    /** Adds the oldest file and the head. */
    private static final int MIN_CIRCULATING_FILES = MIN_AVAILABLE_FILES + 2;

    /** How long files beyond the reserve are kept after the log ran out of files. */
    private static final int REUSE_TIMEOUT_MILLIS = 5000;

    private final WriteAheadLog log;
    private final WalFiles files;
    private final TaskRunner runner;
    private final FileDeleter deleter;
    private final DiskScheduler scheduler;
    private final int ioBytes;
    private final int reserveCount;
    private final Queue<FileName> unusedFiles = new ArrayDeque<>();
    private WalFiles.@Nullable Allocation allocation;
    private boolean isBusy;
    private boolean isSpaceLow;
    private boolean isQuotaExhausted;
    private long nowMillis;
    private long nextPreparationMillis = Long.MIN_VALUE;
    private long nextAllocationMillis = Long.MIN_VALUE;
    private long lastShortageMillis = Long.MIN_VALUE;

    /** The tasks of {@code runner} must be short: behind a backlog, the log would run out of files. */
    public WalFilePool(
            WriteAheadLog log,
            WalFiles files,
            TaskRunner runner,
            FileDeleter deleter,
            DiskScheduler scheduler,
            StorageOptions options) {
        this.log = log;
        this.files = files;
        this.runner = runner;
        this.deleter = deleter;
        this.scheduler = scheduler;
        ioBytes = options.ioBytes();
        reserveCount = (int) (options.walRetainedBytes() / options.walFileBytes()) + EXTRA_FILES;
    }

    /** Takes a file that neither the log nor a segment needs. */
    public void addUnusedFile(FileName name) {
        unusedFiles.add(name);
    }

    /** A quota shows only when nothing is left of it. So if {@code isQuotaExhausted}, the pool frees the space that a trim needs. */
    public void tick(long nowMillis, boolean isSpaceLow, boolean isQuotaExhausted) {
        this.isQuotaExhausted = isQuotaExhausted;
        this.nowMillis = nowMillis;
        this.isSpaceLow = isSpaceLow;
        if (log.isOutOfFiles()) {
            lastShortageMillis = nowMillis;
        }
        startNextTask();
    }

    private void startNextTask() {
        if (isBusy) {
            return;
        }
        deleteSurplusFiles();
        WalProgress progress = log.getProgress();
        if (nowMillis >= nextPreparationMillis && progress.spareFileCount() == 0 && files.getFreeCount() > 0) {
            prepareSpare();
        } else if (!unusedFiles.isEmpty()) {
            freeFile(unusedFiles.remove());
        } else if (nowMillis >= nextAllocationMillis
                && (isFileNeededSoon()
                        || (countFiles() < getTargetCount()
                                && scheduler.tryAcquire(DiskWork.WAL_ALLOCATION, ioBytes)))) {
            extendPool();
        }
    }

    private int countFiles() {
        return files.getFreeCount() + log.getProgress().reserveFileCount();
    }

    private int getTargetCount() {
        return isQuotaExhausted ? MIN_CIRCULATING_FILES : reserveCount;
    }

    private void deleteSurplusFiles() {
        if (isQuotaExhausted && allocation != null && !isFileNeededSoon() && countFiles() >= getTargetCount()) {
            deleter.deleteLater(allocation.name);
            allocation = null;
        }
        if (isQuotaExhausted && log.countAvailableFiles() > MIN_AVAILABLE_FILES && countFiles() > getTargetCount()) {
            files.takeFreeFile().ifPresent(deleter::deleteLater);
        }
        if (isSpaceLow || nowMillis >= lastShortageMillis + REUSE_TIMEOUT_MILLIS) {
            while (files.getFreeCount() >= reserveCount && !unusedFiles.isEmpty()) {
                deleter.deleteLater(unusedFiles.remove());
            }
            if (files.getFreeCount() > reserveCount) {
                files.takeFreeFile().ifPresent(deleter::deleteLater);
            }
        }
    }

    private void prepareSpare() {
        isBusy = true;
        runner.submit(() -> files.reuseFreeFile(FileIds.Creator.READER), prepared -> {
            if (prepared.isPresent()) {
                log.addSpareFile(prepared.get(), this::finishTask);
            } else {
                nextPreparationMillis = nowMillis + StorageContext.RETRY_MILLIS;
                finishTask();
            }
        });
    }

    private void freeFile(FileName name) {
        isBusy = true;
        runner.submit(() -> files.tryFreeFile(name), isFree -> {
            if (!isFree) {
                deleter.deleteLater(name);
            }
            finishTask();
        });
    }

    /**
     * Slow checkpoints can make the log longer than the reserve, and it can fill a file as fast as the pool does. So
     * allocation stays two files ahead, and bypasses the scheduler for that.
     */
    private boolean isFileNeededSoon() {
        return log.isOutOfFiles()
                || (files.getFreeCount() == 0 && log.getProgress().liveFileCount() > 1 && !isSpaceLow);
    }

    private void extendPool() {
        isBusy = true;
        WalFiles.Allocation running = allocation == null ? files.new Allocation(FileIds.Creator.READER) : allocation;
        runner.submit(() -> TaskRunner.runUnlessFull(running::extendFile), isComplete -> {
            allocation = isComplete.orElse(false) ? null : running;
            // Start-up has no commits yet, but needs the disk too, so the next step waits for a tick.
            long pauseMillis = isFileNeededSoon() ? 0 : 1;
            nextAllocationMillis = nowMillis + (isComplete.isEmpty() ? StorageContext.RETRY_MILLIS : pauseMillis);
            finishTask();
        });
    }

    private void finishTask() {
        isBusy = false;
        startNextTask();
    }
}
