package io.fencelog.storage.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;

/**
 * Limits the free space of a disk by a quota that the file system does not report. A write that fails despite free space
 * shows that nothing is left of it. From then on, the growth and the deletion of files are counted. Thread-safe.
 */
public final class QuotaDisk implements Disk {
    private static final long NO_QUOTA = Long.MAX_VALUE;

    private final Disk disk;
    private final long marginBytes;
    private final LongConsumer writeListener;

    /** An estimate, which is negative once the quota was raised. */
    private final AtomicLong remainingBytes = new AtomicLong(NO_QUOTA);

    /** A quota is forgotten once the files exceed it by {@code marginBytes}. {@code writeListener} gets the length of each write. */
    public QuotaDisk(Disk disk, long marginBytes, LongConsumer writeListener) {
        this.disk = disk;
        this.marginBytes = marginBytes;
        this.writeListener = writeListener;
    }

    public boolean hasQuota() {
        return remainingBytes.get() != NO_QUOTA;
    }

    @Override
    public long getVolumeId() throws IOException {
        return disk.getVolumeId();
    }

    @Override
    public long getFreeBytes() throws IOException {
        return Math.min(disk.getFreeBytes(), Math.max(0, remainingBytes.get()));
    }

    @Override
    public DiskFile open(String name, Mode mode) throws IOException {
        DiskFile file = disk.open(name, mode);
        return mode.isWritable() ? new CountedFile(file) : file;
    }

    @Override
    public void delete(String name) throws IOException {
        long fileBytes = hasQuota() ? readFileSize(name) : 0;
        disk.delete(name);
        addUsedBytes(-fileBytes);
    }

    private long readFileSize(String name) throws IOException {
        try (DiskFile file = disk.openForReading(name)) {
            return file.getSize();
        } catch (NoSuchFileException e) {
            return 0;
        }
    }

    private void addUsedBytes(long bytes) {
        remainingBytes.updateAndGet(
                remaining -> remaining == NO_QUOTA || remaining - bytes < -marginBytes ? NO_QUOTA : remaining - bytes);
    }

    @Override
    public Closeable lock() throws IOException {
        return disk.lock();
    }

    @Override
    public List<String> listFiles() throws IOException {
        return disk.listFiles();
    }

    @Override
    public void rename(String sourceName, String targetName) throws IOException {
        disk.rename(sourceName, targetName);
    }

    @Override
    public void syncDirectory() throws IOException {
        disk.syncDirectory();
    }

    @Override
    public InodeStatus readInodeStatus(String name) throws IOException {
        return disk.readInodeStatus(name);
    }

    @Override
    public void restrictAccess(List<String> names) {
        disk.restrictAccess(names);
    }

    @Override
    public ByteBuffer allocateBuffer(int capacity) {
        return disk.allocateBuffer(capacity);
    }

    @Override
    public String toString() {
        return disk.toString();
    }

    private final class CountedFile implements DiskFile {
        private final DiskFile file;

        CountedFile(DiskFile file) {
            this.file = file;
        }

        @Override
        public void write(ByteBuffer source, long position) throws IOException {
            int length = source.remaining();
            long addedBytes = hasQuota() ? Math.max(0, position + length - file.getSize()) : 0;
            try {
                file.write(source, position);
            } catch (DiskFullException e) {
                if (hasQuota() || disk.getFreeBytes() > length + marginBytes) {
                    remainingBytes.set(0);
                }
                throw e;
            }
            addUsedBytes(addedBytes);
            writeListener.accept(length);
        }

        @Override
        public void truncate(long size) throws IOException {
            long removedBytes = hasQuota() ? Math.max(0, file.getSize() - size) : 0;
            file.truncate(size);
            addUsedBytes(-removedBytes);
        }

        @Override
        public void read(ByteBuffer destination, long position) throws IOException {
            file.read(destination, position);
        }

        @Override
        public void sync() throws IOException {
            file.sync();
        }

        @Override
        public void syncMetadata() throws IOException {
            file.syncMetadata();
        }

        @Override
        public long getSize() throws IOException {
            return file.getSize();
        }

        @Override
        public void close() throws IOException {
            file.close();
        }
    }
}
