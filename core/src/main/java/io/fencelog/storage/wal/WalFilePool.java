package io.fencelog.storage.wal;

import io.fencelog.storage.StorageOptions;
import io.fencelog.storage.file.DiskPacer;
import io.fencelog.storage.file.FileDeleter;
import io.fencelog.storage.file.FileIds;
import io.fencelog.storage.file.FileName;
import io.fencelog.storage.file.TaskRunner;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Decides when files are prepared for the log, freed, allocated and deleted. Event loop only.
 *
 * <p>Invariant: segments may refer only to files beyond a reserve, in which the log can circulate on a full disk.
 */
public final class WalFilePool {
    /** Beyond the retained bytes: the partly released oldest file, the partly written head, and one spare. */
    private static final int EXTRA_FILES = 3;

    private static final int HEAVY_LOAD_SPARE_COUNT = 3;

    /** The load counts as heavy for this long after a dense frame. */
    private static final int HEAVY_LOAD_MILLIS = 1000;

    /** How long surplus files outlast heavy load. Overwriting them is twice as fast as writing new blocks. */
    private static final int REUSE_TIMEOUT_MILLIS = 30_000;

    private static final int STEP_INTERVAL_MILLIS = 5;
    private static final int RETRY_MILLIS = 200;

    private final WriteAheadLog log;
    private final WalFiles files;
    private final TaskRunner runner;
    private final FileDeleter deleter;
    private final DiskPacer pacer;
    private final int reserveCount;
    private final Queue<FileName> unusedFiles = new ArrayDeque<>();
    private WalFiles.@Nullable Allocation allocation;
    private boolean isBusy;
    private boolean isSpaceLow;
    private long nowMillis;
    private long nextPreparationMillis = Long.MIN_VALUE;
    private long nextAllocationMillis = Long.MIN_VALUE;
    private long lastDenseMillis = Long.MIN_VALUE;
    private long denseBytes;

    /** The tasks of {@code runner} must be short: behind a backlog, the log would run out of files. */
    public WalFilePool(
            WriteAheadLog log,
            WalFiles files,
            TaskRunner runner,
            FileDeleter deleter,
            DiskPacer pacer,
            StorageOptions options) {
        this.log = log;
        this.files = files;
        this.runner = runner;
        this.deleter = deleter;
        this.pacer = pacer;
        reserveCount = (int) (options.walRetainedBytes() / options.walFileBytes()) + EXTRA_FILES;
    }

    /** Takes a file that neither the log nor a segment needs. */
    public void addUnusedFile(FileName name) {
        unusedFiles.add(name);
    }

    public boolean isLoadHeavy() {
        return nowMillis < lastDenseMillis + HEAVY_LOAD_MILLIS;
    }

    public void tick(long nowMillis, boolean isSpaceLow) {
        this.nowMillis = nowMillis;
        this.isSpaceLow = isSpaceLow;
        WalProgress progress = log.getProgress();
        if (progress.denseBytes() > denseBytes) {
            lastDenseMillis = nowMillis;
        }
        denseBytes = progress.denseBytes();
        startNextTask();
    }

    private void startNextTask() {
        if (isBusy) {
            return;
        }
        deleteSurplusFiles();
        WalProgress progress = log.getProgress();
        boolean isReferable = isLoadHeavy() && progress.isDense() && !isSpaceLow;
        boolean needsSpare = nowMillis >= nextPreparationMillis
                && progress.spareFileCount() < (isReferable ? HEAVY_LOAD_SPARE_COUNT : 1);
        if (needsSpare && files.getFreeCount() > (isReferable ? reserveCount : 0)) {
            prepareSpare(() -> files.reuseFreeFile(FileIds.Creator.READER, isReferable));
        } else if (!unusedFiles.isEmpty()) {
            freeFile(unusedFiles.remove());
        } else if (needsSpare && isReferable) {
            // Zeros would be a second write of each byte.
            prepareSpare(() -> TaskRunner.runUnlessFull(() -> files.createSparseFile(FileIds.Creator.READER)));
        } else if (nowMillis >= nextAllocationMillis
                && (log.isOutOfFiles() || files.getFreeCount() + progress.reserveFileCount() < reserveCount)) {
            extendPool();
        }
    }

    private void deleteSurplusFiles() {
        if (isSpaceLow || nowMillis >= lastDenseMillis + REUSE_TIMEOUT_MILLIS) {
            while (files.getFreeCount() >= reserveCount && !unusedFiles.isEmpty()) {
                deleter.deleteLater(unusedFiles.remove());
            }
            if (files.getFreeCount() > reserveCount) {
                files.takeFreeFile().ifPresent(deleter::deleteLater);
            }
        }
    }

    private void prepareSpare(TaskRunner.IoSupplier<Optional<WalFile>> preparation) {
        isBusy = true;
        runner.submit(preparation, prepared -> {
            if (prepared.isPresent()) {
                log.addSpareFile(prepared.get(), this::finishTask);
            } else {
                nextPreparationMillis = nowMillis + RETRY_MILLIS;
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

    /** Steps are not paced while the log has no next file. */
    private void extendPool() {
        isBusy = true;
        WalFiles.Allocation running = allocation == null ? files.new Allocation(FileIds.Creator.READER) : allocation;
        runner.submit(() -> TaskRunner.runUnlessFull(running::extendFile), isComplete -> {
            allocation = isComplete.orElse(false) ? null : running;
            long pauseMillis = log.isOutOfFiles() ? 0 : (long) (STEP_INTERVAL_MILLIS / pacer.getShare());
            nextAllocationMillis = nowMillis + (isComplete.isEmpty() ? RETRY_MILLIS : pauseMillis);
            finishTask();
        });
    }

    private void finishTask() {
        isBusy = false;
        startNextTask();
    }
}
