package io.fencelog.storage.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;

/**
 * One flat directory. After a power loss, each creation, rename and deletion since the last {@link #syncDirectory} may
 * or may not have happened; a rename is atomic.
 */
public interface Disk extends FileSource {
    /** The alignment of direct I/O. A torn write may damage any page that it touches, and no other. */
    int PAGE_BYTES = 4096;

    /** Excludes other processes until the result is closed; throws if the directory is in use. */
    Closeable lock() throws IOException;

    /** Returns the file names in ascending order, without subdirectories. */
    List<String> listFiles() throws IOException;

    /**
     * Opens a file. The write modes create a missing file and keep the contents of an existing one.
     *
     * @throws java.nio.file.NoSuchFileException in a read mode if the file is missing
     * @throws DiskFullException if there is no space to create it
     */
    DiskFile open(String name, Mode mode) throws IOException;

    @Override
    default DiskFile openForReading(String name) throws IOException {
        return open(name, Mode.READ);
    }

    /** Renames a file, replacing {@code targetName} if it exists. Open files stay usable. */
    void rename(String sourceName, String targetName) throws IOException;

    /** Deletes a file if it exists. */
    void delete(String name) throws IOException;

    /** Makes all earlier creations, renames and deletions durable. */
    void syncDirectory() throws IOException;

    long getFreeBytes() throws IOException;

    /** Returns a number that is equal for the disks of one host that share their free space. */
    long getVolumeId() throws IOException;

    /** The result survives a power loss once {@link DiskFile#syncMetadata} has returned. */
    InodeStatus readInodeStatus(String name) throws IOException;

    /** Lets only the owner access the directory and the files {@code names}, as for those that this disk creates. */
    void restrictAccess(List<String> names);

    /** Returns a zeroed little-endian buffer for any {@link Mode}; {@code capacity} is a multiple of the page size. */
    default ByteBuffer allocateBuffer(int capacity) {
        return ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Rounds {@code position} up to a multiple of {@link #PAGE_BYTES}. */
    static long alignToPage(long position) {
        return (position + PAGE_BYTES - 1) & -PAGE_BYTES;
    }

    /** How a file is opened. */
    enum Mode {
        READ,
        /** Reads from the device, with the alignment of {@link #WRITE_DIRECT}. */
        READ_DIRECT,
        /** Reads and writes through the page cache. */
        WRITE,
        /** Bypasses the page cache: positions, lengths and buffer addresses are multiples of {@link #PAGE_BYTES}. */
        WRITE_DIRECT;

        boolean isWritable() {
            return this == WRITE || this == WRITE_DIRECT;
        }

        boolean isDirect() {
            return this == READ_DIRECT || this == WRITE_DIRECT;
        }
    }
}
