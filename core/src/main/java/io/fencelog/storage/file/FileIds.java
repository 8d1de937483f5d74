package io.fencelog.storage.file;

import io.fencelog.protocol.LittleEndian;
import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.disk.DiskFullException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Issues file IDs, and stores an upper bound of those in use. A restore overwrites that bound with the backup's, so a
 * file with a higher ID is newer than the backup. Thread-safe.
 *
 * <pre>
 * per {@link Creator}, at the start of a page: int64 fileId, int32 CRC32C          (little-endian)
 * </pre>
 */
public final class FileIds {
    public static final String FILE_NAME = "last-file-id";

    private final Disk disk;
    private final AtomicLong lastId;

    /** The executors that create files. Each writes its own page, so they need no lock. */
    public enum Creator {
        WAL_WRITER,
        SEGMENT_WRITER,
        SNAPSHOT_WRITER,
        READER
    }

    public FileIds(Disk disk, int generation) {
        this.disk = disk;
        lastId = new AtomicLong(FileName.getFirstFileId(generation));
    }

    /** Returns the stored bound if it is intact and of the boot {@code generation}; otherwise that boot's last ID. */
    public static long readBound(Disk disk, int generation) throws IOException {
        long lastOfGeneration = FileName.getFirstFileId(generation + 1) - 1;
        long bound = 0;
        try (DiskFile file = disk.open(FILE_NAME, Disk.Mode.READ)) {
            for (Creator creator : Creator.values()) {
                ByteBuffer slot = FileBytes.readExactly(file, getPosition(creator), Long.BYTES + Integer.BYTES);
                bound = Math.max(bound, slot.equals(encodeSlot(slot.getLong(0))) ? slot.getLong(0) : Long.MAX_VALUE);
            }
        } catch (NoSuchFileException | DamagedFileException e) {
            return lastOfGeneration;
        }
        return bound < FileName.getFirstFileId(generation) ? lastOfGeneration : Math.min(bound, lastOfGeneration);
    }

    /** A file may take the result only after a later {@link #storeBound}. */
    public long allocateId() {
        return lastId.incrementAndGet();
    }

    /** Returns an ID that a file may take at once. Blocks. */
    public long allocateStoredId(Creator creator) throws IOException {
        long fileId = allocateId();
        storeBound(creator);
        return fileId;
    }

    /** Makes the stored bound cover all allocated IDs, or removes it if space ran out. Blocks. */
    public void storeBound(Creator... creators) throws IOException {
        try (DiskFile file = disk.open(FILE_NAME, Disk.Mode.WRITE)) {
            for (Creator creator : creators) {
                file.write(encodeSlot(lastId.get()), getPosition(creator));
            }
            file.sync();
        } catch (DiskFullException e) {
            // A stale bound would make later files look like those of a restore. readBound ignores a missing file, and
            // one that lacks the page of any creator.
            disk.delete(FILE_NAME);
            disk.syncDirectory();
        }
    }

    private static long getPosition(Creator creator) {
        return (long) List.of(Creator.values()).indexOf(creator) * Disk.PAGE_BYTES;
    }

    private static ByteBuffer encodeSlot(long fileId) {
        ByteBuffer slot =
                LittleEndian.wrap(new byte[Long.BYTES + Integer.BYTES]).putLong(fileId);
        return slot.putInt(FileBytes.computeChecksum(slot, 0, Long.BYTES)).flip();
    }
}
