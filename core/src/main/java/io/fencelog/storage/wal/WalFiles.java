package io.fencelog.storage.wal;

import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.disk.DiskFullException;
import io.fencelog.storage.file.FileIds;
import io.fencelog.storage.file.FileName;
import io.fencelog.storage.file.OpenFiles;
import io.fencelog.storage.file.StorageOptions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;

/** The free files of the pool, and the blocking operations that turn them into WAL files and back. Thread-safe. */
public final class WalFiles {
    /** The size of a file that start-up or shutdown has to wait for. */
    private static final int URGENT_FILE_BYTES = 2 << 20;

    private final Disk disk;
    private final FileIds fileIds;
    private final OpenFiles openFiles;
    private final int fileBytes;
    private final ByteBuffer zeros;
    private final Queue<FileName> freeFiles = new ConcurrentLinkedQueue<>();
    private final AtomicInteger freeCount = new AtomicInteger();

    public WalFiles(Disk disk, FileIds fileIds, OpenFiles openFiles, StorageOptions options) {
        this.disk = disk;
        this.fileIds = fileIds;
        this.openFiles = openFiles;
        fileBytes = options.walFileBytes();
        zeros = disk.allocateBuffer(options.ioBytes());
    }

    ByteBuffer allocateBuffer(int bytes) {
        return disk.allocateBuffer(bytes);
    }

    int getFreeCount() {
        return freeCount.get();
    }

    void addFreeFile(FileName name) {
        freeFiles.add(name);
        freeCount.incrementAndGet();
    }

    Optional<FileName> takeFreeFile() {
        Optional<FileName> name = Optional.ofNullable(freeFiles.poll());
        name.ifPresent(taken -> freeCount.decrementAndGet());
        return name;
    }

    WalFile openFile(FileName name) throws IOException {
        return WalFile.of(name, openFiles.openFile(name, Disk.Mode.WRITE_DIRECT));
    }

    void closeFile(WalFile file) throws IOException {
        openFiles.closeFile(file.file());
    }

    /** Gives a free file a new ID, which invalidates its frames. Returns nothing if none can be renamed. */
    Optional<WalFile> reuseFreeFile(FileIds.Creator creator) throws IOException {
        for (Optional<FileName> free = takeFreeFile(); free.isPresent(); free = takeFreeFile()) {
            FileName name = FileName.of(FileName.Kind.RESERVE_WAL, fileIds.allocateStoredId(creator));
            try {
                disk.rename(free.get().toString(), name.toString());
            } catch (NoSuchFileException e) {
                continue;
            } catch (DiskFullException e) {
                addFreeFile(free.get());
                break;
            }
            disk.syncDirectory();
            WalFile file = openFile(name);
            if (file.fileBytes() > 0) {
                return Optional.of(file);
            }
            closeFile(file);
            disk.delete(name.toString());
        }
        return Optional.empty();
    }

    /** Makes an unused file free. Returns false if it is missing, sparse or too small. */
    boolean tryFreeFile(FileName name) throws IOException {
        FileName free = FileName.of(FileName.Kind.FREE, name.getFileId());
        try (DiskFile file = disk.open(name.toString(), Disk.Mode.READ)) {
            if (WalFile.of(name, file).isSparse() || file.getSize() < Math.min(URGENT_FILE_BYTES, fileBytes)) {
                return false;
            }
            disk.rename(name.toString(), free.toString());
        } catch (NoSuchFileException e) {
            return false;
        } catch (DiskFullException e) {
            free = name;
        }
        addFreeFile(free);
        return true;
    }

    /**
     * Creates one free file step by step. Every page is written, because an fsync after the first write to a page would
     * also wait for the file system's journal.
     */
    final class Allocation {
        private final FileIds.Creator creator;
        final FileName name = FileName.of(FileName.Kind.ALLOCATING, fileIds.allocateId());
        private final int endPosition;
        private int position;

        Allocation(FileIds.Creator creator) {
            this.creator = creator;
            endPosition = creator == FileIds.Creator.WAL_WRITER ? Math.min(URGENT_FILE_BYTES, fileBytes) : fileBytes;
        }

        /** Writes the next zeros, and returns whether the file is complete. May be repeated if space ran out. */
        boolean extendFile() throws IOException {
            if (position == 0) {
                fileIds.storeBound(creator);
            }

            try (DiskFile file = disk.open(name.toString(), Disk.Mode.WRITE_DIRECT)) {
                int length = Math.min(zeros.capacity(), endPosition - position);
                file.write(zeros.slice(0, length), position);
                position += length;
                if (position < endPosition) {
                    return false;
                }
                file.sync();
            }
            tryFreeFile(name);
            return true;
        }
    }
}
