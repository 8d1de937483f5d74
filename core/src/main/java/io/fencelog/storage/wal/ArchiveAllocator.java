package io.fencelog.storage.wal;

import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.file.FileIds;
import io.fencelog.storage.file.FileName;
import io.fencelog.storage.file.StorageContext;
import io.fencelog.storage.file.TaskRunner;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Supplies archives while the writer asks for them. A new archive is sparse, because zeros would be a second write of
 * each byte. Event loop only.
 *
 * <p>Invariant: the log uses archives in the order of their file IDs. {@link WalReader} relies on it.
 */
final class ArchiveAllocator {
    private static final int RETRY_MILLIS = 200;

    private final StorageContext context;
    private final WalWriter writer;
    private final WriteAheadLog log;
    private final ArchiveOwner owner;
    private final ByteBuffer zeroPage;
    private long nextAllocationMillis;

    ArchiveAllocator(StorageContext context, WalWriter writer, WriteAheadLog log, ArchiveOwner owner) {
        this.context = context;
        this.writer = writer;
        this.log = log;
        this.owner = owner;
        zeroPage = context.disk.allocateBuffer(Disk.PAGE_BYTES);
    }

    void tick(long nowMillis) {
        if (nowMillis < nextAllocationMillis || !log.getProgress().needsArchive() || !owner.canAddArchive()) {
            return;
        }
        nextAllocationMillis = Long.MAX_VALUE;
        FileName reusable = owner.takeReusableArchive();
        FileName name = FileName.ofArchive(context.fileIds.allocateId());
        context.reader.submit(
                () -> TaskRunner.runUnlessFull(() -> prepareArchive(name, reusable)),
                prepared -> prepared.ifPresentOrElse(this::deliverArchive, () -> {
                    context.deleter.deleteLater(name);
                    if (reusable != null) {
                        context.deleter.deleteLater(reusable);
                    }
                    nextAllocationMillis = nowMillis + RETRY_MILLIS;
                }));
    }

    /** Allocates the first page, as {@link WalWriter} requires, and sets the size, so that truncation is detected. */
    private WalFile prepareArchive(FileName name, @Nullable FileName reusable) throws IOException {
        context.fileIds.storeBound(FileIds.Creator.READER);
        if (reusable != null) {
            try {
                context.disk.rename(reusable.toString(), name.toString());
            } catch (NoSuchFileException e) {
                LoggerFactory.getLogger(ArchiveAllocator.class).warn("the unused file {} is missing", reusable);
            }
        }
        int fileBytes = context.options.walFileBytes();
        try (DiskFile file = context.disk.open(name.toString(), WalFile.MODE)) {
            file.write(zeroPage.clear(), 0);
            file.write(zeroPage.clear(), fileBytes - Disk.PAGE_BYTES);
            file.truncate(fileBytes);
            file.sync();
        }
        context.disk.syncDirectory();
        return WalFile.open(context, name);
    }

    private void deliverArchive(WalFile archive) {
        context.walWriter.execute(
                () -> {
                    writer.addArchive(archive);
                    log.publishProgress();
                },
                () -> nextAllocationMillis = 0);
    }
}
