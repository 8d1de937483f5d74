package io.fencelog.storage.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Limits the free space of a disk by a quota that the file system does not report. A write that fails despite free space
 * shows that nothing is left of it. From then on, the growth and the deletion of files are counted. Thread-safe.
 */
public final class QuotaDisk extends ForwardingDisk {
    private static final long NO_QUOTA = Long.MAX_VALUE;

    private final long marginBytes;

    /** An estimate, which is negative once the quota was raised. */
    private final AtomicLong remainingBytes = new AtomicLong(NO_QUOTA);

    /** A quota is forgotten once the files exceed it by {@code marginBytes}. */
    public QuotaDisk(Disk disk, long marginBytes) {
        super(disk);
        this.marginBytes = marginBytes;
    }

    public boolean hasQuota() {
        return remainingBytes.get() != NO_QUOTA;
    }

    @Override
    public long getFreeBytes() throws IOException {
        return Math.min(super.getFreeBytes(), Math.max(0, remainingBytes.get()));
    }

    @Override
    public DiskFile open(String name, Mode mode) throws IOException {
        DiskFile file = super.open(name, mode);
        return mode.isWritable() ? new CountedFile(file) : file;
    }

    @Override
    public void delete(String name) throws IOException {
        long fileBytes = hasQuota() ? readFileSize(name) : 0;
        super.delete(name);
        addUsedBytes(-fileBytes);
    }

    private long readFileSize(String name) throws IOException {
        try (DiskFile file = openForReading(name)) {
            return file.getSize();
        } catch (NoSuchFileException e) {
            return 0;
        }
    }

    private void addUsedBytes(long bytes) {
        remainingBytes.updateAndGet(
                remaining -> remaining == NO_QUOTA || remaining - bytes < -marginBytes ? NO_QUOTA : remaining - bytes);
    }

    private final class CountedFile extends ForwardingFile {
        CountedFile(DiskFile file) {
            super(file);
        }

        @Override
        public void write(ByteBuffer source, long position) throws IOException {
            int length = source.remaining();
            long addedBytes = hasQuota() ? Math.max(0, position + length - getSize()) : 0;
            try {
                super.write(source, position);
            } catch (DiskFullException e) {
                if (hasQuota() || QuotaDisk.super.getFreeBytes() > length + marginBytes) {
                    remainingBytes.set(0);
                }
                throw e;
            }
            addUsedBytes(addedBytes);
        }

        @Override
        public void truncate(long size) throws IOException {
            long removedBytes = hasQuota() ? Math.max(0, getSize() - size) : 0;
            super.truncate(size);
            addUsedBytes(-removedBytes);
        }
    }
}
