package io.fencelog.storage;

import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.file.DiskWork;
import io.fencelog.storage.file.FileIds;
import io.fencelog.storage.file.FileName;
import io.fencelog.storage.file.StorageContext;
import io.fencelog.storage.file.TaskRunner;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Detects that a quota was raised, which only a write can show. It extends a temporary file until a write fails or the
 * disk has forgotten the quota. Event loop only.
 */
final class QuotaProbe {
    private static final int MIN_INTERVAL_MILLIS = 1000;
    private static final int MAX_INTERVAL_MILLIS = 16_000;

    private final StorageContext context;
    private long intervalMillis = MIN_INTERVAL_MILLIS;
    private long intervalStartMillis;
    private boolean isRunning;
    private boolean isQuotaExhausted;

    QuotaProbe(StorageContext context) {
        this.context = context;
    }

    void tick(long nowMillis, boolean isQuotaExhausted) {
        this.isQuotaExhausted = isQuotaExhausted;
        if (!isQuotaExhausted) {
            intervalMillis = MIN_INTERVAL_MILLIS;
        }
        if (!isQuotaExhausted || isRunning) {
            intervalStartMillis = nowMillis;
        } else if (nowMillis - intervalStartMillis >= intervalMillis) {
            isRunning = true;
            intervalMillis = Math.min(2 * intervalMillis, MAX_INTERVAL_MILLIS);
            // Start-up deletes a file of this kind.
            submitStep(FileName.of(FileName.Kind.ALLOCATING, context.fileIds.allocateId()), 0);
        }
    }

    private void submitStep(FileName name, long position) {
        int ioBytes = context.options.ioBytes();
        boolean isNeeded = isQuotaExhausted;
        context.scheduler.submitStep(
                DiskWork.SCAN,
                completion -> context.reader.submit(() -> extendOrDeleteFile(name, position, isNeeded), isExtended -> {
                    completion.accept(ioBytes);
                    isRunning = isExtended;
                    if (isExtended) {
                        submitStep(name, position + ioBytes);
                    }
                }));
    }

    /** Returns false if the probe has ended. */
    private boolean extendOrDeleteFile(FileName name, long position, boolean isNeeded) throws IOException {
        boolean isExtended = isNeeded
                && context.disk.hasQuota()
                && TaskRunner.tryRun(() -> {
                    if (position == 0) {
                        context.fileIds.storeBound(FileIds.Creator.READER);
                    }
                    try (DiskFile file = context.disk.open(name.toString(), Disk.Mode.WRITE)) {
                        file.write(ByteBuffer.allocate(context.options.ioBytes()), position);
                    }
                });
        if (!isExtended) {
            context.disk.delete(name.toString());
        }
        return isExtended;
    }
}
